#pragma once

#include <cstdio>
#include <cstdlib>
#include <utility>

#include <spdlog/spdlog.h>

namespace firn::sim {

// Ends the run of a seed, which has a process of its own.
template <typename... Arguments>
[[noreturn]] void ReportViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  spdlog::critical("violation: {}", fmt::format(format, std::forward<Arguments>(arguments)...));
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace firn::sim
