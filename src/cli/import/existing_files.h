#pragma once

#include "proto/meta.pb.h"

// Whether an existing file is the one that a manifest's line describes. A shard has compared the size and the checksum,
// or without a checksum the mtime.
namespace firn {

// `object` is the file's imported object, or null if an archive or an undelete has given it another. Without a checksum
// the content is that of `line` only if the locations or the line's record show it.
bool HasContentOfLine(const pb::ArchiveObject* object, const pb::Import::File& line);

bool HasOwnerAndMode(const pb::Attributes& attributes, const pb::Import::File& line);

}  // namespace firn
