#include "meta/namespace/import.h"

#include <sys/stat.h>

#include <algorithm>

#include "archive/imported_volume.h"
#include "common/checksum.h"
#include "common/command_rules.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/inheritance.h"
#include "meta/namespace/plan.h"
#include "meta/state/archive_state.h"
#include "meta/state/change_log.h"
#include "meta/state/deletions.h"
#include "meta/state/imported_lines.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

bool HasSiteObject(const pb::Import::File& file) {
  return std::ranges::any_of(file.locations(), &pb::ArchiveLocation::has_site_object);
}

bool IsValidFile(const pb::Import::File& file, Fid parent) {
  const auto is_valid_location = [&](const pb::ArchiveLocation& location) {
    if (!location.has_site_object()) return location.node() != 0 && (location.volume() & kImportedVolumeFlag) != 0;
    // The new FID is on the shard of `parent`, and must fit into the volume's id.
    return location.node() != 0 && location.offset() == 0 && GetSiteVolumeFid(parent) == parent &&
           !location.site_object().key().empty() && location.site_object().key().size() <= kMaxSiteKeyLength;
  };
  return ValidateName(file.name()).ok() && file.size() <= kMaxFileSize && file.mode() <= ALLPERMS &&
         !file.locations().empty() && file.locations_size() <= 2 &&
         std::ranges::all_of(file.locations(), is_valid_location);
}

std::string EncodeStub(const pb::Import::File& file, Fid fid, Fid parent, int64_t ctime, Fid project) {
  std::string stub = EncodeImportedStub(file, parent, ctime, project);
  if (!HasSiteObject(file)) return stub;
  pb::Inode inode = DecodeInode(stub);
  auto& locations = *inode.mutable_hsm()->mutable_object()->mutable_locations();
  locations = file.locations();
  AssignSiteVolumes(locations, fid);
  return inode.SerializeAsString();
}

// Most stubs inherit only their project, and so need no pb::Inode.
void PutStub(ShardState& state, Fid fid, std::string stub, const pb::InheritedAttributes& parent) {
  const bool inherits_more = parent.hsm_flags() != 0 || !parent.default_acl().empty();
  if (!inherits_more || !rules::kAllNewInodesInherit.AppliesTo(state.entry_version()))
    return state.PutEncodedInode(fid, std::move(stub));
  pb::Inode inode = state.DecodeStoredInode(fid, stub);
  InheritFromParent(parent, InodeOrigin::kImported, inode);
  state.PutInode(inode);
}

// A corrected manifest must not pass for the one that was imported.
bool HasOtherSiteObject(const pb::ArchiveObject& object, const pb::Import::File& file) {
  return HasSiteObject(file) && std::ranges::any_of(object.locations(), [&](const pb::ArchiveLocation& location) {
           return location.has_site_object() &&
                  std::ranges::none_of(file.locations(), [&](const pb::ArchiveLocation& other) {
                    return other.node() == location.node() &&
                           other.site_object().SerializeAsString() == location.site_object().SerializeAsString();
                  });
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
  if (!inode || !inode->hsm().has_object()) return false;
  // The archive that follows a site object's first restore may be sparse.
  if ((HasSiteObject(file) ? inode->attributes().size() : inode->hsm().object().size()) != file.size()) return false;
  if (rules::kRepeatedImportsMustBeClean.AppliesTo(state.entry_version()) && !IsArchivedAndClean(*inode)) return false;
  if (HasOtherSiteObject(inode->hsm().object(), file)) return false;
  if (file.checksum() == kUnknownChecksum) return inode->attributes().mtime() == file.mtime();
  return inode->hsm().object().checksum() == file.checksum();
}

}  // namespace

ErrorCode ImportFiles(ShardState& state, const pb::Credentials& caller, const pb::Import& request,
                      pb::MutateResponse& response) {
  if (!IsSuperuser(caller)) return pb::NOT_PERMITTED;
  const auto is_valid = [&](const pb::Import::File& file) { return IsValidFile(file, request.parent()); };
  if (request.files().empty() || !std::ranges::all_of(request.files(), is_valid)) return pb::INVALID_ARGUMENT;
  std::optional<pb::Inode> parent = state.GetInode(request.parent());
  if (!parent) return IsHiddenPartition(request.parent()) ? pb::WRONG_PARTITION : pb::NOT_FOUND;
  if (!S_ISDIR(parent->attributes().mode())) return pb::NOT_DIRECTORY;
  const auto is_owned = [&](const pb::Import::File& file) {
    return OwnsName(state, parent->attributes(), file.name());
  };
  if (!std::ranges::all_of(request.files(), is_owned)) return pb::WRONG_PARTITION;

  const bool are_all_names_new = AreAllNamesNew(state, request);
  const Fid recorded_parent =
      rules::kInodesListParents.AppliesTo(state.entry_version()) ? GetDirectoryFid(request.parent()) : 0;
  const pb::InheritedAttributes inherited = GetInheritedAttributes(*parent);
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
    if (!ClaimImportedLine(state, file)) {
      item.set_error(pb::NOT_FOUND);
      continue;
    }
    item.set_fid(state.AllocateFid());
    PutStub(state, item.fid(), EncodeStub(file, item.fid(), recorded_parent, state.entry_time(), inherited.project()),
            inherited);
    entry.set_name(file.name());
    entry.set_fid(item.fid());
    state.PutEntry(request.parent(), entry);
    LogCreation(state, item.fid(), request.parent(), file.name());
    ++created_count;
  }
  if (created_count == 0) return pb::OK;
  RecordEntryChange(state, EntryChange::kAddition, *parent);
  parent->mutable_attributes()->clear_has_common_mtime();
  parent->mutable_attributes()->set_mtime(state.entry_time());
  parent->mutable_attributes()->set_ctime(state.entry_time());
  state.PutInode(*parent);
  pb::ShardCounters& counters = state.mutable_counters();
  counters.set_files(counters.files() + created_count);
  counters.set_archive_objects(counters.archive_objects() + created_count);
  return pb::OK;
}

}  // namespace firn::meta
