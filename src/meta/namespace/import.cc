#include "meta/namespace/import.h"

#include <sys/stat.h>

#include <algorithm>

#include "archive/imported_volume.h"
#include "common/checksum.h"
#include "common/command_rules.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/plan.h"
#include "meta/state/archive_state.h"
#include "meta/state/deletions.h"
#include "meta/state/inode_encoding.h"

namespace firn::meta {
namespace {

bool IsValidFile(const pb::Import::File& file) {
  return ValidateName(file.name()).ok() && file.size() <= kMaxFileSize && file.mode() <= ALLPERMS &&
         !file.locations().empty() && file.locations_size() <= 2 &&
         std::ranges::all_of(file.locations(), [](const pb::ArchiveLocation& location) {
           return location.node() != 0 && IsImportedVolume(location.volume());
         });
}

// One seek answers for the whole request if its names ascend and the directory has none between them.
bool AreAllNamesNew(const ShardState& state, const pb::Import& request) {
  const auto& files = request.files();
  if (std::ranges::adjacent_find(files, std::greater_equal(), &pb::Import::File::name) != files.end()) return false;
  bool is_range_empty = true;
  state.Scan(MakeKey(Table::kEntry, request.parent(), files.begin()->name()),
             MakeKey(Table::kEntry, request.parent(), files.rbegin()->name(), uint8_t{0}),
             [&](std::string_view /*key*/, std::string_view /*value*/) { return is_range_empty = false; });
  return is_range_empty;
}

bool IsSameObject(const ShardState& state, Fid fid, const pb::Import::File& file) {
  const std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode || !inode->hsm().has_object() || inode->hsm().object().size() != file.size()) return false;
  if (rules::kRepeatedImportsMustBeClean.AppliesTo(state.entry_version()) && !IsArchivedAndClean(*inode)) return false;
  if (file.checksum() == kUnknownChecksum) return inode->attributes().mtime() == file.mtime();
  return inode->hsm().object().checksum() == file.checksum();
}

}  // namespace

ErrorCode ImportFiles(ShardState& state, const pb::Credentials& caller, const pb::Import& request,
                      pb::MutateResponse& response) {
  if (!IsSuperuser(caller)) return pb::NOT_PERMITTED;
  if (request.files().empty() || !std::ranges::all_of(request.files(), IsValidFile)) return pb::INVALID_ARGUMENT;
  std::optional<pb::Inode> parent = state.GetInode(request.parent());
  if (!parent) return pb::NOT_FOUND;
  if (!S_ISDIR(parent->attributes().mode())) return pb::NOT_DIRECTORY;

  const bool are_all_names_new = AreAllNamesNew(state, request);
  const Fid recorded_parent = rules::kInodesListParents.AppliesTo(state.entry_version()) ? request.parent() : 0;
  int64_t created_count = 0;
  pb::DirectoryEntry entry;
  entry.set_type(S_IFREG);
  for (const pb::Import::File& file : request.files()) {
    pb::ItemResult& item = *response.add_items();
    if (const auto existing = are_all_names_new ? std::nullopt : state.GetEntry(request.parent(), file.name())) {
      item.set_error(pb::ALREADY_EXISTS);
      if (IsSameObject(state, existing->fid(), file)) item.set_fid(existing->fid());
      continue;
    }
    item.set_fid(state.AllocateFid());
    state.PutEncodedInode(
        item.fid(), EncodeImportedStub(file, recorded_parent, state.entry_time(), parent->attributes().project()));
    entry.set_name(file.name());
    entry.set_fid(item.fid());
    state.PutEntry(request.parent(), entry);
    ++created_count;
  }
  if (created_count == 0) return pb::OK;
  RecordEntryChange(state, EntryChange::kAddition, *parent);
  parent->mutable_attributes()->set_mtime(state.entry_time());
  parent->mutable_attributes()->set_ctime(state.entry_time());
  state.PutInode(*parent);
  pb::ShardCounters& counters = state.mutable_counters();
  counters.set_files(counters.files() + created_count);
  counters.set_archive_objects(counters.archive_objects() + created_count);
  return pb::OK;
}

}  // namespace firn::meta
