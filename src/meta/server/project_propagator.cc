#include "meta/server/project_propagator.h"

#include <set>

#include <absl/cleanup/cleanup.h>

#include "cluster/meta_methods.h"
#include "cluster/quota_methods.h"
#include "common/partitions.h"
#include "common/retry_delays.h"
#include "meta/quota/commands.h"
#include "meta/state/lease_keys.h"
#include "meta/state/parents.h"

namespace firn::meta {
namespace {

constexpr size_t kMaxWorkerCount = 4;
// Keeps one entry's apply time near a millisecond.
constexpr int kNamesPerEntry = 128;
constexpr Duration kPageInterval = 1ms;
// Bounds the leader's share of time for reviews that each moved directory queues again.
constexpr Duration kReviewPausePerName = 100us;
constexpr size_t kMaxParallelReadCount = 64;

bool HasDeferredReview(const pb::Inode& file) { return file.may_span_projects() && file.overflow_name_count() != 0; }

}  // namespace

ProjectPropagator::ProjectPropagator(LeaderCore& core) : core_(core) {
  core_.GetState().ScanPrefix(MakeKey(Table::kPropagation), [this](std::string_view key, std::string_view /*value*/) {
    queued_directories_.insert(GetKeyInteger(key, 0));
    return true;
  });
  tasks_.Spawn(Run());
}

void ProjectPropagator::HandleEffects(const Effects& effects) {
  if (effects.new_propagations.empty()) return;
  queued_directories_.insert(effects.new_propagations.begin(), effects.new_propagations.end());
  directory_queued_.NotifyAll();
}

Task<> ProjectPropagator::Run() {
  while (true) {
    if (queued_directories_.empty()) co_await directory_queued_.Wait();
    co_await workers_.WaitUntilAtMost(kMaxWorkerCount - 1);
    const Fid directory = queued_directories_.extract(queued_directories_.begin()).value();
    if (running_directories_.insert(directory).second) workers_.Spawn(PropagateDirectory(directory));
  }
}

Task<> ProjectPropagator::PropagateDirectory(Fid directory) {
  co_await Sleep(kPageInterval);
  while (const auto record = core_.GetState().GetRecord<pb::Propagation>(MakeKey(Table::kPropagation, directory))) {
    const Status status = co_await PropagatePage(directory, *record);
    const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(directory);
    const Duration pause = kPageInterval + kReviewPausePerName * (inode ? inode->overflow_name_count() : 0);
    co_await Sleep(status.ok() ? pause : kForegroundRetryDelay);
  }
  running_directories_.erase(directory);
}

Task<Status> ProjectPropagator::PropagatePage(Fid directory, pb::Propagation propagation) {
  if (propagation.needs_parent_project()) {
    pb::InheritProjectRequest request;
    request.set_fid(directory);
    // Not an RPC, whose attempts could time out before a review has read all directories of a file.
    FIRN_CO_RETURN_IF_ERROR(co_await UpdateProject(request));
  }
  pb::Command command;
  pb::QuotaCommand::Propagate& page = *command.mutable_quota()->mutable_propagate();
  page.set_directory(directory);
  page.set_id(propagation.id());
  int name_count = 0;
  std::vector<Task<Result<pb::Empty>>> requests;
  core_.GetState().ScanEntries(directory, propagation.after_name(), [&](pb::DirectoryEntry& entry) {
    page.set_last_name(entry.name());
    if (GetShard(entry.fid()) != core_.GetShardId()) requests.push_back(RequestInheritance(directory, entry));
    return ++name_count < kNamesPerEntry;
  });
  const std::shared_ptr<const pb::Inode> inode = core_.GetState().GetSharedInode(directory);
  if (inode && !inode->attributes().is_partition() && propagation.after_name().empty()) {
    for (const Fid partition : ListHiddenPartitions(directory, inode->attributes().partitions())) {
      pb::DirectoryEntry entry;
      entry.set_fid(partition);
      requests.push_back(RequestInheritance(directory, std::move(entry)));
    }
  }
  page.set_is_last_page(name_count < kNamesPerEntry);
  for (const Result<pb::Empty>& response : co_await WhenAll(std::move(requests))) FIRN_CO_RETURN_IF_ERROR(response);
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForSnapshots(GetNow() + kRequestTimeout));
  co_return (co_await core_.Execute(std::move(command))).status();
}

Task<Status> ProjectPropagator::WaitForSnapshots(TimePoint deadline) {
  while (core_.GetSnapshots().IsSnapshotPending()) {
    if (GetNow() >= deadline) co_return pb::UNAVAILABLE;
    co_await Sleep(kForegroundRetryDelay);
  }
  co_return Status();
}

Task<Result<pb::Empty>> ProjectPropagator::RequestInheritance(Fid parent, pb::DirectoryEntry entry) {
  pb::InheritProjectRequest request;
  request.set_fid(entry.fid());
  request.set_parent(parent);
  request.set_name(entry.name());
  co_return co_await core_.GetRouter().Call(GetShard(entry.fid()), methods::kInheritProject, request,
                                            GetNow() + kRequestTimeout);
}

Task<Result<pb::Empty>> ProjectPropagator::InheritProject(const CallContext& /*context*/,
                                                          const pb::InheritProjectRequest& request) {
  return UpdateProject(request);
}

Task<Result<pb::Empty>> ProjectPropagator::UpdateProject(const pb::InheritProjectRequest& request) {
  const Fid fid = request.fid();
  const TimePoint deadline = GetNow() + kRequestTimeout;
  // One at a time, so that an older read of the parent's project cannot overwrite a newer one. The names of a
  // file with a deferred review do not wait for that long review, because each of them queues another.
  const std::shared_ptr<const pb::Inode> file = core_.GetState().GetSharedInode(fid);
  const bool is_serialized = request.parent() == 0 || !file || !HasDeferredReview(*file);
  while (is_serialized && inheriting_inodes_.contains(fid)) {
    if (!co_await inheriting_inodes_[fid].Wait(deadline)) co_return pb::UNAVAILABLE;
  }
  if (is_serialized) inheriting_inodes_.try_emplace(fid);
  const absl::Cleanup end_request = [&] {
    if (is_serialized) inheriting_inodes_.erase(fid);
  };

  while (GetNow() < deadline) {
    FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
    // The name can exist before the intent that creates or moves the inode has been committed.
    if (const uint64_t intent = core_.GetIntents().FindOverlap(MakeInodeLease(fid, kAllInodeBits)); intent != 0) {
      FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(intent, deadline, /*has_waited=*/true));
      continue;
    }
    const std::optional<pb::Inode> inode = core_.GetState().GetInode(fid);
    if (!inode || IsProjectDirectory(inode->attributes())) co_return pb::Empty();
    const Result<Fid> project = co_await FetchProject(request, *inode);
    FIRN_CO_RETURN_IF_ERROR(project);
    const bool is_unchanged = *project == inode->attributes().project();
    // Without a change, the command only queues a review. One review then serves many names.
    const bool needs_review = request.parent() != 0 && (HasDeferredReview(*inode) || IsHiddenPartition(fid));
    if (is_unchanged && !needs_review) co_return pb::Empty();
    pb::Command command;
    *command.mutable_quota()->mutable_inherit() = quota::MakeInheritCondition(inode->attributes());
    command.mutable_quota()->mutable_inherit()->set_project(*project);
    FIRN_CO_RETURN_IF_ERROR(co_await WaitForSnapshots(deadline));
    FIRN_CO_RETURN_IF_ERROR(co_await core_.Execute(std::move(command)));
    if (is_unchanged) co_return pb::Empty();
  }
  co_return pb::UNAVAILABLE;
}

Task<Result<Fid>> ProjectPropagator::FetchDirectoryProject(Fid directory) {
  pb::GetInodeRequest read;
  read.set_fid(directory);
  read.set_needs_only_permissions(true);
  const auto inode =
      co_await core_.GetRouter().Call(GetShard(directory), methods::kGetInode, read, GetNow() + kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(inode);
  co_return inode->attributes().project();
}

// A limit would be void if a link outside of its project could take a file out of it.
Task<Result<Fid>> ProjectPropagator::ChooseProjectOfLinks(const pb::Inode& file) {
  const Fid current = file.attributes().project();
  std::set<Fid> projects;
  std::vector<Fid> parents = ListParents(core_.GetState(), file);
  while (!parents.empty() && (current == 0 || !projects.contains(current))) {
    std::vector<Task<Result<Fid>>> reads;
    for (; !parents.empty() && reads.size() < kMaxParallelReadCount; parents.pop_back())
      reads.push_back(FetchDirectoryProject(parents.back()));
    for (const Result<Fid>& project : co_await WhenAll(std::move(reads))) {
      if (project.code() == pb::STALE) continue;
      FIRN_CO_RETURN_IF_ERROR(project);
      projects.insert(*project);
    }
  }
  if (projects.empty() || (current != 0 && (projects.contains(current) || !HasAllParents(file)))) co_return current;
  co_return *projects.rbegin();
}

Task<Result<Fid>> ProjectPropagator::FetchProject(const pb::InheritProjectRequest& request, const pb::Inode& source) {
  const pb::Attributes& inode = source.attributes();
  if (S_ISDIR(inode.mode())) {
    const Result<Fid> project = co_await FetchDirectoryProject(inode.parent());
    co_return project.code() == pb::STALE ? inode.project() : project;
  }
  if (request.parent() == 0) co_return co_await ChooseProjectOfLinks(source);
  pb::LookupRequest lookup;
  lookup.set_parent(request.parent());
  lookup.set_name(request.name());
  const auto name =
      co_await core_.GetRouter().Call(GetShard(lookup.parent()), methods::kLookup, lookup, GetNow() + kRequestTimeout);
  if (name.code() != pb::STALE && name.code() != pb::WRONG_PARTITION) FIRN_CO_RETURN_IF_ERROR(name);
  // If the file has lost the name, its rename has put it into the right project.
  if (!name.ok() || name->entry().fid() != inode.fid()) co_return inode.project();
  const Fid project = name->parent_permissions().project();
  if (project == 0 && HasDeferredReview(source)) co_return inode.project();
  if (project == 0 && source.may_span_projects() && HasAllParents(source))
    co_return co_await ChooseProjectOfLinks(source);
  co_return project;
}

}  // namespace firn::meta
