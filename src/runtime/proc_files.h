#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

// Reads and parses the files in /proc/PID; see proc(5).
namespace firn {

class UniqueDescriptor;

// Empty if the thread is gone, or is in a PID namespace that this process cannot see.
std::string ReadProcFile(pid_t thread, std::string_view name);
// The same for a file of under 4 KiB that is read often. `file` keeps it open, and may be that of an exited thread.
std::string ReadProcFile(pid_t thread, std::string_view name, UniqueDescriptor& file);
// The calls of ReadProcFile in this process, by the file's name.
std::map<std::string, uint64_t> GetProcReadCounts();

// The times are in clock ticks.
struct TaskStat {
  char state = 0;
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  uint64_t thread_count = 0;
  int64_t start_tick = 0;  // Since the boot.
};

// From the text of `stat`. Unset if that is incomplete.
std::optional<TaskStat> ParseTaskStat(std::string_view text);

// The bit set `field`, such as SigPnd or CapPrm, from the text of `status`. Unset if it is absent.
std::optional<uint64_t> ParseStatusMask(std::string_view status, std::string_view field);

// Whether the thread can override permissions and ownership in this process's user namespace. False if that is
// unknown.
bool HasFileCapabilities(pid_t thread);

constexpr uint64_t ToSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

}  // namespace firn
