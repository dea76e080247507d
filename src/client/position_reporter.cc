#include "client/position_reporter.h"

#include "cluster/meta_methods.h"
#include "cluster/session_report.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

constexpr Duration kSessionReportInterval = 500ms;

auto GetOrder(const pb::HistoryPosition& position) { return std::pair(position.generation(), position.change_count()); }

}  // namespace

void PositionReporter::AddPosition(const pb::HistoryPosition& position) {
  if (GetOrder(position) > GetOrder(position_)) position_ = position;
}

void PositionReporter::StartReports() {
  if (GetOrder(position_) == GetOrder(reported_position_)) return;
  reported_position_ = position_;
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(RunReports());
}

void PositionReporter::ReportSession(uint64_t session_id) {
  if (session_reports_.GetTaskCount() == 0) session_reports_.Spawn(SendSessionReport(session_id));
}

Task<> PositionReporter::SendSessionReport(uint64_t session_id) {
  // Most failovers are over by then, and need no report.
  co_await Sleep(kSessionReportInterval);
  StartReports();
  pb::SessionReport report;
  report.set_session_id(session_id);
  // If the shard still waits for it, the next failed poll repeats it.
  std::ignore =
      co_await router_.Call(shard_, methods::kReportSession, report, GetNow() + kRequestTimeout,
                            ShardRouter::kDefaultAttemptTimeout, [&] { *report.mutable_position() = position_; });
}

Task<> PositionReporter::RunReports() {
  for (pb::HistoryPosition request;;) {
    const Result<pb::ReportPositionResponse> response =
        co_await router_.Call(shard_, methods::kReportPosition, request, GetNow() + kRequestTimeout,
                              2 * kLongPollDuration, [&] { request = reported_position_; });
    if (response.ok() && response->is_settled() && GetOrder(request) == GetOrder(reported_position_)) co_return;
    if (!response.ok()) co_await Sleep(kForegroundRetryDelay);
  }
}

}  // namespace firn
