#include "fuse/callers/system_call_restart.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>

#include <algorithm>
#include <filesystem>

#include <fmt/core.h>

namespace firn {
namespace {

#if defined(__x86_64__)
constexpr bool kCanRestart = true;
using Registers = user_regs_struct;
auto& GetResult(Registers& registers) { return registers.rax; }
bool IsAfterCall(const Registers& registers, const SystemCall& call) {
  if (call.compat_number) {
    return std::cmp_equal(registers.orig_rax, *call.compat_number) && registers.rbx == call.arguments[0] &&
           registers.rcx == call.arguments[1];
  }
  return std::cmp_equal(registers.orig_rax, call.number) && registers.rdi == call.arguments[0] &&
         registers.rsi == call.arguments[1];
}
void RewindCall(Registers& registers, const SystemCall& call) {
  registers.rax = call.compat_number.value_or(call.number);
  registers.rip -= 2;  // The length of `syscall` and of `int $0x80`.
}
#elif defined(__aarch64__)
constexpr bool kCanRestart = true;
using Registers = user_regs_struct;
auto& GetResult(Registers& registers) { return registers.regs[0]; }
bool IsAfterCall(const Registers& registers, const SystemCall& call) {
  return std::cmp_equal(registers.regs[8], call.number) && registers.regs[1] == call.arguments[1] &&
         registers.regs[2] == call.arguments[2];
}
void RewindCall(Registers& registers, const SystemCall& call) {
  registers.regs[0] = call.arguments[0];
  registers.pc -= 4;  // The length of `svc`.
}
#else
constexpr bool kCanRestart = false;
using Registers = uint64_t;
auto& GetResult(Registers& registers) { return registers; }
bool IsAfterCall(const Registers& /*registers*/, const SystemCall& /*call*/) { return false; }
void RewindCall(Registers& /*registers*/, const SystemCall& /*call*/) {}
#endif

// A 32-bit process has a smaller set of registers.
bool ReadRegisters(pid_t thread, Registers& registers) {
  iovec buffer = {&registers, sizeof registers};
  return ptrace(PTRACE_GETREGSET, thread, NT_PRSTATUS, &buffer) == 0 && buffer.iov_len == sizeof registers;
}

bool WriteRegisters(pid_t thread, Registers registers) {
  iovec buffer = {&registers, sizeof registers};
  return ptrace(PTRACE_SETREGSET, thread, NT_PRSTATUS, &buffer) == 0;
}

// PTRACE_GETREGS and PTRACE_SETREGS use the tracer's layout also for a 32-bit process.
bool ReadRegisters(pid_t thread, [[maybe_unused]] const SystemCall& call, Registers& registers) {
#ifdef __x86_64__
  if (call.compat_number) return ptrace(PTRACE_GETREGS, thread, nullptr, &registers) == 0;
#endif
  return ReadRegisters(thread, registers);
}

bool WriteRegisters(pid_t thread, [[maybe_unused]] const SystemCall& call, Registers registers) {
#ifdef __x86_64__
  if (call.compat_number) return ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0;
#endif
  return WriteRegisters(thread, registers);
}

// Not positive unless `call` has just failed.
int64_t ReadCallError(pid_t thread, const SystemCall& call) {
  Registers registers = {};
  if (!ReadRegisters(thread, call, registers) || !IsAfterCall(registers, call)) return 0;
  return -static_cast<int64_t>(GetResult(registers));
}

bool IsRead(const SystemCall& call) {
  constexpr std::array kNumbers = {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end();
}

// Unlike a socket or a device, a file loses no data if a read of it fails or is repeated.
bool IsReadOfFile(pid_t thread, const SystemCall& call) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink(
      fmt::format("/proc/{0}/task/{0}/fd/{1}", thread, call.arguments[0] & UINT32_MAX), error);
  return IsRead(call) && path.starts_with('/') && !path.starts_with("/dev/") && !path.starts_with("/proc/");
}

// An overlay copies a lower file up within these.
bool MayCopyUp(const SystemCall& call) {
#ifdef SYS_open
  constexpr std::array kOldNumbers = {SYS_open, SYS_chmod, SYS_chown, SYS_lchown, SYS_link};
  if (std::ranges::find(kOldNumbers, call.number) != kOldNumbers.end()) return true;
#endif
  constexpr std::array kNumbers = {SYS_openat,    SYS_openat2,  SYS_truncate,  SYS_fchmod,
                                   SYS_fchmodat,  SYS_fchown,   SYS_fchownat,  SYS_linkat,
                                   SYS_utimensat, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr};
  return call.IsRename() || std::ranges::find(kNumbers, call.number) != kNumbers.end();
}

}  // namespace

bool IsRestartable(const SystemCall& call) {
  constexpr std::array kNumbers = {SYS_sendfile, SYS_splice,   SYS_copy_file_range, SYS_vmsplice,
                                   SYS_write,    SYS_pwrite64, SYS_writev,          SYS_pwritev,
                                   SYS_pwritev2, SYS_sendto,   SYS_sendmsg,         SYS_lseek};
  return kCanRestart && (IsRead(call) || MayCopyUp(call) || std::ranges::find(kNumbers, call.number) != kNumbers.end());
}

bool HasFailedInPageFill(pid_t thread, const SystemCall& call) {
  const int64_t error_number = ReadCallError(thread, call);
  return error_number == EINVAL || error_number == ESTALE ||
         (error_number == EFAULT && (!IsRead(call) || IsReadOfFile(thread, call)));
}

bool MayHaveEndedAtPageFill(pid_t thread, const SystemCall& call) {
  const bool has_offset = call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX;
  return HasFailedInPageFill(thread, call) ||
         (has_offset && ReadCallError(thread, call) < 0 && IsReadOfFile(thread, call));
}

bool IsRestartableAfterLookup(const SystemCall& call) {
  constexpr std::array kExcludedNumbers = {SYS_execve, SYS_execveat, SYS_io_uring_enter};
  return kCanRestart && call.number >= 0 && std::ranges::count(kExcludedNumbers, call.number) == 0;
}

bool HasFailedInLookup(pid_t thread, const SystemCall& call) { return ReadCallError(thread, call) == ENOMEM; }

bool SetCallError(pid_t thread, int error_number) {
  Registers registers = {};
  if (!ReadRegisters(thread, registers)) return false;
  GetResult(registers) = -static_cast<int64_t>(error_number);
  return WriteRegisters(thread, registers);
}

bool RestartCall(pid_t thread, const SystemCall& call) {
  Registers registers = {};
  if (!ReadRegisters(thread, call, registers)) return false;
  RewindCall(registers, call);
  return WriteRegisters(thread, call, registers);
}

}  // namespace firn
