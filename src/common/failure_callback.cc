#include "common/failure_callback.h"

#include <exception>
#include <utility>

#include "common/check.h"

namespace firn {
namespace {

thread_local const FunctionRef<void()>* failure_callback = nullptr;

}  // namespace

void RunWithFailureCallback(FunctionRef<void()> action, FunctionRef<void()> on_failure) {
  failure_callback = &on_failure;
  try {
    action();
  } catch (const std::exception& error) {
    RunFailureCallback();
    AbortProcess(fmt::format("uncaught exception: {}", error.what()));
  }
  failure_callback = nullptr;
}

void RunFailureCallback() {
  if (const auto* callback = std::exchange(failure_callback, nullptr)) (*callback)();
}

}  // namespace firn
