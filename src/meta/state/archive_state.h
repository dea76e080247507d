#pragma once

#include "proto/meta_state.pb.h"

namespace firn::meta {

// True if the archive copy is of the current content.
inline bool IsArchivedAndClean(const pb::Inode& inode) {
  return inode.hsm().has_object() && inode.hsm().archived_data_version() == inode.attributes().data_version();
}

}  // namespace firn::meta
