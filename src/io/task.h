#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "io/pooled_frame.h"

namespace firn {

template <typename T>
class Task;

namespace internal {

template <typename T>
struct TaskValue {
  void return_value(T&& result) { value.emplace(std::move(result)); }
  void return_value(const T& result) { value.emplace(result); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited or given to a TaskScope. Destroying a suspended task cancels it: its
// locals are destroyed and it never resumes, so cleanup belongs in destructors.
//
// A reference parameter must outlive the task. That holds for `co_await Call(argument)`; a task that is stored or
// spawned takes its arguments by value. Never write a coroutine as a capturing lambda.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskValue<T>, PooledFrame {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() {
    if constexpr (!std::is_void_v<T>) return std::move(*handle_.promise().value);
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace firn
