// Changes the names of the files that the shards have findings about. A name and its inode may be on different shards.
// No transaction is needed, because no shard serves before all have finished.
#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "backup/reconcile.h"
#include "meta/recovery/findings.h"
#include "meta/recovery/methods.h"
#include "meta/recovery/path_restrictions.h"

namespace firn::backup {
namespace {

using Finding = pb::RecoveryFinding;
using Reconcile = pb::RecoveryCommand::Reconcile;
using Findings = pb::ListFindingsResponse;

// Each such batch of files costs one scan of all names.
constexpr size_t kMaxSearchedFidCount = 250'000;

Task<Status> VisitFindings(Context& context, ShardId shard, Function<Task<Status>(Findings)> visit) {
  pb::ListFindingsRequest request;
  for (request.set_below_fid(MakeFid(shard + 1, 0));;) {
    const Result<pb::ListFindingsResponse> page = co_await context.CallShard(shard, methods::kListFindings, request);
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->findings().empty()) co_return Status();
    request.set_below_fid(page->findings().rbegin()->fid());
    FIRN_CO_RETURN_IF_ERROR(co_await visit(*page));
  }
}

Task<Status> ReportBatch(Report& report, Findings page) {
  for (const Finding& finding : page.findings()) report.AddFile(finding);
  co_return Status();
}

class FindingResolver {
 public:
  explicit FindingResolver(RecoveryRun& run) : run_(run) {}

  // Names are removed first, so that an adopted file can take the name of the file that it has replaced.
  Task<Status> Run(bool reports_deleted_files) {
    context_.BeginStep("finding the names of changed files", 0);
    for (const ShardId shard : run_.ListUnfinishedShards()) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await VisitFindings(context_, shard, std::bind_front(&FindingResolver::QueueSearch, this)));
    }
    if (!searched_files_.empty() || ((has_findings_ || reports_deleted_files) && !has_directories_))
      FIRN_CO_RETURN_IF_ERROR(co_await SearchNames());
    context_.BeginStep("naming the adopted files", 0);
    for (const auto& [shard, state] : run_.GetStates()) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await VisitFindings(context_, shard, std::bind_front(&FindingResolver::CountCandidates, this)));
    }
    for (const ShardId shard : run_.ListUnfinishedShards()) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await VisitFindings(context_, shard, std::bind_front(&FindingResolver::ResolveBatch, this, shard)));
      if (reports_deleted_files) FIRN_CO_RETURN_IF_ERROR(co_await ReportDeletedFiles(shard));
    }
    co_return Status();
  }

 private:
  struct SearchedFile {
    uint32_t uid;
    uint32_t gid;
    bool loses_names;
  };

  bool LosesNames(const Finding& finding) const {
    return !run_.GetStates().at(GetShard(finding.fid())).is_rollback() &&
           (finding.kind() == Finding::LOST || finding.kind() == Finding::OLDER_VERSION || meta::IsPartlyLost(finding));
  }

  Task<Status> QueueSearch(Findings page) {
    has_findings_ = true;
    for (const Finding& finding : page.findings()) {
      if (finding.kind() != Finding::ADOPTED)
        searched_files_[finding.fid()] = {
            .uid = finding.uid(), .gid = finding.gid(), .loses_names = LosesNames(finding)};
    }
    co_return searched_files_.size() < kMaxSearchedFidCount ? Status() : co_await SearchNames();
  }

  Task<Status> SearchNames() {
    FIRN_CO_RETURN_IF_ERROR(co_await context_.RunForEachShard([this](ShardId shard) { return SearchShard(shard); }));
    has_directories_ = true;
    for (const auto& [fid, file] : searched_files_) {
      const auto directory = directories_.find(fid);
      if (directory == directories_.end()) continue;
      pb::RecoveryName& name = *kept_names_.emplace_back(GetShard(fid), Reconcile()).second.add_recorded_names();
      name.set_fid(fid);
      name.set_parent(directory->second.first);
      name.set_name(directory->second.second);
    }
    for (auto& [shard, record] : kept_names_) {
      FIRN_CO_RETURN_IF_ERROR(co_await AddRestrictions(*record.mutable_recorded_names()));
      FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(shard, std::move(record)));
    }
    kept_names_.clear();
    searched_files_.clear();
    co_return Status();
  }

  Task<Status> SearchShard(ShardId shard) {
    pb::FindNamesRequest request;
    request.set_includes_directories(!has_directories_);
    for (const auto& [fid, file] : searched_files_) request.add_fids(fid);
    do {
      const Result<pb::FindNamesResponse> page =
          co_await context_.CallShard(shard, methods::kFindRecoveredNames, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      for (const pb::RecoveryName& name : page->directory_names())
        directories_[name.fid()] = {name.parent(), name.name()};
      std::set<Fid> parents;
      for (const pb::RecoveryName& name : page->file_names()) {
        if (searched_files_.at(name.fid()).loses_names) parents.insert(name.parent());
      }
      meta::PathRestrictionReader paths = run_.MakePathReader();
      FIRN_CO_RETURN_IF_ERROR(co_await paths.ReadPaths(std::move(parents)));
      std::map<ShardId, Reconcile> records;
      std::map<ShardId, Reconcile> kept_names;
      Reconcile removal;
      for (const pb::RecoveryName& name : page->file_names()) {
        const SearchedFile& file = searched_files_.at(name.fid());
        pb::RecoveryName& recorded_name =
            *(file.loses_names ? records : kept_names)[GetShard(name.fid())].add_recorded_names() = name;
        if (!file.loses_names) continue;
        *recorded_name.mutable_required_restrictions() =
            paths.FindRequiredRestrictions(name.parent(), name.name(), file.uid, file.gid);
        *removal.add_removed_names() = name;
      }
      std::ranges::move(kept_names, std::back_inserter(kept_names_));
      // A repeat of the restore could not report a name that is removed and not recorded.
      for (auto& [file_shard, record] : records)
        FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(file_shard, std::move(record)));
      if (!removal.removed_names().empty()) FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(shard, std::move(removal)));
      context_.AddProgress(page->scanned_count());
      request.set_cursor(page->cursor());
    } while (!request.cursor().empty());
    co_return Status();
  }

  Task<Status> CountCandidates(Findings page) {
    for (const Finding& finding : page.findings()) {
      if (finding.kind() == Finding::ADOPTED &&
          (finding.parent() == kRootFid || directories_.contains(finding.parent())))
        ++candidate_counts_[{finding.parent(), finding.name()}];
    }
    co_return Status();
  }

  // The number of adopted files with the name of `finding`, or 0 if that file cannot get it. No storage node records
  // renames and unlinks, so nothing tells which of several has had the name last.
  uint64_t GetCandidateCount(const Finding& finding) const {
    const auto count = candidate_counts_.find(std::pair(finding.parent(), finding.name()));
    return finding.kind() == Finding::ADOPTED && count != candidate_counts_.end() ? count->second : 0;
  }

  Task<Status> ResolveBatch(ShardId shard, Findings page) {
    std::vector<pb::RecoveryName> additions;
    Reconcile lost_found;
    Reconcile own;
    for (const Finding& finding : page.findings()) {
      if (LosesNames(finding)) own.add_unlinked_fids(finding.fid());
      if (finding.kind() != Finding::ADOPTED && finding.kind() != Finding::OLDER_VERSION &&
          !meta::IsPartlyLost(finding))
        continue;
      pb::RecoveryName& name =
          GetCandidateCount(finding) == 1 ? additions.emplace_back() : *lost_found.add_lost_found_names();
      name.set_parent(finding.parent());
      name.set_name(finding.name());
      name.set_fid(finding.fid());
      const bool excludes_owner =
          meta::GetAllowedUsers(finding.required_restrictions(), {}) == meta::AllowedUsers::kSuperuser;
      name.set_uid(excludes_owner ? 0 : finding.uid());
    }
    const Result<std::vector<pb::RecoveryName>> added_names = co_await AddNames(run_, additions);
    FIRN_CO_RETURN_IF_ERROR(added_names);
    for (size_t index = 0; index < additions.size(); ++index) {
      if ((*added_names)[index].parent() != 0) {
        *own.add_linked_names() = (*added_names)[index];
      } else {
        *lost_found.add_lost_found_names() = additions[index];
      }
    }
    FIRN_CO_RETURN_IF_ERROR(co_await AddRestrictions(*own.mutable_linked_names()));
    std::map<Fid, std::string> lost_found_paths;
    if (!lost_found.lost_found_names().empty()) {
      const Result<pb::RecoveryResult> result = co_await run_.Reconcile(kFirstShard, std::move(lost_found));
      FIRN_CO_RETURN_IF_ERROR(result);
      own.mutable_linked_names()->MergeFrom(result->names());
      for (int index = 0; index < result->names_size(); ++index)
        lost_found_paths[result->names(index).fid()] = result->lost_found_paths(index);
    }
    for (const Finding& finding : page.findings()) {
      Finding& resolved = *own.add_resolved_findings() = finding;
      resolved.set_path(GetPath(finding.parent(), finding.name()));
      if (finding.archived_parent() != 0)
        resolved.set_archived_path(GetPath(finding.archived_parent(), finding.archived_name()));
      resolved.set_lost_found_path(lost_found_paths[finding.fid()]);
      resolved.set_has_name_conflict(GetCandidateCount(finding) > 1 && !finding.name().empty());
    }
    FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(shard, std::move(own)));
    context_.AddProgress(page.findings_size());
    co_return Status();
  }

  Task<Status> ReportDeletedFiles(ShardId shard) {
    pb::VerifyFilesRequest request;
    request.set_deletions_after_key("");
    do {
      Result<pb::VerifyFilesResponse> page = co_await context_.CallShard(shard, methods::kVerifyFiles, request);
      FIRN_CO_RETURN_IF_ERROR(page);
      for (Finding& finding : *page->mutable_deleted_files()) {
        finding.set_path(GetPath(finding.parent(), finding.name()));
        run_.GetReport().AddFile(finding);
      }
      request.set_deletions_after_key(page->last_deletion_key());
    } while (!request.deletions_after_key().empty());
    co_return Status();
  }

  Task<Status> AddRestrictions(google::protobuf::RepeatedPtrField<pb::RecoveryName>& names) {
    std::set<Fid> parents;
    for (const pb::RecoveryName& name : names) parents.insert(name.parent());
    meta::PathRestrictionReader paths = run_.MakePathReader();
    FIRN_CO_RETURN_IF_ERROR(co_await paths.ReadPaths(std::move(parents)));
    for (const Fid fid : paths.ListHiddenDirectories()) {
      if (directories_.contains(fid)) paths.AddDirectoryName(fid, directories_.at(fid).second);
    }
    for (pb::RecoveryName& name : names)
      *name.mutable_path_restrictions() = paths.FindPresentRestrictions(name.parent(), name.name());
    co_return Status();
  }

  std::string GetPath(Fid parent, const std::string& name) const {
    std::string path = "/" + name;
    size_t depth = 0;
    for (Fid fid = parent; fid != kRootFid;) {
      const auto directory = directories_.find(fid);
      if (directory == directories_.end() || ++depth > directories_.size()) return {};
      path.insert(0, "/" + directory->second.second);
      fid = directory->second.first;
    }
    return path;
  }

  RecoveryRun& run_;
  Context& context_ = run_.GetContext();
  bool has_findings_ = false;
  bool has_directories_ = false;
  std::map<Fid, SearchedFile> searched_files_;
  absl::flat_hash_map<std::pair<Fid, std::string>, uint64_t> candidate_counts_;  // By directory and name.
  // They are recorded after the search, because their restrictions need the names of their ancestors.
  std::vector<std::pair<ShardId, Reconcile>> kept_names_;
  absl::flat_hash_map<Fid, std::pair<Fid, std::string>> directories_;  // The parent and the name of each.
};

}  // namespace

Task<Status> ResolveFindings(RecoveryRun& run, bool reports_deleted_files) {
  FindingResolver resolver(run);
  co_return co_await resolver.Run(reports_deleted_files);
}

Task<Status> ReportFindings(RecoveryRun& run) {
  for (const auto& [shard, state] : run.GetStates()) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await VisitFindings(run.GetContext(), shard, std::bind_front(ReportBatch, std::ref(run.GetReport()))));
  }
  co_return Status();
}

}  // namespace firn::backup
