#include "io/notifier.h"

#include <utility>

namespace firn {

Notifier::Awaiter::~Awaiter() {
  if (timer_ != 0) loop_->CancelTimer(timer_);
  if (posted_handle_) *posted_handle_ = {};
}

void Notifier::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  loop_ = &EventLoop::GetCurrent();
  if (notifier_ != nullptr) notifier_->waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_ = loop_->StartTimer(deadline_, [this] {
    timer_ = 0;
    unlink();
    handle_.resume();
  });
}

void Notifier::Awaiter::Wake() {
  unlink();
  if (timer_ != 0) loop_->CancelTimer(std::exchange(timer_, 0));
  posted_handle_ = std::make_shared<std::coroutine_handle<>>(handle_);
  loop_->Post([handle = posted_handle_] {
    if (*handle) handle->resume();
  });
}

void Notifier::NotifyAll() {
  while (!waiters_.empty()) waiters_.front().Wake();
}

}  // namespace firn
