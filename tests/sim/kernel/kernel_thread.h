#pragma once

#include <sys/syscall.h>
#include <sys/types.h>

#include <array>
#include <string>
#include <vector>

#include "common/function.h"
#include "sim/runtime/sim_lock.h"

namespace firn::sim {

// A thread in the kernel model, with the state that /proc shows.
struct KernelThread {
  // An argument that points to a path is the index in `paths` plus this.
  static constexpr uint64_t kFirstPathAddress = 0x10000;

  // Where the scheduler may take the CPU from the thread, for a time that `draw_delay` returns.
  Task<> Preempt() {
    state = 'R';
    const Duration delay = draw_delay ? draw_delay() : 0s;
    if (delay > 0s) co_await Sleep(delay);
  }

  Task<SimLock::Guard> AcquireLock(SimLock& lock, bool is_shared = false) {
    co_await Preempt();
    state = 'D';
    SimLock::Guard guard = co_await lock.Acquire(is_shared);
    co_await Preempt();
    co_return guard;
  }

  pid_t id = 0;
  pid_t process = 0;
  Function<Duration()> draw_delay;
  char state = 'S';
  bool waits_for_page = false;
  bool is_traceable = true;
  std::string_view stack;  // The functions that /proc shows, where the mount depends on them.
  uint64_t cpu_ticks = 0;
  int system_call = SYS_nanosleep;
  std::array<uint64_t, 6> arguments = {};
  std::vector<std::string> paths;
};

// The thread is in a system call while this exists, and sleeps afterwards.
class SystemCallScope {
 public:
  SystemCallScope(KernelThread& thread, int number, std::array<uint64_t, 6> arguments,
                  std::vector<std::string> paths = {})
      : thread_(thread) {
    thread.state = 'R';
    thread.system_call = number;
    thread.arguments = arguments;
    thread.paths = std::move(paths);
  }
  SystemCallScope(const SystemCallScope&) = delete;
  ~SystemCallScope() {
    thread_.state = 'S';
    thread_.system_call = SYS_nanosleep;
    ++thread_.cpu_ticks;
  }

 private:
  KernelThread& thread_;
};

}  // namespace firn::sim
