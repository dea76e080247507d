#include "fuse/kernel/reply_timeouts.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <ctime>

#include "client/types.h"
#include "io/event_loop.h"
#include "runtime/adaptive_poller.h"

namespace firn {
namespace {

// The mount's share of kLeaseMargin.
constexpr Duration kMaxWriteDelay = kLeaseMargin / 2;

struct RunningWrite {
  TimedReply::Description reply;
  std::span<char> body;
};

thread_local std::optional<TimedReply::Description> current_reply;
// These are shared with the signal handler. The timer stays armed after a write, so that most writes need no further
// system call.
thread_local std::atomic<const RunningWrite*> running_write = nullptr;
thread_local std::atomic<bool> is_timer_armed = false;
thread_local timer_t timer_id;

// `bytes` need not be aligned.
template <typename Body>
void UpdateBody(std::span<char> bytes, void (*update)(Body&)) {
  Body body = {};
  std::memcpy(&body, bytes.data(), sizeof body);
  update(body);
  std::memcpy(bytes.data(), &body, sizeof body);
}

void ClearEntryTimeouts(fuse_entry_out& entry) {
  entry.entry_valid = entry.attr_valid = entry.entry_valid_nsec = entry.attr_valid_nsec = 0;
}

void ClearTimeouts(TimedReply::Format format, std::span<char> body) {
  if (format == TimedReply::Format::kAttributes) {
    UpdateBody<fuse_attr_out>(body, [](fuse_attr_out& reply) { reply.attr_valid = reply.attr_valid_nsec = 0; });
    return;
  }
  while (true) {
    UpdateBody(body, ClearEntryTimeouts);
    if (format == TimedReply::Format::kEntry) return;
    uint32_t name_length = 0;
    std::memcpy(&name_length, &body[offsetof(fuse_direntplus, dirent.namelen)], sizeof name_length);
    const size_t size = FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET_DIRENTPLUS + name_length);
    if (size >= body.size()) return;
    body = body.subspan(size);
  }
}

// Is async-signal-safe.
void EnforceDeadline(const RunningWrite& write) {
  if (ReadMonotonicClock() >= write.reply.deadline) return ClearTimeouts(write.reply.format, write.body);
  if (is_timer_armed.exchange(true)) return;
  const Duration time = write.reply.deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  timer_settime(timer_id, TIMER_ABSTIME, &setting, nullptr);
}

void HandleTimerSignal(int /*signal_number*/) {
  const int error_number = errno;
  is_timer_armed = false;
  if (const RunningWrite* write = running_write) EnforceDeadline(*write);
  errno = error_number;
}

// Owns this thread's `timer_id`.
class ThreadTimer {
 public:
  ThreadTimer() {
    struct sigaction action = {};
    action.sa_handler = HandleTimerSignal;
    action.sa_flags = SA_RESTART;
    sigaction(SIGRTMIN, &action, nullptr);
    sigaddset(&action.sa_mask, SIGRTMIN);
    pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
    sigevent event = {};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGRTMIN;
    event._sigev_un._tid = gettid();
    is_created_ = timer_create(CLOCK_BOOTTIME, &event, &timer_id) == 0;
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (is_created_) timer_delete(timer_id);
  }

  bool IsCreated() const { return is_created_; }

 private:
  bool is_created_ = false;
};

}  // namespace

TimedReply::TimedReply(Format format) {
  current_reply = {format, ReadMonotonicClock() + kMaxWriteDelay};
  DiscardClockReading();  // The timeouts must not be computed for an earlier time.
}

TimedReply::~TimedReply() { current_reply.reset(); }

std::optional<TimedReply::Description> TimedReply::GetCurrent() { return current_reply; }

// The deadlines of one thread's writes never decrease, so an armed timer fires in time.
ssize_t WriteTimedReply(TimedReply::Description reply, std::span<char> body, FunctionRef<ssize_t()> write) {
  thread_local const ThreadTimer timer;
  if (!timer.IsCreated()) reply.deadline = {};
  const RunningWrite current_write{reply, body};
  running_write = &current_write;
  EnforceDeadline(current_write);
  const ssize_t result = write();
  running_write = nullptr;
  return result;
}

}  // namespace firn
