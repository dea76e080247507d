#include "control/change_log_reader.h"

#include "cluster/change_log_methods.h"
#include "common/change_cursor.h"
#include "control/task_slots.h"

namespace firn {
namespace {

// The names that this many records need are fetched together.
constexpr size_t kWindowSize = 8192;
// The mount's other requests run between this many records.
constexpr size_t kRecordsPerTurn = 128;

std::set<Fid> ListNeededFids(const std::deque<pb::ChangeRecord>& records, size_t record_count) {
  std::set<Fid> needed_fids;
  std::set<Fid> named_fids;
  for (size_t index = 0; index < record_count; ++index) {
    const pb::ChangeRecord& record = records[index];
    const bool has_names = record.has_added() || record.has_removed();
    for (const Fid fid : {record.added().parent(), record.removed().parent(), has_names ? 0 : record.fid()}) {
      if (fid != 0 && !named_fids.contains(fid)) needed_fids.insert(fid);
    }
    if (record.has_added()) named_fids.insert(record.fid());
  }
  return needed_fids;
}

}  // namespace

Task<Result<std::vector<pb::ReadChangesResponse>>> ReadChangeLogEnds(ShardRouter& router) {
  co_await router.GetMapClient().FetchLatestMap();
  pb::ReadChangesRequest request;
  request.set_after_sequence(UINT64_MAX);
  std::vector<Task<Result<pb::ReadChangesResponse>>> calls;
  for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard)
    calls.push_back(router.Call(shard, methods::kReadChanges, request, GetNow() + kJobOutageTimeout));
  std::vector<pb::ReadChangesResponse> ends;
  for (Result<pb::ReadChangesResponse>& end : co_await WhenAll(std::move(calls))) {
    FIRN_CO_RETURN_IF_ERROR(end);
    ends.push_back(*std::move(end));
  }
  co_return ends;
}

Task<Status> ChangeLogReader::Run() {
  const Result<std::vector<pb::ReadChangesResponse>> ends = co_await ReadChangeLogEnds(router_);
  FIRN_CO_RETURN_IF_ERROR(ends);
  std::optional<WallTime> gap_time;
  // Each first page sets a second, later end. So whatever precedes a required record on another shard is merged too.
  std::vector<Task<Status>> first_pages;
  for (const pb::ReadChangesResponse& end : *ends) {
    const ShardId shard = kFirstShard + sources_.size();
    Source& source = sources_.emplace_back(Source{shard, end.end_sequence()});
    if (GetSequence(cursor_, shard) < end.state().dropped_sequence())
      gap_time = std::max(gap_time.value_or(0), end.state().dropped_time());
    source.request.set_after_sequence(std::max(GetSequence(cursor_, shard), end.state().dropped_sequence()));
    first_pages.push_back(FetchPage(source));
  }
  for (const Status& status : co_await WhenAll(std::move(first_pages))) FIRN_CO_RETURN_IF_ERROR(status);
  if (gap_time) {
    // Nothing may fail between the first step of the cursor and the report of the gap.
    pb::ChangeCursor cursor_before_gap = cursor_;
    for (const Source& source : sources_)
      AdvanceCursor(cursor_, source.shard, (*ends)[source.shard - kFirstShard].state().dropped_sequence());
    if (const Status status = co_await SkipGap(*gap_time); !status.ok()) {
      cursor_ = std::move(cursor_before_gap);
      co_return status;
    }
  }

  const auto has_required_record = [](const Source& source) {
    return !source.records.empty() && source.records.front().sequence() <= source.required_sequence;
  };
  while (std::ranges::any_of(sources_, has_required_record)) {
    std::deque<pb::ChangeRecord> window;
    while (window.size() < kWindowSize && std::ranges::any_of(sources_, has_required_record)) {
      Result<pb::ChangeRecord> record = co_await TakeRecord(*FindNextSource());
      FIRN_CO_RETURN_IF_ERROR(record);
      window.push_back(*std::move(record));
    }
    FIRN_CO_RETURN_IF_ERROR(co_await ReportRecords(std::move(window)));
  }
  co_return Status();
}

Task<Status> ChangeLogReader::FetchPage(Source& source) {
  Result<pb::ReadChangesResponse> page =
      co_await router_.Call(source.shard, methods::kReadChanges, source.request, GetNow() + kJobOutageTimeout);
  FIRN_CO_RETURN_IF_ERROR(page);
  if (source.request.after_sequence() < page->state().dropped_sequence()) co_return pb::STALE;
  source.request.set_end_sequence(page->end_sequence());
  for (pb::ChangeRecord& record : *page->mutable_records()) source.records.push_back(std::move(record));
  source.request.set_after_sequence(page->records().empty() ? page->end_sequence() : source.records.back().sequence());
  co_return Status();
}

ChangeLogReader::Source* ChangeLogReader::FindNextSource() {
  Source* next = nullptr;
  for (Source& source : sources_) {
    if (!source.records.empty() && (next == nullptr || source.records.front().time() < next->records.front().time()))
      next = &source;
  }
  return next;
}

Task<Result<pb::ChangeRecord>> ChangeLogReader::TakeRecord(Source& source) {
  pb::ChangeRecord record = std::move(source.records.front());
  source.records.pop_front();
  if (source.records.empty() && source.request.after_sequence() < source.request.end_sequence())
    FIRN_CO_RETURN_IF_ERROR(co_await FetchPage(source));
  co_return record;
}

// The paths of the other shards' records from that time may depend on the dropped ones.
Task<Status> ChangeLogReader::SkipGap(WallTime end_time) {
  for (Source* source = FindNextSource(); source != nullptr && source->records.front().time() <= end_time;
       source = FindNextSource()) {
    const Result<pb::ChangeRecord> record = co_await TakeRecord(*source);
    FIRN_CO_RETURN_IF_ERROR(record);
    AdvanceCursor(cursor_, source->shard, record->sequence());
  }
  pb::JobEvent event;
  pb::ChangeLogEvent::Change& gap = *event.mutable_change_log()->mutable_change();
  gap.mutable_record()->set_time(end_time);
  *gap.mutable_cursor() = cursor_;
  output_.AddEvent(event);
  co_return Status();
}

Task<Status> ChangeLogReader::ReportRecords(std::deque<pb::ChangeRecord> records) {
  names_.LimitSize();
  for (bool has_fetched = false; !records.empty(); records.pop_front()) {
    if (records.size() % kRecordsPerTurn == 0) co_await Sleep(0s);
    co_await output_.WaitForSpace();
    while (!TryReportRecord(records.front())) {
      // After the first fetch, only a name is missing that a record of this window has removed.
      const size_t record_count = std::exchange(has_fetched, true) ? 1 : records.size();
      FIRN_CO_RETURN_IF_ERROR(co_await names_.Fetch(ListNeededFids(records, record_count), cursor_));
    }
  }
  co_return Status();
}

bool ChangeLogReader::TryReportRecord(const pb::ChangeRecord& record) {
  const pb::ParentAndName& name = record.has_added() ? record.added() : record.removed();
  Result<std::string> path = name.parent() != 0 ? names_.BuildPath(name) : names_.BuildPath(record.fid());
  Result<std::string> old_path =
      record.type() == pb::ChangeRecord::RENAME ? names_.BuildPath(record.removed()) : pb::NOT_FOUND;
  if (path.code() == pb::NO_DATA || old_path.code() == pb::NO_DATA) return false;
  names_.ApplyRecord(record);
  AdvanceCursor(cursor_, GetShard(record.fid()), record.sequence());

  pb::JobEvent event;
  pb::ChangeLogEvent::Change& change = *event.mutable_change_log()->mutable_change();
  *change.mutable_record() = record;
  change.mutable_record()->clear_added();
  change.mutable_record()->clear_removed();
  *change.mutable_cursor() = cursor_;
  if (path.ok()) change.set_path(*std::move(path));
  if (old_path.ok()) change.set_old_path(*std::move(old_path));
  output_.AddEvent(event);
  output_.AddDoneCount(1);
  return true;
}

}  // namespace firn
