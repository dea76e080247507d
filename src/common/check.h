#pragma once

#include <source_location>
#include <string_view>

#include <fmt/core.h>

namespace firn {

// Logs `message` and aborts. For broken invariants and for I/O errors after which local state cannot be trusted.
[[noreturn]] void AbortProcess(std::string_view message,
                               std::source_location location = std::source_location::current());

// AbortProcess first calls `hook` on the calling thread. The simulator's hook ends one simulated process instead.
using AbortHook = void (*)(std::string_view message);
void SetAbortHook(AbortHook hook);

}  // namespace firn

// Asserts an invariant in every build type. Optional further arguments are a format string and its values.
#define FIRN_CHECK(condition, ...)                                                                     \
  do {                                                                                                 \
    if (!(condition)) [[unlikely]] {                                                                   \
      ::firn::AbortProcess("check failed: " #condition __VA_OPT__(": " + ::fmt::format(__VA_ARGS__))); \
    }                                                                                                  \
  } while (false)
