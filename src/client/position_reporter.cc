#include "client/position_reporter.h"

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

auto GetOrder(const pb::HistoryPosition& position) { return std::pair(position.generation(), position.change_count()); }

}  // namespace

void PositionReporter::AddPosition(const pb::HistoryPosition& position) {
  if (GetOrder(position) <= GetOrder(position_)) return;
  position_ = position;
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunReports());
}

Task<> PositionReporter::RunReports() {
  for (pb::HistoryPosition request;;) {
    const Result<pb::ReportPositionResponse> response =
        co_await router_.Call(shard_, methods::kReportPosition, request, GetNow() + kRequestTimeout,
                              2 * kLongPollDuration, [&] { request = position_; });
    if (response.ok() && response->is_settled() && GetOrder(request) == GetOrder(position_)) co_return;
    if (!response.ok()) co_await Sleep(kForegroundRetryDelay);
  }
}

}  // namespace firn
