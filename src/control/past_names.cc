#include "control/past_names.h"

#include "cluster/change_log_methods.h"
#include "cluster/query_methods.h"
#include "common/change_cursor.h"
#include "common/partitions.h"
#include "control/task_slots.h"

namespace firn {
namespace {

constexpr size_t kMaxCachedNameCount = 200'000;
constexpr size_t kMaxConcurrentCalls = 16;
constexpr int kFidsPerRequest = 64;

}  // namespace

Result<std::string> PastNames::BuildPath(const pb::ParentAndName& name) const {
  std::vector<const std::string*> components;
  for (const pb::ParentAndName* current = &name;;) {
    // Clocks that disagree can order two moves so that they form a loop.
    if (current->parent() == 0 || components.size() > names_.size()) return pb::NOT_FOUND;
    components.push_back(&current->name());
    if (current->parent() == kRootFid) break;
    const auto parent = names_.find(current->parent());
    if (parent == names_.end()) return pb::NO_DATA;
    current = &parent->second;
  }
  std::string path;
  for (auto component = components.rbegin(); component != components.rend(); ++component)
    path.append(path.empty() ? "" : "/").append(**component);
  return path;
}

Result<std::string> PastNames::BuildPath(Fid fid) const {
  if (fid == kRootFid) return std::string();
  const auto name = names_.find(fid);
  return name == names_.end() ? Result<std::string>(pb::NO_DATA) : BuildPath(name->second);
}

// A name stays until it is removed. Otherwise each temporary link would cost a search of all later records.
void PastNames::ApplyRecord(const pb::ChangeRecord& record) {
  const auto name = names_.find(record.fid());
  const bool is_known = name != names_.end() && name->second.parent() != 0;
  if (is_known && record.type() != pb::ChangeRecord::RENAME && !IsSameName(name->second, record.removed())) return;
  if (record.has_added()) {
    names_[record.fid()] = record.added();
  } else if (record.has_removed()) {
    names_.erase(record.fid());
  }
}

void PastNames::LimitSize() {
  if (names_.size() > kMaxCachedNameCount) names_.clear();
}

void PastNames::Answer::AddPage(pb::FindPastNamesResponse::Inode page) {
  has_more_records = false;
  parents.clear();
  for (const pb::ChangeRecord& record : page.records()) {
    if (record.has_removed() && later_names.erase({record.removed().parent(), record.removed().name()}) == 0) {
      name = record.removed();
      return;
    }
    if (record.has_added()) later_names.emplace(record.added().parent(), record.added().name());
    last_sequence = record.sequence();
  }
  has_more_records = page.has_more_records();
  name = std::move(*page.mutable_name());
  parents.assign(page.parents().begin(), page.parents().end());
}

Fid PastNames::FindUnknownAncestor(Fid fid) const {
  for (size_t depth = 0; fid != 0 && fid != kRootFid && depth <= names_.size(); ++depth) {
    const auto name = names_.find(fid);
    if (name == names_.end()) return fid;
    fid = name->second.parent();
  }
  return 0;
}

Task<Status> PastNames::Fetch(std::set<Fid> fids, const pb::ChangeCursor& cursor) {
  while (true) {
    std::set<Fid> unknown_fids;
    for (const Fid fid : fids) unknown_fids.insert(FindUnknownAncestor(fid));
    unknown_fids.erase(0);
    if (unknown_fids.empty()) co_return Status();
    FIRN_CO_RETURN_IF_ERROR(co_await FetchLevel(unknown_fids, cursor));
    fids = std::move(unknown_fids);
  }
}

// A name that a search finds counts only if the log, asked again afterwards, still shows no change of it.
Task<Status> PastNames::FetchLevel(std::set<Fid> fids, const pb::ChangeCursor& cursor) {
  Answers answers;
  FIRN_CO_RETURN_IF_ERROR(co_await AskLogs(fids, cursor, answers));
  std::map<Fid, std::vector<Fid>> children_by_directory;
  fids.clear();
  for (const auto& [fid, answer] : answers) {
    for (const Fid parent : answer.parents) children_by_directory[parent].push_back(fid);
    if (!answer.parents.empty()) fids.insert(fid);
  }
  std::multimap<Fid, pb::ParentAndName> present_names;
  Status status;
  TaskScope searches;
  for (auto& [directory, children] : children_by_directory) {
    co_await searches.WaitUntilAtMost(kMaxConcurrentCalls - 1);
    if (status.ok()) searches.Spawn(SearchDirectory(directory, std::move(children), present_names, status));
  }
  co_await searches.WaitUntilAtMost(0);
  FIRN_CO_RETURN_IF_ERROR(status);
  FIRN_CO_RETURN_IF_ERROR(co_await AskLogs(fids, cursor, answers));

  for (const auto& [fid, answer] : answers) {
    pb::ParentAndName& name = names_[fid] = answer.name;
    for (auto [present, end] = present_names.equal_range(fid); present != end && name.parent() == 0; ++present) {
      if (!answer.later_names.contains({present->second.parent(), present->second.name()})) name = present->second;
    }
  }
  co_return Status();
}

Task<Status> PastNames::AskLogs(std::set<Fid> fids, const pb::ChangeCursor& cursor, Answers& answers) {
  Status status;
  TaskScope calls;
  while (!fids.empty() && status.ok()) {
    for (auto fid = fids.begin(); fid != fids.end() && status.ok();) {
      const ShardId shard = GetShard(*fid);
      pb::FindPastNamesRequest request;
      request.set_sequence(GetSequence(cursor, shard));
      for (; fid != fids.end() && GetShard(*fid) == shard && request.fids_size() < kFidsPerRequest; ++fid) {
        request.add_fids(*fid);
        request.add_after_sequences(std::max(request.sequence(), answers[*fid].last_sequence));
      }
      co_await calls.WaitUntilAtMost(kMaxConcurrentCalls - 1);
      calls.Spawn(AskLog(shard, std::move(request), answers, status));
    }
    co_await calls.WaitUntilAtMost(0);
    std::erase_if(fids, [&answers](Fid fid) { return !answers[fid].has_more_records; });
  }
  co_return status;
}

Task<> PastNames::AskLog(ShardId shard, pb::FindPastNamesRequest request, Answers& answers, Status& status) {
  Result<pb::FindPastNamesResponse> response =
      co_await router_.Call(shard, methods::kFindPastNames, request, GetNow() + kJobOutageTimeout);
  if (!response.ok()) {
    status = response.status();
  } else if (response->has_gap()) {
    status = Status(pb::STALE);
  } else {
    for (int index = 0; index < request.fids_size(); ++index)
      answers[request.fids(index)].AddPage(std::move(*response->mutable_inodes(index)));
  }
}

Task<> PastNames::SearchDirectory(Fid directory, std::vector<Fid> fids, std::multimap<Fid, pb::ParentAndName>& names,
                                  Status& status) {
  pb::RunQueryRequest request;
  request.mutable_query()->mutable_filter()->mutable_fids()->Add(fids.begin(), fids.end());
  pb::QueryTask& task = *request.add_tasks();
  std::vector<Fid> partitions = {directory};
  while (!partitions.empty()) {
    task.set_directory(partitions.front());
    const Result<pb::RunQueryResponse> response =
        co_await router_.Call(GetShard(task.directory()), methods::kRunQuery, request, GetNow() + kJobOutageTimeout);
    if (!response.ok()) {
      status = response.status();
      co_return;
    }
    const pb::QueryResult& result = response->results(0);
    for (const pb::QueryEntry& match : result.matches().entries()) {
      pb::ParentAndName& name = names.emplace(match.fid(), pb::ParentAndName())->second;
      name.set_parent(directory);
      name.set_name(match.name());
    }
    std::ranges::copy(ListHiddenPartitions(directory, result.partitions()), std::back_inserter(partitions));
    task.set_after_name(result.last_name());
    if (task.after_name().empty()) partitions.erase(partitions.begin());
  }
}

}  // namespace firn
