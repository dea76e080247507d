#pragma once

#include "fuse/callers/thread_status.h"

// Changes the outcome of the system call from which a traced thread was returning when it stopped. Only the tracer's
// thread may call the functions that take `thread`. They return false if they cannot access its registers.
namespace firn {

// Whether `call` reads a file or a mapping through the page cache, and has no effect if that fails at the first byte,
// or is lseek. False on processors other than x86-64 and ARM64.
bool IsRestartable(const SystemCall& call);

// Whether `call` has returned the error that a failed page fill causes: EINVAL, ESTALE, or EFAULT for its
// buffer.
bool HasFailedInPageFill(pid_t thread, const SystemCall& call);
// The same, or it has read some bytes at an explicit offset of a file, which it can do again.
bool MayHaveEndedAtPageFill(pid_t thread, const SystemCall& call);
// Whether `call` has no effect if one of its lookups fails, and its thread can be traced meanwhile.
bool IsRestartableAfterLookup(const SystemCall& call);
// Whether `call` has returned ENOMEM.
bool HasFailedInLookup(pid_t thread, const SystemCall& call);
bool SetCallError(pid_t thread, int error_number);
// The thread makes `call` again, after the handlers of any pending signals.
bool RestartCall(pid_t thread, const SystemCall& call);

}  // namespace firn
