#include "common/check.h"

#include <cstdlib>

#include <spdlog/spdlog.h>

#include "common/failure_callback.h"

namespace firn {
namespace {

thread_local AbortHook abort_hook = nullptr;

}  // namespace

void SetAbortHook(AbortHook hook) { abort_hook = hook; }

void AbortProcess(std::string_view message, std::source_location location) {
  if (abort_hook != nullptr) abort_hook(message);
  if (message.starts_with("check failed: ")) RunFailureCallback();  // An I/O error says nothing about the state.
  spdlog::critical("{}:{}: {}", location.file_name(), location.line(), message);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace firn
