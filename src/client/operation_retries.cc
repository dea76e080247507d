#include "client/operation_retries.h"

namespace firn {
namespace {

// The polls of a session get an answer from a shard in a cold start several times in this.
constexpr Duration kColdStartAnswerLifetime = 1s;
// Above the gap that closes the FailFastWindow.
constexpr Duration kColdStartRetryDelay = 150ms;

}  // namespace

Task<Status> OperationRetries::PrepareRetry(Status error) {
  if (error.code() == pb::WRONG_PARTITION && parents_)
    error = co_await layouts_.PrepareRetry(*parents_, refusal_count_++, deadline_);
  if (error.code() != pb::UNAVAILABLE || GetNow() + kColdStartRetryDelay >= cold_start_deadline_ ||
      GetNow() >= router_.GetColdStartAnswerTime() + kColdStartAnswerLifetime) {
    co_return error;
  }
  co_await Sleep(kColdStartRetryDelay);
  deadline_ = cold_start_deadline_;
  refusal_count_ = 0;
  co_return Status();
}

}  // namespace firn
