#include "control/past_directory.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/permissions.h"

namespace firn {
namespace {

// A directory that was renamed and renamed back has had its path twice.
std::vector<Fid> ListDistinctFids(const std::vector<SharedPastDirectory>& directories) {
  std::vector<Fid> fids(directories.size());
  std::ranges::transform(directories, fids.begin(), &PastDirectory::GetFid);
  std::ranges::sort(fids);
  fids.erase(std::ranges::unique(fids).begin(), fids.end());
  return fids;
}

// For two directories with one path. The log of their closest common ancestor orders them.
bool HasHadPathEarlier(const PastDirectory& first, const PastDirectory& second) {
  if (first.parent && second.parent && first.parent->GetFid() != second.parent->GetFid())
    return HasHadPathEarlier(*first.parent, *second.parent);
  return std::pair(first.name_sequence, -first.successor_count) <
         std::pair(second.name_sequence, -second.successor_count);
}

// Neither the clocks nor the order of the directories suffices alone: clocks differ, and a directory can bring
// deletions from before its move.
bool IsKnownToBeOlder(const DeletedEntry& first, const DeletedEntry& second) {
  const std::partial_ordering order = CompareByLog(first.name, second.name);
  if (order != std::partial_ordering::unordered) return order < 0;
  return first.name.time() < second.name.time() && HasHadPathEarlier(*first.directory, *second.directory);
}

}  // namespace

bool DeletedEntry::IsDirectory() const { return S_ISDIR(name.attributes().mode()); }

bool DeletedEntry::IsReadableBy(const Caller& caller) const {
  return caller.HasAccess(name.attributes(), kReadAccess) &&
         (!name.is_owner_only() || IsOwnerOrSuperuser(caller.GetCredentials(), name.attributes()));
}

PastDirectory MakePastDirectory(const DeletedEntry& entry) {
  const bool is_moved = entry.name.kind() == pb::DELETION_MOVE;
  const WallTime move_time = entry.directory->move_time;
  return {.parent = entry.directory,
          .permissions = entry.name.attributes(),
          .id = entry.name.id(),
          .successor = entry.name.successor(),
          .is_deleted = !is_moved && entry.name.time() <= move_time,
          .is_first_undelete = !is_moved && entry.name.successor() == 0,
          .deletion_time = entry.name.time(),
          .min_entry_count = entry.name.min_entry_count(),
          .move_time = is_moved ? std::min(move_time, entry.name.time()) : move_time,
          .removal_start_time = entry.directory->removal_start_time,
          .ancestors_sharing_time = entry.directory->GetSharingTime(),
          .name_sequence = entry.name.name_sequence()};
}

PastDirectory MakePastDirectory(SharedPastDirectory parent, const std::string& name, pb::Attributes permissions) {
  PastDirectory directory{.permissions = std::move(permissions),
                          .move_time = parent->move_time,
                          .ancestors_sharing_time = parent->GetSharingTime()};
  directory.parent = std::move(parent);
  directory.id.set_name(name);
  directory.id.set_fid(directory.GetFid());
  return directory;
}

Task<Status> AddPredecessors(JobContext& context, std::vector<PastDirectory>& directories) {
  // The loop also visits the directories that it adds.
  for (size_t index = 0; index < directories.size(); ++index) {
    pb::DeletionId id;
    if (!id.ParseFromString(directories[index].permissions.predecessor()) || id.fid() == 0) continue;
    if (std::ranges::count(directories, id.fid(), &PastDirectory::GetFid) != 0) continue;
    pb::ListDeletedRequest filter;
    filter.add_names(id.name());
    filter.set_fid(id.fid());
    const auto page = co_await DeletedNameReader(context.client.GetRouter(), {id.parent()}, filter).ReadNext();
    FIRN_CO_RETURN_IF_ERROR(page);
    if (page->empty()) continue;  // The record has expired, after those of its entries.
    for (const pb::DeletedName& record : page->front()) {
      if (record.id().sequence() != id.sequence()) continue;
      // It keeps the path and the `id` of its successor, which is created again if that is missing too.
      PastDirectory predecessor = directories[index];
      predecessor.ancestors_sharing_time = predecessor.GetSharingTime();
      if (predecessor.successor == 0) predecessor.successor = predecessor.GetFid();
      predecessor.permissions = record.attributes();
      predecessor.permissions.set_former_class(directories[index].permissions.former_class());
      predecessor.is_deleted = true;
      predecessor.deletion_time = record.time();
      predecessor.min_entry_count = record.min_entry_count();
      predecessor.removal_start_time.reset();
      ++predecessor.successor_count;
      directories.push_back(std::move(predecessor));
    }
  }
  co_return Status();
}

const DeletedEntry* FindNewest(const std::vector<DeletedEntry>& entries,
                               FunctionRef<bool(const DeletedEntry&)> is_eligible) {
  const DeletedEntry* newest = nullptr;
  for (const DeletedEntry& entry : entries) {
    if (is_eligible(entry) && (newest == nullptr || IsOlder(newest->name, entry.name))) newest = &entry;
  }
  return newest;
}

Status CheckIsNewest(const DeletedEntry& newest, const std::vector<DeletedEntry>& entries,
                     FunctionRef<bool(const DeletedEntry&)> is_eligible) {
  if (newest.may_precede_gap) {
    return {pb::INVALID_ARGUMENT,
            "A later file of this name may have been deleted without a record, while the metadata disks were full; "
            "--list shows the generations, and --fid chooses one"};
  }
  const bool is_newest = std::ranges::all_of(entries, [&](const DeletedEntry& entry) {
    return &entry == &newest || !is_eligible(entry) || IsKnownToBeOlder(entry, newest);
  });
  if (is_newest) return {};
  return {pb::INVALID_ARGUMENT, "The order of its generations is unknown; --list shows them, and --fid chooses one"};
}

DeletedEntryReader::DeletedEntryReader(JobContext& context, std::vector<SharedPastDirectory> directories,
                                       const pb::ListDeletedRequest& filter)
    : context_(context),
      directories_(std::move(directories)),
      reader_(context.client.GetRouter(), ListDistinctFids(directories_), filter) {}

Task<Result<std::vector<std::vector<DeletedEntry>>>> DeletedEntryReader::ReadNext() {
  std::vector<std::vector<DeletedEntry>> page;
  while (page.empty()) {
    Result<std::vector<DeletedNameReader::Generations>> names = co_await reader_.ReadNext();
    FIRN_CO_RETURN_IF_ERROR(names);
    if (names->empty()) break;
    const std::vector<DeletedEntry> gaps = ListGaps();
    for (DeletedNameReader::Generations& generations : *names) {
      std::vector<DeletedEntry> entries;
      for (pb::DeletedName& name : generations) {
        const auto directory = std::ranges::find_if(directories_, [&](const SharedPastDirectory& candidate) {
          // A subdirectory that was removed after the move still leads to what was deleted in it before.
          return candidate->GetFid() == name.id().parent() &&
                 (name.time() <= candidate->move_time ||
                  (S_ISDIR(name.attributes().mode()) && IsOwned(name.attributes())));
        });
        if (directory == directories_.end()) continue;
        // Sharing a directory does not share what was deleted from it before.
        if (name.time() < (*directory)->GetSharingTime() && !IsOwned(name.attributes())) continue;
        Result<bool> is_visible = true;
        if (name.kind() == pb::DELETION_MOVE) is_visible = co_await MayFollowMove(name.attributes());
        FIRN_CO_RETURN_IF_ERROR(is_visible);
        if (!*is_visible) continue;
        DeletedEntry& entry = entries.emplace_back(*directory, std::move(name));
        entry.may_precede_gap = !entry.IsDirectory() && !std::ranges::all_of(gaps, [&](const DeletedEntry& gap) {
          return IsKnownToBeOlder(gap, entry);
        });
      }
      if (!entries.empty()) page.push_back(std::move(entries));
    }
  }
  co_return page;
}

std::vector<DeletedEntry> DeletedEntryReader::ListGaps() const {
  std::vector<DeletedEntry> gaps;
  for (pb::DeletedName& gap : reader_.ListGaps())
    gaps.push_back({*std::ranges::find(directories_, gap.id().parent(), &PastDirectory::GetFid), std::move(gap)});
  return gaps;
}

bool DeletedEntryReader::IsOwned(const pb::Attributes& inode) const {
  return IsOwnerOrSuperuser(context_.caller.GetLoadedCredentials(), inode);
}

// Only its owner follows a directory, because it may have moved to where the caller cannot reach it. There it may also
// have been given to another user.
Task<Result<bool>> DeletedEntryReader::MayFollowMove(pb::Attributes directory) {
  if (!IsOwned(directory)) co_return false;
  if (IsSuperuser(context_.caller.GetLoadedCredentials())) co_return true;
  const Result<InodeInfo> present = co_await context_.client.GetAttributes(context_.caller, directory.fid());
  if (HasVanished(present.code())) co_return true;
  FIRN_CO_RETURN_IF_ERROR(present);
  co_return IsOwned(present->attributes);
}

}  // namespace firn
