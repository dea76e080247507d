#include "runtime/proc_files.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <fstream>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "io/event_loop.h"
#include "runtime/kernel.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

// Among the fields of `stat` that follow the command name.
constexpr size_t kStateIndex = 0;
constexpr size_t kUserTimeIndex = 11;
constexpr size_t kSystemTimeIndex = 12;
constexpr size_t kThreadCountIndex = 17;
constexpr size_t kStartTimeIndex = 19;

constexpr std::array<std::string_view, 4> kCountedNames = {"syscall", "stack", "status", "other"};
std::array<std::atomic<uint64_t>, kCountedNames.size()> read_counts;

void RecordRead(std::string_view name) {
  const auto index = std::ranges::find(kCountedNames.begin(), kCountedNames.end() - 1, name) - kCountedNames.begin();
  read_counts[index].fetch_add(1, std::memory_order_relaxed);
  DiscardClockReading();
}

}  // namespace

std::string ReadProcFile(pid_t thread, std::string_view name) {
  RecordRead(name);
  return GetKernel().ReadThreadFile(thread, name);
}

std::string ReadProcFile(pid_t thread, std::string_view name, UniqueDescriptor& file) {
  std::array<char, 4096> buffer;
  const auto read_text = [&] { return file.IsOpen() ? pread(file.Get(), buffer.data(), buffer.size(), 0) : -1; };
  ssize_t size = read_text();
  if (size < 0) {
    file = UniqueDescriptor(GetKernel().OpenThreadFile(thread, name));
    size = read_text();
  }
  if (size < 0) return ReadProcFile(thread, name);
  RecordRead(name);
  return {buffer.data(), static_cast<size_t>(size)};
}

std::map<std::string, uint64_t> GetProcReadCounts() {
  std::map<std::string, uint64_t> counts;
  for (size_t index = 0; index < kCountedNames.size(); ++index)
    counts.emplace(kCountedNames[index], read_counts[index]);
  return counts;
}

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
