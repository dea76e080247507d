// Injects disk faults into any process that has this library in LD_PRELOAD.
//
// FIRN_DISK_FAULT_FILE names a control file, which is read again at every call. Each line is `FAULT VALUE DIRECTORY`
// and affects the files below DIRECTORY, an absolute path without symbolic links:
//   slow_sync MILLISECONDS  fsync, fdatasync and the submission of an asynchronous write take this much longer.
//   fail_sync ERRNO         They fail with this error number.
//   fail_read ERRNO         pread fails with this error number.
//   corrupt_write BYTES     pwrite of at least this size succeeds, but stores its middle byte inverted.
//   available BYTES         statvfs reports this much free space. With 0, writes that extend a file fail with ENOSPC.
//   slow_reply MILLISECONDS  writev of a reply with a body to the FUSE device DIRECTORY begins this much later.

#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <tuple>
#include <utility>

// The definition of `function` that this library hides.
#define FIRN_GET_NEXT(function)                                                                    \
  ([] {                                                                                            \
    static const auto next = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    return next;                                                                                   \
  }())

namespace {

std::optional<uint64_t> FindFault(const std::string& fault, const std::filesystem::path& path) {
  const char* control_path = std::getenv("FIRN_DISK_FAULT_FILE");
  if (control_path == nullptr) return std::nullopt;
  std::ifstream control(control_path);
  std::string name;
  std::string directory;
  for (uint64_t value = 0; std::getline(control >> name >> value >> std::ws, directory);) {
    std::error_code error;
    if (name == fault && (canonical(path, error).native() + "/").starts_with(directory + "/")) return value;
  }
  return std::nullopt;
}

std::optional<uint64_t> FindFault(const std::string& fault, int descriptor) {
  return FindFault(fault, "/proc/self/fd/" + std::to_string(descriptor));
}

// Sets errno if there is an `error_number`.
bool InjectError(std::optional<uint64_t> error_number) {
  if (error_number) errno = static_cast<int>(*error_number);
  return error_number.has_value();
}

bool InjectSyncFault(int descriptor) {
  std::this_thread::sleep_for(std::chrono::milliseconds(FindFault("slow_sync", descriptor).value_or(0)));
  return InjectError(FindFault("fail_sync", descriptor));
}

// Without an `offset` the write is taken to append.
bool InjectWriteFault(int descriptor, size_t size, std::optional<off_t> offset) {
  struct stat file{};
  const bool extends_file = fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) &&
                            offset.value_or(file.st_size) + static_cast<off_t>(size) > file.st_size;
  return extends_file && FindFault("available", descriptor) == 0 && InjectError(ENOSPC);
}

template <typename Space>
int LimitSpace(int result, const char* path, Space* space) {
  if (const std::optional<uint64_t> available = FindFault("available", path); available && result == 0) {
    space->f_bfree = space->f_bavail = *available / space->f_frsize;
  }
  return result;
}

}  // namespace

extern "C" {

int fsync(int descriptor) { return InjectSyncFault(descriptor) ? -1 : FIRN_GET_NEXT(fsync)(descriptor); }

int fdatasync(int descriptor) { return InjectSyncFault(descriptor) ? -1 : FIRN_GET_NEXT(fdatasync)(descriptor); }

// The C library has no wrappers for asynchronous I/O. The error of a write appears in its event.
__attribute__((no_sanitize("address"))) long syscall(long number, ...) noexcept {
  thread_local int write_error_number = 0;
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  if (number == SYS_io_submit && InjectSyncFault(static_cast<int>((*std::bit_cast<iocb**>(arguments[2]))->aio_fildes)))
    write_error_number = errno;
  const long result =
      std::apply([number](auto... values) { return FIRN_GET_NEXT(syscall)(number, values...); }, arguments);
  if (number == SYS_io_getevents && result == 1 && write_error_number != 0)
    std::bit_cast<io_event*>(arguments[3])->res = -std::exchange(write_error_number, 0);
  return result;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  return InjectWriteFault(descriptor, size, std::nullopt) ? -1 : FIRN_GET_NEXT(write)(descriptor, data, size);
}

ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  if (part_count > 1 && parts->iov_len == sizeof(fuse_out_header) &&
      static_cast<const fuse_out_header*>(parts->iov_base)->unique != 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(FindFault("slow_reply", descriptor).value_or(0)));
  }
  return FIRN_GET_NEXT(writev)(descriptor, parts, part_count);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (InjectWriteFault(descriptor, size, offset)) return -1;
  std::string corrupted;
  if (size > 0 && size >= FindFault("corrupt_write", descriptor).value_or(SIZE_MAX)) {
    corrupted.assign(static_cast<const char*>(data), size);
    corrupted[size / 2] = static_cast<char>(~corrupted[size / 2]);
  }
  return FIRN_GET_NEXT(pwrite)(descriptor, corrupted.empty() ? data : corrupted.data(), size, offset);
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  return InjectError(FindFault("fail_read", descriptor)) ? -1 : FIRN_GET_NEXT(pread)(descriptor, data, size, offset);
}

int statvfs(const char* path, struct statvfs* space) noexcept {
  return LimitSpace(FIRN_GET_NEXT(statvfs)(path, space), path, space);
}

}  // extern "C"
