#include "meta/hsm/detached_objects.h"

#include <algorithm>

#include "common/command_rules.h"
#include "common/generation.h"
#include "meta/hsm/records.h"
#include "meta/state/deletions.h"

namespace firn::meta::hsm {
namespace {

pb::DetachedObject GetDetachedObject(const ShardState& state, const pb::ObjectId& object) {
  return state.GetRecord<pb::DetachedObject>(MakeDetachedObjectKey(object)).value_or(pb::DetachedObject());
}

bool IsRecoverable(const ShardState& state, const pb::DetachedObject& record) {
  return record.has_object() && !HasExpired(state, record.purge_clock_ns());
}

Fid GetObjectFid(const pb::ArchiveObject& object) { return object.id().fid(); }

}  // namespace

std::string MakeDetachedObjectKey(const pb::ObjectId& object) {
  return MakeKey(Table::kDetachedObject, object.fid(), object.action_id(), object.attempt());
}

void DetachObject(ShardState& state, const pb::Inode& inode, const std::string& deletion_key) {
  pb::DetachedObject record;
  *record.mutable_object() = GetObject(inode);
  record.set_purge_clock_ns(state.header().purge_clock_ns());
  if (record.object().id().action_id() == 0 &&
      rules::kDetachedImportsNameTheirDeletion.AppliesTo(state.entry_version()))
    record.set_deletion_key(deletion_key);
  state.Put(MakeDetachedObjectKey(record.object().id()), record.SerializeAsString());
}

std::string GetDeletionKey(const ShardState& state, const pb::ObjectId& object) {
  return GetDetachedObject(state, object).deletion_key();
}

bool HasDeletedObject(const ShardState& state, const pb::ObjectId& object) {
  return GetDetachedObject(state, object).has_object();
}

std::optional<pb::ArchiveObject> FindDeletedObject(const ShardState& state, const pb::ObjectId& object) {
  pb::DetachedObject record = GetDetachedObject(state, object);
  return IsRecoverable(state, record) ? std::optional(std::move(*record.mutable_object())) : std::nullopt;
}

void AttachObject(ShardState& state, pb::Inode& inode) {
  const pb::ObjectId id = inode.hsm().object().id();
  pb::DetachedObject record = GetDetachedObject(state, id);
  // A copy may have been relocated since a transaction checked the undelete.
  if (record.has_object()) *inode.mutable_hsm()->mutable_object() = record.object();
  RemovePurgeRecord(state, id);
  state.mutable_counters().set_archive_objects(state.header().counters().archive_objects() + 1);
  RecordObjectOwner(state, inode);
}

void RecordObjectOwner(ShardState& state, const pb::Inode& inode) {
  pb::DetachedObject record;
  record.set_owner(inode.attributes().fid());
  state.Put(MakeDetachedObjectKey(inode.hsm().object().id()), record.SerializeAsString());
}

uint32_t GetLastDetachedGeneration(const ShardState& state, Fid fid) {
  uint32_t generation = 0;
  const std::string prefix = MakeKey(Table::kDetachedObject, fid);
  state.Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view key, std::string_view /*value*/) {
    generation = GetGeneration(ObjectId{.fid = fid, .action_id = GetKeyInteger(key, 1)});
    return true;
  });
  return generation;
}

std::optional<pb::Inode> FindObjectOwner(const ShardState& state, const pb::ObjectId& object) {
  std::optional<pb::Inode> inode = state.GetInode(object.fid());
  if (!inode || inode->attributes().link_count() == 0 || !NamesObject(*inode, object))
    inode = state.GetInode(GetDetachedObject(state, object).owner());
  return inode && NamesObject(*inode, object) ? std::move(inode) : std::nullopt;
}

void ChangeDeletedObject(ShardState& state, const pb::ObjectId& object, FunctionRef<void(pb::ArchiveObject&)> change) {
  pb::DetachedObject record = GetDetachedObject(state, object);
  if (!record.has_object()) return;
  change(*record.mutable_object());
  state.Put(MakeDetachedObjectKey(object), record.SerializeAsString());
}

void MergeDetachedObjects(const ShardState& state, Fid after_fid, int max_count, pb::ListObjectsResponse& page) {
  const std::string end = GetPrefixEnd(page.last_fid() == 0 ? MakeKey(Table::kDetachedObject)
                                                            : MakeKey(Table::kDetachedObject, page.last_fid()));
  std::vector<std::pair<Fid, pb::DetachedObject>> records;
  state.Scan(GetPrefixEnd(MakeKey(Table::kDetachedObject, after_fid)), end,
             [&](std::string_view key, std::string_view value) {
               // The next page starts at the next FID.
               const Fid fid = GetKeyInteger(key, 0);
               if (std::ssize(records) >= max_count && records.back().first != fid) return false;
               records.emplace_back(fid, ParseStored<pb::DetachedObject>(value));
               return true;
             });
  auto& objects = *page.mutable_objects();
  if (std::ssize(records) >= max_count) {
    page.set_last_fid(records.back().first);
    objects.erase(std::ranges::upper_bound(objects, page.last_fid(), {}, GetObjectFid), objects.end());
  }
  for (auto& [fid, record] : records) {
    if (IsRecoverable(state, record)) {
      *objects.Add() = std::move(*record.mutable_object());
    } else if (const std::optional<pb::Inode> owner = state.GetInode(record.owner())) {
      // After a new archive, the owner has an object under its own FID.
      if (owner->hsm().object().id().fid() == fid) *objects.Add() = GetObject(*owner);
    }
  }
  std::sort(objects.pointer_begin(), objects.pointer_end(), [](const auto* first, const auto* second) {
    return ObjectId::FromProto(first->id()) < ObjectId::FromProto(second->id());
  });
}

}  // namespace firn::meta::hsm
