#include "meta/server/archive_deferrer.h"

#include "common/class_registry.h"
#include "meta/state/parents.h"

namespace firn::meta {
namespace {

constexpr size_t kFilesPerEntry = 128;
constexpr Duration kPollInterval = 1s;
// A review is followed by a pause of this many times its duration.
constexpr int kPauseFactor = 20;

}  // namespace

ArchiveDeferrer::ArchiveDeferrer(LeaderCore& core, ClassResolver& classes, const pb::SpaceDirective& directive)
    : core_(core), classes_(classes), directive_(directive) {
  tasks_.Spawn(Run());
}

Task<Status> ArchiveDeferrer::DeferArchives(const std::vector<PolicyKey>& keys) {
  const std::set<Fid> fids = co_await SelectDeferredFiles(keys);
  if (fids.empty()) co_return Status();
  pb::ClassCommand command;
  command.mutable_defer_archives()->mutable_fids()->Add(fids.begin(), fids.end());
  const Status status = co_await ExecuteClassCommand(core_, std::move(command));
  may_have_files_ = true;
  co_return status;
}

Task<std::set<Fid>> ArchiveDeferrer::SelectDeferredFiles(const std::vector<PolicyKey>& keys) {
  std::map<Fid, std::vector<Fid>> parents_by_file;
  std::set<Fid> directories;
  for (const PolicyKey& key : keys) {
    const std::optional<pb::Inode> file = IsActive() ? core_.GetState().GetInode(key.fid) : std::nullopt;
    // Beyond that list, reading all directories of one file could take minutes.
    if (!file || std::cmp_not_equal(file->parents_size(), file->attributes().link_count())) continue;
    parents_by_file[key.fid].assign(file->parents().begin(), file->parents().end());
    directories.insert(file->parents().begin(), file->parents().end());
  }
  const Ancestry ancestry = co_await classes_.FetchAncestry(std::move(directories));
  std::set<Fid> fids;
  for (const PolicyKey& key : keys) {
    const std::vector<Fid>& parents = parents_by_file[key.fid];
    const auto defers = [&](Fid parent) { return DefersArchive(ancestry, parent, key.time_ms); };
    if (!parents.empty() && std::ranges::all_of(parents, defers)) fids.insert(key.fid);
  }
  co_return fids;
}

bool ArchiveDeferrer::DefersArchive(const Ancestry& ancestry, Fid directory, uint64_t change_time_ms) const {
  const Fid root = ancestry.ListAncestors(directory).back();
  const pb::ClassPolicy* policy = FindAppliedClass(*classes_.GetRegistry(), root);
  if (policy == nullptr) return ancestry.unreadable_directories.contains(root);
  return policy->no_archive() || (policy->has_archive_after_ms() && !directive_.is_above_high_watermark() &&
                                  change_time_ms + policy->archive_after_ms() > ToEpochMilliseconds(GetWallTime()));
}

Task<> ArchiveDeferrer::Run() {
  TimePoint next_review_time = GetNow();
  std::pair<uint64_t, bool> reviewed_inputs;
  while (true) {
    co_await Sleep(kPollInterval);
    const std::pair inputs(classes_.GetRegistry()->version(), directive_.is_above_high_watermark());
    if (!may_have_files_ || (GetNow() < next_review_time && inputs == reviewed_inputs)) continue;
    const TimePoint start_time = GetNow();
    reviewed_inputs = inputs;
    may_have_files_ = false;
    const bool is_complete = (co_await ReviewQueue()).ok();
    const Duration pause =
        std::min<Duration>(kPauseFactor * (GetNow() - start_time), core_.GetConfig().archive_quiet_time);
    next_review_time = GetNow() + (is_complete ? std::max(pause, GetNow() - start_time) : 0s);
  }
}

Task<Status> ArchiveDeferrer::ReviewQueue() {
  std::string cursor = PolicyKey{.queue = kDeferredQueue}.Encode();
  while (true) {
    const TimePoint start_time = GetNow();
    std::vector<PolicyKey> keys;
    core_.GetState().Scan(cursor, PolicyKey{.queue = kDeferredQueue + 1}.Encode(),
                          [&](std::string_view key, std::string_view /*value*/) {
                            keys.push_back(PolicyKey::Decode(key));
                            return keys.size() < kFilesPerEntry;
                          });
    if (keys.empty()) co_return Status();
    may_have_files_ = true;
    cursor = keys.back().Encode() + '\0';
    const std::set<Fid> deferred_fids = co_await SelectDeferredFiles(keys);
    pb::ClassCommand command;
    for (const PolicyKey& key : keys) {
      if (!deferred_fids.contains(key.fid)) command.mutable_resume_archives()->add_fids(key.fid);
    }
    if (command.has_resume_archives()) FIRN_CO_RETURN_IF_ERROR(co_await ExecuteClassCommand(core_, std::move(command)));
    co_await Sleep(GetNow() - start_time);
  }
}

}  // namespace firn::meta
