// A name and its inode may be on different shards, which a rollback can return to different times. This step removes no
// inode and no name of an existing file. Each of its changes leaves a state that a repeat of the step repairs.
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <span>

#include <absl/container/flat_hash_map.h>

#include "admin/link_sums.h"
#include "backup/reconcile.h"
#include "common/partitions.h"

namespace firn::backup {
namespace {

using Finding = pb::RecoveryFinding;
using Reconcile = pb::RecoveryCommand::Reconcile;
using Commands = std::map<ShardId, Reconcile>;

constexpr size_t kInodesPerCommand = 1024;
// Sizes LinkSums for a billion files, in 8 MB. More files cost further scans.
constexpr uint64_t kEstimatedInodeCount = uint64_t{1} << 30;

// What all shards store about one FID.
struct Links {
  pb::Attributes inode;  // Its link count is 0 if it does not exist.
  std::vector<pb::RecoveryName> names;
  std::set<Fid> former_parents;  // The directories that the inode lists, and that have no name for it.
  pb::PathRestrictions required_restrictions;
};

Finding MakeFinding(Finding::Kind kind, const Links& links, const pb::RecoveryName& name) {
  Finding finding;
  finding.set_fid(name.fid());
  finding.set_kind(kind);
  finding.set_uid(links.inode.uid());
  finding.set_size(links.inode.size());
  if (!links.required_restrictions.hashes().empty() && kind != Finding::UNNAMED)
    *finding.mutable_required_restrictions() = links.required_restrictions;
  finding.set_parent(name.parent());
  finding.set_name(name.name());
  return finding;
}

// Moves the names that cannot stay from `links` to the result. A file keeps all its names, as hard links. Of several
// names of a directory, only one in the parent that its inode records stays.
std::vector<pb::RecoveryName> TakeInvalidNames(Links& links, bool is_unreachable) {
  const bool has_several_parents = S_ISDIR(links.inode.mode()) && links.names.size() > 1;
  auto invalid_names = std::ranges::partition(links.names, [&](const pb::RecoveryName& name) {
    return links.inode.link_count() != 0 && !is_unreachable &&
           (!has_several_parents || name.parent() == links.inode.parent());
  });
  // Two partitions of that parent can each have one.
  if (has_several_parents && invalid_names.begin() != links.names.begin())
    invalid_names = {links.names.begin() + 1, links.names.end()};
  std::vector<pb::RecoveryName> names(invalid_names.begin(), invalid_names.end());
  links.names.erase(invalid_names.begin(), invalid_names.end());
  return names;
}

// False for a file that is unbalanced only because its list of directories is incomplete.
bool NeedsRepair(const Links& links) {
  return S_ISDIR(links.inode.mode()) || links.inode.link_count() != links.names.size() || !links.former_parents.empty();
}

// The directories and names under which the content may have been written. Empty unless there are several.
std::vector<std::pair<Fid, std::string_view>> ListPossibleNames(const Links& links) {
  std::vector<std::pair<Fid, std::string_view>> names;
  names.reserve(links.names.size() + links.former_parents.size());
  for (const pb::RecoveryName& name : links.names) names.emplace_back(name.parent(), name.name());
  for (const Fid parent : links.former_parents) names.emplace_back(parent, "");
  const bool has_content = S_ISREG(links.inode.mode()) || S_ISDIR(links.inode.mode());
  if (!has_content || names.size() < 2) names.clear();
  return names;
}

// Any one of the names may have been the only one when the content was written, so each needs the protection of all.
// ResolveFindings enforces that.
Task<Status> ReadRequiredRestrictions(meta::PathRestrictionReader paths, std::span<Links> all_links) {
  std::set<Fid> parents;
  for (const Links& links : all_links) {
    for (const auto& [parent, name] : ListPossibleNames(links)) parents.insert(parent);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await paths.ReadPaths(std::move(parents)));
  for (Links& links : all_links) {
    std::set<uint64_t> hashes;
    for (const auto& [parent, name] : ListPossibleNames(links)) {
      const pb::PathRestrictions required =
          paths.FindRequiredRestrictions(parent, name, links.inode.uid(), links.inode.gid());
      hashes.insert(required.hashes().begin(), required.hashes().end());
    }
    links.required_restrictions.mutable_hashes()->Assign(hashes.begin(), hashes.end());
  }
  co_return Status();
}

class NameRepairer {
 public:
  explicit NameRepairer(RecoveryRun& run) : run_(run) {}

  Task<Status> Run() {
    context_.BeginStep("comparing the names with the inodes", 0);
    LinkSums sums(kEstimatedInodeCount, /*compares_file_parents=*/true);
    const auto add_page = [&](const pb::ScanShardResponse& page) {
      sums.AddPage(page);
      for (const auto& record : page.inodes()) {
        const pb::Attributes& inode = record.attributes();
        if (S_ISDIR(inode.mode())) directories_[inode.fid()] = {.parent = inode.parent(), .project = inode.project()};
      }
    };
    const auto repair = [this](std::vector<Fid> fids) {
      return RepairFids(std::move(fids), /*are_unreachable=*/false);
    };
    if (co_await ScanShards(add_page) &&
        co_await sums.FindUnbalancedFids(std::bind_front(&NameRepairer::ScanShards, this), repair)) {
      co_await RepairFids(FindCycles(), /*are_unreachable=*/true);
    }
    co_return status_;
  }

 private:
  struct Directory {
    Fid parent = 0;
    Fid project = 0;
    Fid first_visitor = 0;  // For FindCycles.
  };

  // This and RepairFids return false after they have set status_.
  Task<bool> ScanShards(LinkSums::PageVisitor visitor) {
    status_ = co_await ScanAllShards(context_, std::move(visitor));
    co_return status_.ok();
  }

  Task<bool> RepairFids(std::vector<Fid> fids, bool are_unreachable) {
    std::erase(fids, kRootFid);
    if (fids.empty()) co_return true;
    std::ranges::sort(fids);
    std::vector<Links> links(fids.size());
    const auto find_links = [&](Fid fid) {
      const auto found = std::ranges::lower_bound(fids, fid);
      return found != fids.end() && *found == fid ? &links[found - fids.begin()] : nullptr;
    };
    const auto collect_links = [&](const pb::ScanShardResponse& page) {
      for (const auto& record : page.inodes()) {
        Links* found = find_links(record.attributes().fid());
        if (found == nullptr) continue;
        found->inode = record.attributes();
        found->former_parents.insert(record.parents().begin(), record.parents().end());
        if (S_ISDIR(found->inode.mode())) found->former_parents.insert(found->inode.parent());
      }
      for (const auto& record : page.entries()) {
        Links* found = find_links(record.entry().fid());
        if (found == nullptr) continue;
        pb::RecoveryName& name = found->names.emplace_back();
        name.set_parent(GetDirectoryFid(record.parent()));
        name.set_owner_shard(GetShard(record.parent()));
        name.set_name(record.entry().name());
        name.set_fid(record.entry().fid());
        name.set_project(directories_[record.parent()].project);
      }
    };
    if (!co_await ScanShards(collect_links)) co_return false;
    for (Links& file : links) {
      for (const pb::RecoveryName& name : file.names) file.former_parents.erase(name.parent());
    }
    std::erase_if(links, std::not_fn(NeedsRepair));
    // Before any directory gets another parent.
    status_ = co_await ReadRequiredRestrictions(run_.MakePathReader(), links);
    for (size_t begin = 0; status_.ok() && begin < links.size(); begin += kInodesPerCommand) {
      const auto batch = std::span(links).subspan(begin, std::min(kInodesPerCommand, links.size() - begin));
      status_ = co_await RemoveInvalidNames(batch, are_unreachable);
      if (status_.ok()) status_ = co_await RelinkInodes(batch);
    }
    co_return status_.ok();
  }

  Task<Status> RemoveInvalidNames(std::span<Links> batch, bool are_unreachable) {
    Commands findings;
    Commands removals;
    for (Links& links : batch) {
      for (const pb::RecoveryName& name : TakeInvalidNames(links, are_unreachable)) {
        *removals[name.owner_shard()].add_removed_names() = name;
        // A directory that is left without a name is reported with its new one.
        if (links.inode.link_count() == 0 || !links.names.empty())
          *findings[GetShard(name.fid())].add_added_findings() = MakeFinding(Finding::NAME_REMOVED, links, name);
      }
    }
    // A repeat could not report a name that is removed and has no finding.
    FIRN_CO_RETURN_IF_ERROR(co_await SendCommands(std::move(findings)));
    co_return co_await SendCommands(std::move(removals));
  }

  Task<Status> RelinkInodes(std::span<Links> batch) {
    Reconcile lost_found;
    for (const Links& links : batch) {
      if (links.inode.link_count() == 0 || !links.names.empty()) continue;
      // Its uid is 0, because the directories that have protected the inode are unknown.
      pb::RecoveryName& name = *lost_found.add_lost_found_names();
      name.set_parent(links.inode.parent());
      name.set_fid(links.inode.fid());
      name.set_type(links.inode.mode() & S_IFMT);
    }
    const Result<pb::RecoveryResult> result = co_await run_.Reconcile(kFirstShard, std::move(lost_found));
    FIRN_CO_RETURN_IF_ERROR(result);
    Commands commands;
    for (auto added_name = result->names().begin(); Links & links : batch) {
      if (links.inode.link_count() == 0) continue;
      const bool is_unnamed = links.names.empty();
      if (is_unnamed) links.names.push_back(*added_name++);
      const pb::RecoveryName& first_name = links.names.front();
      const bool is_directory = S_ISDIR(links.inode.mode());
      if (is_directory && first_name.parent() == links.inode.parent()) continue;
      if (is_directory) directories_[first_name.fid()].parent = first_name.parent();
      Reconcile& command = commands[GetShard(first_name.fid())];
      *command.add_added_findings() = MakeFinding(is_unnamed ? Finding::UNNAMED : Finding::RELINKED, links, first_name);
      pb::RecoveryCommand::Relink& relink = *command.add_relinks();
      relink.set_fid(first_name.fid());
      relink.set_project(first_name.project());
      for (const pb::RecoveryName& name : links.names) relink.add_parents(name.parent());
    }
    co_return co_await SendCommands(std::move(commands));
  }

  Task<Status> SendCommands(Commands commands) {
    for (auto& [shard, command] : commands) FIRN_CO_RETURN_IF_ERROR(co_await run_.Reconcile(shard, std::move(command)));
    co_return Status();
  }

  // One directory of each cycle of parents. The root is a cycle too.
  std::vector<Fid> FindCycles() {
    std::vector<Fid> fids;
    for (const auto& [start, start_directory] : directories_) {
      auto directory = directories_.find(start);
      while (directory != directories_.end() && directory->second.first_visitor == 0) {
        directory->second.first_visitor = start;
        directory = directories_.find(directory->second.parent);
      }
      if (directory != directories_.end() && directory->second.first_visitor == start) fids.push_back(directory->first);
    }
    return fids;
  }

  RecoveryRun& run_;
  Context& context_ = run_.GetContext();
  absl::flat_hash_map<Fid, Directory> directories_;
  Status status_;
};

}  // namespace

Task<Status> RepairNames(RecoveryRun& run) {
  if (run.GetContext().GetShardCount() == 1) co_return Status();
  NameRepairer repairer(run);
  co_return co_await repairer.Run();
}

}  // namespace firn::backup
