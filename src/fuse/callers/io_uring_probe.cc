#include "fuse/callers/io_uring_probe.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <future>
#include <optional>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "runtime/kernel_version.h"
#include "runtime/local_file.h"
#include "runtime/mount_calls.h"

namespace firn {
namespace {

constexpr std::string_view kContent = "ab";
constexpr time_t kIdleTimeoutSeconds = 10;

// The server's descriptors are in a table of its own. It uses raw system calls, so that sanitizers do not take them
// for the process's descriptors with the same numbers.
template <typename Body>
void SendReply(int device, uint64_t request_id, const Body& body) {
  constexpr uint32_t kLength = sizeof(fuse_out_header) + sizeof(Body);
  const struct {
    fuse_out_header header;
    Body body;
  } reply = {{.len = kLength, .unique = request_id}, body};
  syscall(SYS_write, device, &reply, kLength);
}

bool WaitForRequest(int device) {
  pollfd event = {.fd = device, .events = POLLIN};
  timespec timeout = {.tv_sec = kIdleTimeoutSeconds};
  return syscall(SYS_ppoll, &event, 1, &timeout, nullptr, 0) > 0;
}

// Answers each read with one byte, until the file is closed.
void ServeRequests(int device) {
  std::array<char, 2 * size_t{FUSE_MIN_READ_BUFFER}> buffer{};
  while (WaitForRequest(device) && syscall(SYS_read, device, buffer.data(), buffer.size()) > 0) {
    struct {
      fuse_in_header header;
      fuse_read_in read;
    } request{};
    std::memcpy(&request, buffer.data(), sizeof(request));
    const uint64_t id = request.header.unique;
    switch (request.header.opcode) {
      case FUSE_INIT:
        SendReply(device, id, fuse_init_out{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION});
        break;
      case FUSE_GETATTR:
        SendReply(device, id, fuse_attr_out{.attr = {.size = kContent.size(), .mode = S_IFREG | S_IRUSR, .nlink = 1}});
        break;
      case FUSE_OPEN:
        SendReply(device, id, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
        break;
      case FUSE_READ:
        SendReply(device, id, kContent[request.read.offset % kContent.size()]);
        break;
      case FUSE_FLUSH:
        return;
      default: {
        const fuse_out_header reply = {.len = sizeof(reply), .error = -ENOSYS, .unique = id};
        syscall(SYS_write, device, &reply, sizeof(reply));
      }
    }
  }
}

// Returns the descriptor of a detached mount whose root is a regular file, or -1.
int MountFile(int device) {
  const int context = OpenFileSystemContext("fuse", 0);
  const std::array<std::pair<const char*, std::string>, 4> options = {{{"fd", std::to_string(device)},
                                                                       {"rootmode", fmt::format("{:o}", S_IFREG)},
                                                                       {"user_id", std::to_string(getuid())},
                                                                       {"group_id", std::to_string(getgid())}}};
  for (const auto& [key, value] : options) ConfigureFileSystem(context, FSCONFIG_SET_STRING, key, value.c_str());
  return ConfigureFileSystem(context, FSCONFIG_CMD_CREATE) == 0 ? CreateDetachedMount(context, 0) : -1;
}

// Reads at offset -1. Leaves `buffer` unchanged after a failure.
void ReadWithIoUring(int descriptor, std::string& buffer) {
  io_uring_params parameters{};
  const UniqueDescriptor ring(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
  const auto store = [&ring](off_t region, size_t offset, const auto& value) {
    const size_t size = offset + sizeof(value);
    void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, ring.Get(), region);
    if (mapping == MAP_FAILED) return false;
    std::memcpy(static_cast<char*>(mapping) + offset, &value, sizeof(value));
    return munmap(mapping, size) == 0;
  };
  io_uring_sqe entry{};
  entry.opcode = IORING_OP_READ;
  entry.fd = descriptor;
  entry.off = UINT64_MAX;
  entry.addr = reinterpret_cast<uintptr_t>(buffer.data());
  entry.len = buffer.size();
  if (store(IORING_OFF_SQES, 0, entry) && store(IORING_OFF_SQ_RING, parameters.sq_off.tail, uint32_t{1}))
    syscall(SYS_io_uring_enter, ring.Get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
}

// Sets `path` to that of the file, or to an empty one. Only this thread has the device open, so its exit ends the
// reader's wait even if the process is killed.
void RunServer(std::promise<std::string> path) {
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return path.set_value({});
  const int device = static_cast<int>(syscall(SYS_openat, AT_FDCWD, "/dev/fuse", O_RDWR));
  const int mount = MountFile(device);
  std::error_code error;
  const std::string thread = std::filesystem::read_symlink("/proc/thread-self", error);
  if (mount < 0 || error) return path.set_value({});
  path.set_value(fmt::format("/proc/{}/fd/{}", thread, mount));
  ServeRequests(device);
}

std::optional<bool> ProbeKernel() {
  std::promise<std::string> promise;
  std::future<std::string> path = promise.get_future();
  std::thread(RunServer, std::move(promise)).detach();
  const UniqueDescriptor file(open(path.get().c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  std::string buffer(kContent.size(), '\0');
  if (fstat(file.Get(), &attributes) == 0) ReadWithIoUring(file.Get(), buffer);  // The kernel needs the size first.
  if (buffer[0] != kContent[0]) return std::nullopt;
  return lseek(file.Get(), 0, SEEK_CUR) == 0 || buffer[1] == kContent[0];
}

}  // namespace

bool HasIoUringDefect() {
  const std::optional<bool> result = ProbeKernel();
  const bool has_defect = result.value_or(IsKernelAtLeast("6.2"));
  if (has_defect) {
    spdlog::info("{}, so io_uring cannot use uncached descriptors",
                 result ? "the kernel does not advance io_uring's file position" : "cannot test the kernel's io_uring");
  }
  return has_defect;
}

}  // namespace firn
