#include "runtime/proc_files.h"

#include <linux/capability.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "runtime/kernel.h"

namespace firn {
namespace {

// Among the fields of `stat` that follow the command name.
constexpr size_t kStateIndex = 0;
constexpr size_t kUserTimeIndex = 11;
constexpr size_t kSystemTimeIndex = 12;
constexpr size_t kThreadCountIndex = 17;
constexpr size_t kStartTimeIndex = 19;

}  // namespace

std::string ReadProcFile(pid_t thread, std::string_view name) { return GetKernel().ReadThreadFile(thread, name); }

std::optional<TaskStat> ParseTaskStat(std::string_view text) {
  // The command name is in parentheses, and may itself contain spaces and parentheses.
  const std::string after_name(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields = absl::StrSplit(after_name, ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex) return std::nullopt;
  TaskStat stat{.state = fields[kStateIndex].front()};
  const bool is_valid = absl::SimpleAtoi(fields[kUserTimeIndex], &stat.user_ticks) &&
                        absl::SimpleAtoi(fields[kSystemTimeIndex], &stat.system_ticks) &&
                        absl::SimpleAtoi(fields[kThreadCountIndex], &stat.thread_count) &&
                        absl::SimpleAtoi(fields[kStartTimeIndex], &stat.start_tick);
  return is_valid ? std::optional(stat) : std::nullopt;
}

std::optional<uint64_t> ParseStatusMask(std::string_view status, std::string_view field) {
  const std::string label = fmt::format("\n{}:\t", field);
  const size_t position = status.find(label);
  if (position == std::string_view::npos) return std::nullopt;
  uint64_t mask = 0;
  std::from_chars(status.data() + position + label.size(), status.data() + status.size(), mask, 16);
  return mask;
}

bool HasFileCapabilities(pid_t thread) {
  constexpr uint64_t kRequiredMask = CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_FOWNER);
  const std::optional<uint64_t> mask = ParseStatusMask(ReadProcFile(thread, "status"), "CapEff");
  return mask && (*mask & kRequiredMask) == kRequiredMask &&
         ReadProcFile(thread, "uid_map") == ReadProcFile(gettid(), "uid_map");
}

}  // namespace firn
