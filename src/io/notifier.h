#pragma once

#include <coroutine>
#include <memory>

#include <boost/intrusive/list.hpp>

#include "io/event_loop.h"

namespace firn {

// A condition variable for the tasks of one event loop. Waiters resume from the loop, never inside the notifying
// call. Destroying a notifier wakes its waiters, so it can live in a table entry that is erased.
class Notifier {
 public:
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // Yields true when notified and false at the deadline.
  class [[nodiscard]] Awaiter : public Hook {
   public:
    Awaiter(Notifier* notifier, TimePoint deadline) : notifier_(notifier), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter();

    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const noexcept { return posted_handle_ != nullptr; }

   private:
    friend class Notifier;
    void Wake();

    Notifier* notifier_;
    TimePoint deadline_;
    EventLoop* loop_ = nullptr;
    EventLoop::TimerId timer_ = 0;
    std::coroutine_handle<> handle_;
    // Shared with the posted callback, and cleared if the task is cancelled before that callback runs.
    std::shared_ptr<std::coroutine_handle<>> posted_handle_;
  };

  Notifier() = default;
  Notifier(Notifier&&) noexcept = default;
  ~Notifier() { NotifyAll(); }

  Awaiter Wait(TimePoint deadline = kNoDeadline) { return {this, deadline}; }
  void NotifyAll();
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> waiters_;
};

inline Notifier::Awaiter SleepUntil(TimePoint deadline) { return {nullptr, deadline}; }
inline Notifier::Awaiter Sleep(Duration duration) { return {nullptr, GetNow() + duration}; }

}  // namespace firn
