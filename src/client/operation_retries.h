#pragma once

#include <optional>

#include "client/caller.h"
#include "client/directory_layouts.h"

namespace firn {

// The attempts of one operation of the client. It is repeated after a split directory has refused one of its names, and
// as Caller::cold_start_deadline describes.
class OperationRetries {
 public:
  // The operation routes its names in `parents` with `layouts`. If `parents` is unset, WRONG_PARTITION is final.
  OperationRetries(ShardRouter& router, DirectoryLayouts& layouts, std::optional<DirectoryLayouts::Parents> parents,
                   TimePoint deadline, TimePoint cold_start_deadline)
      : router_(router),
        layouts_(layouts),
        parents_(parents),
        deadline_(deadline),
        cold_start_deadline_(cold_start_deadline) {}

  // For the next attempt.
  TimePoint GetDeadline() const { return deadline_; }

  static bool IsFinal(ErrorCode code) { return code != pb::WRONG_PARTITION && code != pb::UNAVAILABLE; }
  // For an `error` that is not final. Returns the operation's error if there is to be no further attempt.
  Task<Status> PrepareRetry(Status error);

 private:
  ShardRouter& router_;
  DirectoryLayouts& layouts_;
  std::optional<DirectoryLayouts::Parents> parents_;
  TimePoint deadline_;
  TimePoint cold_start_deadline_;
  int refusal_count_ = 0;
};

// Runs `operation`, which takes the deadline.
template <typename Operation>
std::invoke_result_t<Operation, TimePoint> RunWithRetries(OperationRetries retries, Operation operation) {
  while (true) {
    auto result = co_await operation(retries.GetDeadline());
    if (OperationRetries::IsFinal(result.code())) co_return result;
    FIRN_CO_RETURN_IF_ERROR(co_await retries.PrepareRetry(GetStatus(result)));
  }
}

}  // namespace firn
