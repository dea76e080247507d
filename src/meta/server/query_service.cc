#include "meta/server/query_service.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/file_totals.h"
#include "common/name_pattern.h"
#include "common/permissions.h"
#include "meta/batch_size.h"
#include "meta/coordinator/file_status.h"
#include "meta/state/file_filter.h"

namespace firn::meta {
namespace {

constexpr size_t kEntriesPerStep = 128;
constexpr uint32_t kEntriesPerResponse = 2048;
// What opening a directory costs, in entries.
constexpr uint32_t kTaskCost = 4;
// A response is also sent after this time, which matters on a cold store.
constexpr Duration kMaxRequestDuration = 100ms;

// Other requests wait for at most this long, and for one more step.
constexpr Duration kSliceDuration = 200us;
// For this long after a change of the shard, queries pause for as long as they run.
constexpr Duration kBusyDuration = 100ms;

// Inodes whose FIDs are this close are read with one scan, which also keeps them out of the store's cache.
constexpr Fid kMaxScannedGap = 16;

void AddToTotals(const pb::Inode& inode, pb::QueryResult& result) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.link_count() > 1) {
    pb::LinkedFiles::File& file = *result.mutable_linked_files()->add_files();
    file.set_fid(attributes.fid());
    file.set_bytes(attributes.size());
    file.set_resident_bytes(inode.resident_bytes());
  } else {
    AddFile(attributes.size(), inode.resident_bytes(), *result.mutable_totals());
  }
}

// It confirms a guess of the content, and gives away all of a short file.
std::optional<uint64_t> GetContentChecksum(const pb::Credentials& caller, const pb::Inode& inode) {
  if (!HasAccess(caller, inode.attributes(), kReadAccess)) return std::nullopt;
  const pb::ArchiveObject& object = inode.hsm().object();
  const bool is_current = inode.attributes().is_archived() && !inode.attributes().is_dirty();
  if (!is_current || object.has_sparse() || object.checksum() == kUnknownChecksum) return std::nullopt;
  return object.checksum();
}

}  // namespace

Task<Result<pb::RunQueryResponse>> QueryService::RunQuery(const CallContext& /*context*/,
                                                          pb::RunQueryRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("tasks", request.tasks_size()));
  if (request.query().filter().has_name_pattern())
    FIRN_CO_RETURN_IF_ERROR(CheckNamePattern(request.query().filter().name_pattern()));
  while (!core_.CanServeReads()) FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
  EarlierIntents intents;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    for (const Fid fid : IntentTable::GetLockedFids(intent.steps())) intents.emplace(fid, index);
  }

  pb::RunQueryResponse response;
  const TimePoint deadline = GetNow() + kMaxRequestDuration;
  uint32_t cost = 0;
  for (pb::QueryTask& task : *request.mutable_tasks()) {
    FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("entries", task.entries_size()));
    pb::QueryResult& result = *response.add_results();
    cost += kTaskCost + task.entries_size();
    const auto is_full = [&] { return cost + result.entry_count() >= kEntriesPerResponse || GetNow() >= deadline; };
    do {
      FIRN_CO_RETURN_IF_ERROR(co_await RunStep(request, intents, task, result));
    } while ((!task.after_name().empty() && !is_full()) || !task.entries().empty());
    result.set_last_name(task.after_name());
    if (is_full() || !task.after_name().empty()) break;
    cost += result.entry_count();
  }
  co_return response;
}

Task<Status> QueryService::RunStep(const pb::RunQueryRequest& request, const EarlierIntents& intents,
                                   pb::QueryTask& task, pb::QueryResult& result) {
  if (task.directory() != 0 && intents.contains(task.directory()))
    FIRN_CO_RETURN_IF_ERROR(co_await WaitForIntents(intents, task.directory()));
  while (GetNow() < pause_end_) co_await SleepUntil(pause_end_);
  TimePoint start_time = GetNow();

  Entries entries;
  if (task.directory() == 0) {
    for (; !task.entries().empty() && entries.size() < kEntriesPerStep; task.mutable_entries()->RemoveLast())
      entries.push_back(std::move(*task.mutable_entries()->rbegin()));
  } else if (const Status status = CheckDirectory(request.caller(), task, result); status.ok()) {
    entries = ListEntries(task, result);
  } else {
    result.set_error(status.code());
    task.Clear();
  }

  const pb::TreeQuery& query = request.query();
  const bool needs_inodes = query.output() != pb::TreeQuery::NAMES || HasInodeConditions(query.filter());
  Entries local_entries;
  for (pb::QueryEntry& entry : entries) {
    // A long pattern can take several slices for one name.
    if (query.filter().has_name_pattern() && GetNow() - start_time >= kSliceDuration) {
      ChargeTime(start_time);
      while (GetNow() < pause_end_) co_await SleepUntil(pause_end_);
      start_time = GetNow();
    }
    if (!MatchesEntry(query.filter(), entry.name(), entry.type())) continue;
    if (!query.filter().fids().empty()) {
      if (std::ranges::binary_search(query.filter().fids(), entry.fid()))
        *result.mutable_matches()->add_entries() = std::move(entry);
    } else if (!needs_inodes) {
      result.mutable_matches()->add_entries()->set_name(std::move(*entry.mutable_name()));
    } else if (GetShard(entry.fid()) != core_.GetShardId()) {
      *result.add_remote_entries() = std::move(entry);
    } else {
      if (intents.contains(entry.fid())) {
        FIRN_CO_RETURN_IF_ERROR(co_await WaitForIntents(intents, entry.fid()));
        start_time = GetNow();
      }
      local_entries.push_back(std::move(entry));
    }
  }
  EvaluateInodes(request, std::move(local_entries), result);
  ChargeTime(start_time);
  co_return Status();
}

Task<Status> QueryService::WaitForIntents(const EarlierIntents& intents, Fid fid) {
  const TimePoint deadline = GetNow() + kRequestTimeout;
  for (auto [intent, end] = intents.equal_range(fid); intent != end; ++intent)
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(intent->second, deadline, /*has_waited=*/false));
  co_return Status();
}

Status QueryService::CheckDirectory(const pb::Credentials& caller, const pb::QueryTask& task,
                                    pb::QueryResult& result) const {
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(task.directory());
  if (!inode || !S_ISDIR(inode->attributes().mode())) return pb::NOT_FOUND;
  const pb::Attributes& directory = inode->attributes();
  const bool is_first_step = task.after_name().empty();
  if (is_first_step && task.expected_parent() != 0 && task.expected_parent() != directory.parent())
    return pb::NOT_FOUND;
  if (!HasAccess(caller, directory, kReadAccess | kExecuteAccess)) return pb::ACCESS_DENIED;
  if (is_first_step && directory.has_partitions() && !directory.is_partition())
    *result.mutable_partitions() = directory.partitions();
  return {};
}

QueryService::Entries QueryService::ListEntries(pb::QueryTask& task, pb::QueryResult& result) const {
  Entries entries;
  entries.reserve(kEntriesPerStep);
  const auto is_mount_point = [&task](const pb::QueryEntry& entry) {
    return std::binary_search(task.mount_points().begin(), task.mount_points().end(), entry.name());
  };
  core_.GetState().ScanEntries(task.directory(), task.after_name(), [&](pb::DirectoryEntry& stored) {
    pb::QueryEntry& entry = entries.emplace_back();
    entry.set_allocated_name(stored.release_name());
    entry.set_fid(stored.fid());
    entry.set_type(stored.type());
    if (S_ISDIR(entry.type()) || is_mount_point(entry)) *result.add_subdirectories() = entry;
    return entries.size() < kEntriesPerStep;
  });
  task.set_after_name(entries.size() == kEntriesPerStep ? entries.back().name() : std::string());
  result.set_entry_count(result.entry_count() + entries.size());
  std::erase_if(entries, is_mount_point);
  return entries;
}

void QueryService::EvaluateInodes(const pb::RunQueryRequest& request, Entries entries, pb::QueryResult& result) {
  const ShardState& state = core_.GetState();
  std::ranges::sort(entries, {}, &pb::QueryEntry::fid);
  const auto is_gap = [](const pb::QueryEntry& left, const pb::QueryEntry& right) {
    return left.fid() == right.fid() || right.fid() - left.fid() > kMaxScannedGap;
  };
  for (auto entry = entries.begin(); entry != entries.end();) {
    const auto last = std::min(std::adjacent_find(entry, entries.end(), is_gap), entries.end() - 1);
    const auto evaluate = [&](std::string_view key, std::string_view value) {
      const Fid fid = GetKeyInteger(key, 0);
      while (entry->fid() < fid) ++entry;
      if (entry->fid() == fid) EvaluateInode(request, std::move(*entry++), state.DecodeStoredInode(fid, value), result);
      return entry <= last;
    };
    const std::string first_key = MakeKey(Table::kInode, entry->fid());
    if (entry != last) {
      state.Scan(first_key, MakeKey(Table::kInode, last->fid() + 1), evaluate);
    } else if (const std::optional<std::string> value = state.Get(first_key)) {
      evaluate(first_key, *value);
    }
    entry = last + 1;
  }
}

void QueryService::EvaluateInode(const pb::RunQueryRequest& request, pb::QueryEntry entry, pb::Inode inode,
                                 pb::QueryResult& result) {
  const pb::TreeQuery& query = request.query();
  if (inode.attributes().link_count() == 0) return;
  if (entry.has_attributes()) {
    inode.set_allocated_attributes(entry.release_attributes());
  } else if (IsUnsettled(inode.attributes())) {
    *result.add_unsettled_entries() = std::move(entry);
    return;
  }
  reads_.ApplyPendingAccess(*inode.mutable_attributes());
  if (!MatchesInode(query.filter(), inode, query.filter().has_unused_since() ? GetWallTime() : 0)) return;
  if (query.output() == pb::TreeQuery::TOTALS) return AddToTotals(inode, result);

  pb::QueryEntry& match = *result.mutable_matches()->add_entries();
  match.set_allocated_name(entry.release_name());
  if (query.output() != pb::TreeQuery::DETAILS) return;
  *match.mutable_hsm_status() = hsm::DescribeInode(core_.GetState(), coordinator_.GetActionIndex(), inode);
  match.mutable_hsm_status()->clear_name_hint();  // It can be a link in a directory that the caller may not list.
  if (const std::optional<uint64_t> checksum = GetContentChecksum(request.caller(), inode))
    match.set_checksum(*checksum);
  match.set_allocated_attributes(inode.release_attributes());
  match.mutable_attributes()->clear_access_acl();
  match.mutable_attributes()->clear_default_acl();
}

bool QueryService::IsUnsettled(const pb::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) return attributes.has_partitions();
  const SessionTable& sessions = core_.GetSessions();
  return sessions.IsBufferedByOther(/*session_id=*/0, attributes.fid()) ||
         sessions.MayHaveDetachedWriter(attributes.fid());
}

void QueryService::ChargeTime(TimePoint start_time) {
  const TimePoint now = GetNow();
  slice_time_ += now - start_time;
  if (slice_time_ < kSliceDuration) return;
  if (std::exchange(last_applied_index_, core_.GetAppliedIndex()) != core_.GetAppliedIndex())
    busy_end_ = now + kBusyDuration;
  // The shorter pause only lets the loop read its sockets.
  pause_end_ = now + (now < busy_end_ ? slice_time_ : kSliceDuration / 20);
  slice_time_ = 0s;
}

}  // namespace firn::meta
