#include "meta/server/sweep_service.h"

#include <sys/stat.h>

#include "common/class_registry.h"
#include "meta/batch_size.h"
#include "meta/namespace/plan.h"
#include "meta/state/class_state.h"
#include "meta/state/pins.h"

namespace firn::meta {
namespace {

// Keeps one entry's apply time near a millisecond.
constexpr uint32_t kEntriesPerPage = 128;
// Inodes whose FIDs are this close on average are read with one scan, which keeps them out of the store's cache.
constexpr Fid kMaxScannedGap = 16;

uint64_t GetWallCutoff(uint64_t age_ms) {
  const uint64_t now_ms = ToEpochMilliseconds(GetWallTime());
  return now_ms - std::min(now_ms, age_ms);
}

void AddDueFile(pb::DueFile::Action action, const std::string& name, const pb::Inode& inode,
                pb::SweepResponse& response) {
  pb::DueFile& file = *response.add_due_files();
  file.set_action(action);
  file.set_path(name);
  file.set_size(inode.attributes().size());
  file.set_uid(inode.attributes().uid());
}

}  // namespace

Task<Result<pb::SweepResponse>> SweepService::Sweep(const CallContext& /*context*/, const pb::SweepRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("entries", request.entries_size(), kEntriesPerPage));
  FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitUntilReadsCanBeServed());
  FIRN_CO_RETURN_IF_ERROR(core_.CheckHistory());
  const std::shared_ptr<const pb::ClassRegistry> registry = classes_.GetRegistry();
  const bool is_dry_run = request.has_dry_run_policy();
  const pb::ClassPolicy* policy = is_dry_run ? &request.dry_run_policy() : FindAppliedClass(*registry, request.root());
  if (policy == nullptr || (!is_dry_run && registry->version() != request.registry_version())) co_return pb::STALE;

  pb::SweepResponse response;
  std::vector<File> files = ReadPage(request, response);
  if (policy->has_delete_unused_after_ms()) {
    const uint64_t period_ms = policy->delete_unused_after_ms();
    std::vector<File> expired_files = files;
    const std::set<Fid> directories = co_await SelectExpiredFiles(request, *policy, expired_files);
    if (is_dry_run) {
      for (const File& file : expired_files) AddDueFile(pb::DueFile::DELETE, file.entry.name(), *file.inode, response);
    } else if (!expired_files.empty() && (co_await DeleteFiles(request, period_ms, expired_files, directories)).ok()) {
      response.set_deleted_count(expired_files.size());
    }
    const auto get_fid = [](const File& file) { return file.entry.fid(); };
    std::erase_if(
        files, [&](const File& file) { return std::ranges::binary_search(expired_files, get_fid(file), {}, get_fid); });
  }
  co_await ArchiveAndRelease(request, *policy, files, response);
  co_return response;
}

std::vector<SweepService::File> SweepService::ReadPage(const pb::SweepRequest& request,
                                                       pb::SweepResponse& response) const {
  const ShardState& state = core_.GetState();
  std::multimap<Fid, pb::DirectoryEntry> entries;
  for (const pb::DirectoryEntry& entry : request.entries()) entries.emplace(entry.fid(), entry);
  const std::shared_ptr<const pb::Inode> directory =
      entries.empty() ? state.GetSharedInode(request.directory()) : nullptr;
  if (directory &&
      (request.directory() == request.root() || !AwaitsClass(*classes_.GetRegistry(), directory->attributes()))) {
    const pb::Attributes& attributes = directory->attributes();
    if (request.after_name().empty() && attributes.has_partitions() && !attributes.is_partition())
      *response.mutable_partitions() = attributes.partitions();
    state.ScanEntries(request.directory(), request.after_name(), [&](pb::DirectoryEntry& entry) {
      response.set_entry_count(response.entry_count() + 1);
      if (response.entry_count() == kEntriesPerPage) response.set_last_name(entry.name());
      if (S_ISDIR(entry.type())) {
        *response.add_subdirectories() = std::move(entry);
      } else if (S_ISREG(entry.type()) && GetShard(entry.fid()) != state.shard()) {
        *response.add_remote_entries() = std::move(entry);
      } else if (S_ISREG(entry.type())) {
        entries.emplace(entry.fid(), entry);
      }
      return response.last_name().empty();
    });
  }

  std::vector<File> files;
  const auto add_file = [&](std::string_view key, std::string_view value) {
    const Fid fid = GetKeyInteger(key, 0);
    for (auto [entry, end] = entries.equal_range(fid); entry != end; ++entry)
      files.push_back({std::move(entry->second), std::make_shared<pb::Inode>(state.DecodeStoredInode(fid, value))});
    return true;
  };
  if (entries.size() > 1 && entries.rbegin()->first - entries.begin()->first <= kMaxScannedGap * entries.size()) {
    state.Scan(MakeKey(Table::kInode, entries.begin()->first), MakeKey(Table::kInode, entries.rbegin()->first + 1),
               add_file);
    return files;
  }
  for (auto entry = entries.begin(); entry != entries.end(); entry = entries.upper_bound(entry->first)) {
    const std::string key = MakeKey(Table::kInode, entry->first);
    if (const std::optional<std::string> value = state.Get(key)) add_file(key, *value);
  }
  return files;
}

Task<std::set<Fid>> SweepService::SelectExpiredFiles(const pb::SweepRequest& request, const pb::ClassPolicy& policy,
                                                     std::vector<File>& files) {
  const ShardState& state = core_.GetState();
  const uint64_t period_ms = policy.delete_unused_after_ms();
  const uint64_t cutoff_ms = request.has_dry_run_policy()
                                 ? GetWallCutoff(period_ms)
                                 : GetExpiryCutoff(state, *classes_.GetRegistry(), request.root()).value_or(0);
  std::erase_if(files, [&](const File& file) {
    const bool may_have_left_class = policy.no_archive() && file.inode->recovery_doubt() == pb::DOUBT_ARCHIVED;
    const bool may_lose_undelete = state.header().skips_deletion_records() && file.inode->hsm().has_object();
    return IsOpen(file) || may_have_left_class || may_lose_undelete || !IsDueForExpiry(state, *file.inode, cutoff_ms);
  });
  if (!request.has_dry_run_policy()) {
    // One entry changes a link count once.
    const auto duplicates = std::ranges::unique(files, {}, [](const File& file) { return file.entry.fid(); });
    files.erase(duplicates.begin(), duplicates.end());
  }
  std::set<Fid> parents;
  for (const File& file : files) parents.insert(file.inode->parents().begin(), file.inode->parents().end());
  const std::map<Fid, std::vector<Fid>> paths = co_await FindOldPaths(request, period_ms, std::move(parents));
  std::erase_if(files, [&](const File& file) {
    return IsOpen(file) ||
           !std::ranges::all_of(file.inode->parents(), [&](Fid parent) { return paths.contains(parent); });
  });
  std::set<Fid> directories;
  for (const auto& [parent, ancestors] : paths) directories.insert(ancestors.begin(), ancestors.end());
  co_return directories;
}

// Returns the ancestors, up to request.root(), of those `directories` that have been in its class for the whole period.
Task<std::map<Fid, std::vector<Fid>>> SweepService::FindOldPaths(const pb::SweepRequest& request, uint64_t period_ms,
                                                                 std::set<Fid> directories) {
  std::map<Fid, std::vector<Fid>> paths;
  if (directories.empty()) co_return paths;
  pb::ReadAncestorsRequest options;
  options.set_is_dry_run(request.has_dry_run_policy());
  options.set_min_age_ms(options.is_dry_run() ? period_ms : GetMinUseAgeMs(period_ms));
  const Ancestry ancestry = co_await classes_.FetchAncestry(directories, options, request.root());
  const pb::ClassClock clock = ReadClassClock(core_.GetState());
  const auto has_recently_joined = [&](Fid directory) {
    const pb::ClassRoot* former_root =
        options.is_dry_run() ? nullptr : FindClassRoot(*classes_.GetRegistry(), directory);
    return ancestry.directories.at(directory).is_recently_moved() ||
           (former_root != nullptr && !IsEpochOlderThan(clock, *former_root, options.min_age_ms()));
  };
  for (const Fid directory : directories) {
    std::vector<Fid> ancestors = ancestry.ListAncestors(directory);
    if (ancestors.back() == request.root() && std::none_of(ancestors.begin(), ancestors.end() - 1, has_recently_joined))
      paths.emplace(directory, std::move(ancestors));
  }
  co_return paths;
}

// A directory that has moved since the selection counts as recently moved.
Task<Status> SweepService::VerifyDirectories(const pb::SweepRequest& request, uint64_t period_ms,
                                             const std::set<Fid>& directories) {
  const std::map<Fid, std::vector<Fid>> paths = co_await FindOldPaths(request, period_ms, directories);
  const auto is_held = [&](const auto& path) {
    return path.second.size() == 1 || directories.contains(path.second[1]);
  };
  co_return paths.size() == directories.size() && std::ranges::all_of(paths, is_held) ? pb::OK : pb::ENTRY_CHANGED;
}

Task<Status> SweepService::DeleteFiles(const pb::SweepRequest& request, uint64_t period_ms,
                                       const std::vector<File>& files, const std::set<Fid>& directories) {
  if (co_await classes_.MayHaveMoved(request.root(), GetMinUseAgeMs(period_ms))) co_return pb::ENTRY_CHANGED;
  pb::ClassCommand::Expiry expiry;
  expiry.set_registry_version(request.registry_version());
  expiry.set_root(request.root());
  expiry.mutable_directories()->Add(directories.begin(), directories.end());
  for (const File& file : files) {
    const Result<Plan> plan = PlanRemove(request.directory(), file.entry);
    FIRN_CO_RETURN_IF_ERROR(plan);
    expiry.mutable_steps()->MergeFrom(plan->steps);
  }
  co_return co_await transactions_.ExpireFiles(std::move(expiry),
                                               [&] { return VerifyDirectories(request, period_ms, directories); });
}

Task<> SweepService::ArchiveAndRelease(const pb::SweepRequest& request, const pb::ClassPolicy& policy,
                                       const std::vector<File>& files, pb::SweepResponse& response) {
  pb::ClassCommand archive;
  pb::ClassCommand::Archives& archives = *archive.mutable_expedite_archives();
  archives.set_cutoff_ms(GetWallCutoff(policy.archive_after_ms()));
  pb::Command release;
  pb::PolicyCommand& releases = *release.mutable_hsm()->mutable_policy();
  const uint64_t release_after_ms = policy.release_after_ms();
  releases.set_cutoff_ms(GetWallCutoff(release_after_ms == 0 ? 0 : GetMinUseAgeMs(release_after_ms)));
  releases.set_retry_delay_ms(ToMilliseconds(core_.GetConfig().restore_grace_time + kPolicyRetryDelay));
  std::set<Fid> examined_fids;
  for (const File& file : files) {
    const std::optional<PolicyKey> key = GetPolicyKey(*file.inode);
    if (!key || IsOpen(file) || !examined_fids.insert(key->fid).second) continue;
    const bool is_due = key->IsForRelease() ? policy.has_release_after_ms() && key->time_ms <= releases.cutoff_ms()
                                            : policy.has_archive_after_ms() && key->time_ms <= archives.cutoff_ms();
    if (!is_due) continue;
    if (request.has_dry_run_policy()) {
      AddDueFile(key->IsForRelease() ? pb::DueFile::RELEASE : pb::DueFile::ARCHIVE, file.entry.name(), *file.inode,
                 response);
    } else if (key->IsForRelease()) {
      releases.mutable_release()->add_files()->set_fid(key->fid);
    } else if (key->time_ms > kExpeditedChangeTimeMs) {
      archives.add_fids(key->fid);
    }
  }
  if (!archives.fids().empty()) std::ignore = co_await ExecuteClassCommand(core_, std::move(archive));
  if (releases.has_release())
    std::ignore = co_await releases_.CheckAndPropose(releases.release(), *releases.mutable_release_checks(), release);
}

}  // namespace firn::meta
