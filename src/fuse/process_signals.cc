#include "fuse/process_signals.h"

#include <charconv>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <optional>

#include <fmt/core.h>

namespace firn {
namespace {

constexpr uint64_t ToBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

constexpr uint64_t kTerminationRequests = ToBit(SIGKILL) | ToBit(SIGINT) | ToBit(SIGTERM);
constexpr uint64_t kNonFatalByDefault = ToBit(SIGCHLD) | ToBit(SIGCONT) | ToBit(SIGURG) | ToBit(SIGWINCH) |
                                        ToBit(SIGSTOP) | ToBit(SIGTSTP) | ToBit(SIGTTIN) | ToBit(SIGTTOU);

std::optional<uint64_t> ParseMask(std::string_view status, std::string_view field) {
  const std::string label = fmt::format("\n{}:\t", field);
  const size_t position = status.find(label);
  if (position == std::string_view::npos) return std::nullopt;
  uint64_t mask = 0;
  std::from_chars(status.data() + position + label.size(), status.data() + status.size(), mask, 16);
  return mask;
}

}  // namespace

bool HasTerminationSignalInStatus(std::string_view status) {
  const std::optional<uint64_t> thread_pending = ParseMask(status, "SigPnd");
  if (!thread_pending) return true;
  const auto get_mask = [&](std::string_view field) { return ParseMask(status, field).value_or(0); };
  const uint64_t deliverable = (*thread_pending | get_mask("ShdPnd")) & ~get_mask("SigBlk") & ~get_mask("SigIgn");
  const uint64_t fatal = ~get_mask("SigCgt") & ~kNonFatalByDefault;
  return (deliverable & (kTerminationRequests | fatal)) != 0;
}

bool HasTerminationSignal(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/status", thread));
  std::string status;
  std::getline(file, status, '\0');
  return HasTerminationSignalInStatus(status);
}

}  // namespace firn
