#include "runtime/kernel.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <fstream>
#include <thread>

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "io/event_loop.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

// Never destroyed, because workers can outlive main.
Kernel*& GetKernelPointer() {
  static auto* kernel = new Kernel;
  return kernel;
}

std::vector<pid_t> ListIds(const std::filesystem::path& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    if (pid_t id = 0; absl::SimpleAtoi(entry->path().filename().native(), &id)) ids.push_back(id);
  }
  return ids;
}

}  // namespace

Kernel& GetKernel() { return *GetKernelPointer(); }

void SetKernel(Kernel& kernel) { GetKernelPointer() = &kernel; }

// Not writev(3): a part may be null, which the sanitizers' wrapper would report.
ssize_t Kernel::WriteMessage(int device, std::span<const iovec> parts) {
  DiscardClockReading();
  return syscall(SYS_writev, device, parts.data(), parts.size());
}

int Kernel::OpenThreadFile(pid_t thread, std::string_view name) {
  return open(fmt::format("/proc/{0}/task/{0}/{1}", thread, name).c_str(), O_RDONLY | O_CLOEXEC);
}

std::string Kernel::ReadThreadFile(pid_t thread, std::string_view name) {
  const UniqueDescriptor file(OpenThreadFile(thread, name));
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(read(file.Get(), buffer.data(), buffer.size()))) > 0;)
    text.append(buffer.data(), size);
  return text;
}

std::string Kernel::ReadThreadString(pid_t thread, uintptr_t address) {
  std::ifstream memory(fmt::format("/proc/{}/mem", thread));
  std::array<char, PATH_MAX> text = {};
  memory.seekg(static_cast<std::streamoff>(address)).get(text.data(), text.size(), '\0');
  return text.data();
}

std::vector<pid_t> Kernel::ListThreads(pid_t process) { return ListIds(fmt::format("/proc/{}/task", process)); }

std::vector<pid_t> Kernel::ListProcesses() { return ListIds("/proc"); }

// With /dev/fuse in the thread's descriptor table, a mount that is killed during the call would keep its connection
// open, and wait for itself forever.
int Kernel::RunOnPrivateThread(FunctionRef<bool(pid_t thread)> call) {
  int error_number = 0;
  std::thread([&] {
    const bool is_detached = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 && unshare(CLONE_FS) == 0;
    error_number = is_detached && call(gettid()) ? 0 : errno;
  }).join();
  return error_number;
}

void Kernel::RunWithSampler(FunctionRef<void()> call, FunctionRef<Duration()> sample) {
  const std::jthread sampler([&](const std::stop_token& token) {
    while (!token.stop_requested()) std::this_thread::sleep_for(sample());
  });
  call();
}

int Kernel::ChangeDirectory(const std::filesystem::path& path) { return chdir(path.c_str()); }

int Kernel::OpenPath(const std::filesystem::path& path) { return open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC); }

int Kernel::OpenNode(uint64_t node_id) {
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> fields = {static_cast<uint32_t>(node_id >> 32), static_cast<uint32_t>(node_id),
                                          /*generation*/ 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof fields> buffer = {};
  auto* handle = new (buffer.data()) file_handle{.handle_bytes = sizeof fields, .handle_type = kHandleType};
  std::memcpy(handle->f_handle, fields.data(), sizeof fields);
  return open_by_handle_at(AT_FDCWD, handle, O_PATH);
}

int Kernel::ReadStatus(int directory, const std::filesystem::path& path, int flags, unsigned mask,
                       struct statx& status) {
  return statx(directory, path.c_str(), flags, mask, &status);
}

int Kernel::ReadFileSystemStatus(const std::filesystem::path& path) {
  struct statfs statistics = {};
  return statfs(path.c_str(), &statistics);
}

int Kernel::ConfirmOwner(int descriptor) { return fchownat(descriptor, "", -1, -1, AT_EMPTY_PATH); }

int Kernel::RenamePath(const std::filesystem::path& source, const std::filesystem::path& target) {
  return rename(source.c_str(), target.c_str());
}

int Kernel::UnlinkPath(const std::filesystem::path& path) { return unlink(path.c_str()); }

}  // namespace firn
