#include "sim/kernel/fiber.h"

#include "common/check.h"

namespace firn::sim {

void Fiber::Start(Function<void()> job, Duration delay) {
  auto* fiber = new Fiber;
  fiber->job_ = std::move(job);
  getcontext(&fiber->context_);
  fiber->context_.uc_stack = {.ss_sp = fiber->stack_->data(), .ss_size = kStackSize};
  fiber->context_.uc_link = &fiber->caller_;
  makecontext(&fiber->context_, RunJob, 0);
  fiber->loop_.StartTimer(GetNow() + delay, [fiber] { fiber->Resume(); });
}

void Fiber::RunJob() {
  current->job_();
  current->job_ = nullptr;
}

void Fiber::Resume() {
  FIRN_CHECK(std::exchange(current, this) == nullptr);
  swapcontext(&caller_, &context_);
  current = nullptr;
  if (!job_) delete this;
}

void Fiber::Suspend() { swapcontext(&context_, &caller_); }

void Fiber::Wake() {
  loop_.Post([this] { Resume(); });
}

void Fiber::SleepFor(Duration duration) {
  loop_.StartTimer(GetNow() + duration, [this] { Resume(); });
  Suspend();
}

}  // namespace firn::sim
