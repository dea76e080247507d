#include "cli/import/existing_files.h"

#include <sys/stat.h>

#include <algorithm>

#include "archive/imported_volume.h"
#include "common/checksum.h"

namespace firn {
namespace {

bool HasLocation(const pb::Import::File& line, const pb::ArchiveLocation& location) {
  return std::ranges::any_of(line.locations(), [&](const pb::ArchiveLocation& other) {
    if (other.node() != location.node()) return false;
    if (location.has_site_object()) return other.site_object().key() == location.site_object().key();
    return other.volume() == location.volume() && other.offset() == location.offset();
  });
}

}  // namespace

bool HasContentOfLine(const pb::ArchiveObject* object, const pb::Import::File& line) {
  int imported_count = 0;
  if (object != nullptr) {
    for (const pb::ArchiveLocation& location : object->locations()) {
      if (!IsImportedVolume(location.volume())) continue;
      if (!HasLocation(line, location)) return false;
      ++imported_count;
    }
  }
  if (line.only_compares() || imported_count == line.locations_size()) return true;
  // If no location of the object has moved, the line has one that was never imported.
  return line.checksum() != kUnknownChecksum && (object == nullptr || imported_count < object->locations_size());
}

bool HasOwnerAndMode(const pb::Attributes& attributes, const pb::Import::File& line) {
  return attributes.uid() == line.uid() && attributes.gid() == line.gid() &&
         (attributes.mode() & ALLPERMS) == line.mode();
}

}  // namespace firn
