// The part of SessionTable that keeps a file from being executed and written at the same time; see pb::HandleUse.
#include <sys/stat.h>

#include "meta/lease/session_table.h"

namespace firn::meta {
namespace {

// The kernel reports a close some time after close(2) or the exit of the program has returned.
constexpr Duration kLateCloseTimeout = 500ms;

}  // namespace

Result<std::optional<TimePoint>> SessionTable::CheckConflictingUses(uint64_t session_id, const pb::Attributes& file,
                                                                    pb::HandleUse use, TimePoint start_time) {
  const TimePoint now = GetNow();
  std::optional<TimePoint> retry_time;
  // A session that only executes files keeps its long polls, so it attaches later than a writer.
  const TimePoint attach_deadline = start_time_ + GetPollDuration() + kLongPollDuration;
  const bool is_executable = (file.mode() & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  if (use == pb::USE_WRITE && is_executable && !AreHandlesKnown() && now < attach_deadline)
    retry_time = attach_deadline;

  const pb::HandleUse conflicting_use = use == pb::USE_WRITE ? pb::USE_EXECUTE : pb::USE_WRITE;
  for (const auto& [holder_id, uses] : handles_.FindOtherUsers(session_id, file.fid(), conflicting_use)) {
    Session* holder = FindSession(holder_id);
    if (holder == nullptr) continue;
    if (uses->report_time >= start_time + kLateCloseTimeout) return pb::TEXT_BUSY;
    if (holder->IsSilentSince(now - GetSilenceTimeout(*holder)) || now >= start_time + kRecallTimeout) {
      // A write would destroy a program that may still run. An execution changes nothing.
      if (use == pb::USE_WRITE && !holder->is_probably_dead) return pb::TEXT_BUSY;
      continue;
    }
    if (now >= uses->next_query_time) {
      uses->next_query_time = now + kQueryInterval;
      holder->QueryHandle(file.fid());
    }
    retry_time = uses->next_query_time;
  }
  return retry_time;
}

}  // namespace firn::meta
