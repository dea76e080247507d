#pragma once

#include "common/checksum.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

// True if the archive copy is of the current content.
inline bool IsArchivedAndClean(const pb::Inode& inode) {
  return inode.hsm().has_object() && inode.hsm().archived_data_version() == inode.attributes().data_version();
}

// True if the object was imported with one location, in one failure domain or without a checksum, and so still needs an
// archive.
inline bool NeedsOwnCopies(const pb::Inode& inode) {
  const pb::ArchiveObject& object = inode.hsm().object();
  return object.id().action_id() == 0 && (object.locations_size() == 1 || object.shares_domain() ||
                                          object.checksum() == kUnknownChecksum || object.is_checksum_computed());
}

}  // namespace firn::meta
