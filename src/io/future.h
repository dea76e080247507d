#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "io/notifier.h"
#include "io/task.h"

namespace firn {

// A value that one callback sets and one task takes, on the same event loop. Copies share the value, so the callback
// may outlive a cancelled task.
template <typename T>
class Future {
 public:
  // Only the first value counts.
  void Set(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->notifier.NotifyAll();
  }

  bool IsReady() const { return state_->value.has_value(); }

  Task<T> Take() const { return TakeValue(state_); }

  // Returns no value if `deadline` passes first.
  Task<std::optional<T>> TakeUntil(TimePoint deadline) const { return TakeValueUntil(state_, deadline); }

 private:
  struct State {
    std::optional<T> value;
    Notifier notifier;
  };

  static Task<T> TakeValue(std::shared_ptr<State> state) {
    if (!state->value) co_await state->notifier.Wait();
    co_return std::move(*state->value);
  }

  static Task<std::optional<T>> TakeValueUntil(std::shared_ptr<State> state, TimePoint deadline) {
    if (!state->value) co_await state->notifier.Wait(deadline);
    co_return std::move(state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace firn
