#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/usage.h"
#include "proto/meta.pb.h"
#include "proto/meta_state.pb.h"

// The stored form of an inode; see docs/reference/formats.md. Most files of a large namespace are idle released stubs,
// which take half the bytes of a pb::Inode.
namespace firn::meta {

// `inode` has neither a FID nor an archive_volume, and neither has the result of DecodeInode.
std::string EncodeInode(const pb::Inode& inode);
pb::Inode DecodeInode(std::string_view bytes);

// The value of pb::Inode::resident_bytes, which is not stored.
inline uint64_t GetResidentBytes(const pb::Inode& inode) {
  return inode.attributes().size() - inode.released_length() - inode.attributes().hole_bytes();
}

// The GetCharge of a stored inode. It builds no message for a stub.
Charge DecodeCharge(std::string_view bytes);

// The same for what an inode demands of other tables.
struct InodeReferences {
  uint64_t extent_count = 0;
  bool has_object = false;
};
InodeReferences DecodeReferences(std::string_view bytes);

// The released stub for `file`, whose object has the id (fid, 0, 0). No archive action has that id.
std::string EncodeImportedStub(const pb::Import::File& file, Fid parent, int64_t ctime, Fid project = 0);

}  // namespace firn::meta
