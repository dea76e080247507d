#include "meta/state/file_filter.h"

#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <clocale>

#include <absl/strings/ascii.h>

#include "common/access_time.h"

namespace firn::meta {
namespace {

// `?` and a bracket expression match one character of a UTF-8 name, and one byte of any other.
bool MatchesPattern(const std::string& pattern, const std::string& name) {
  const auto matches = [&] { return fnmatch(pattern.c_str(), name.c_str(), 0) == 0; };
  if (std::ranges::all_of(name, absl::ascii_isascii)) return matches();
  static const locale_t utf8_locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = uselocale(utf8_locale);
  const bool is_match = matches();
  uselocale(previous_locale);
  return is_match;
}

bool HasFileConditions(const pb::FileFilter& filter) {
  return filter.has_unused_since() || filter.has_min_size() || filter.state() != pb::FileFilter::ANY_STATE ||
         filter.has_volume();
}

bool HasState(const pb::Attributes& file, pb::FileFilter::State state) {
  switch (state) {
    case pb::FileFilter::RESIDENT:
      return !file.is_released();
    case pb::FileFilter::RELEASED:
      return file.is_released();
    case pb::FileFilter::DIRTY:
      return file.is_dirty();
    case pb::FileFilter::UNARCHIVED:
      return !file.is_archived() || file.is_dirty();
    default:
      return true;
  }
}

bool HasCopyOnVolume(const pb::Inode& inode, uint64_t volume) {
  return std::ranges::count(inode.hsm().object().locations(), volume, &pb::ArchiveLocation::volume) != 0;
}

}  // namespace

bool MatchesEntry(const pb::FileFilter& filter, const std::string& name, uint32_t type) {
  return (!filter.has_type() || filter.type() == type) && (type == S_IFREG || !HasFileConditions(filter)) &&
         (!filter.has_name_pattern() || MatchesPattern(filter.name_pattern(), name));
}

bool HasInodeConditions(const pb::FileFilter& filter) {
  return HasFileConditions(filter) || filter.has_uid() || filter.has_gid() || filter.has_unmodified_since() ||
         filter.has_modified_since();
}

bool MatchesInode(const pb::FileFilter& filter, const pb::Inode& inode, WallTime now) {
  const pb::Attributes& attributes = inode.attributes();
  return (!filter.has_uid() || attributes.uid() == filter.uid()) &&
         (!filter.has_gid() || attributes.gid() == filter.gid()) &&
         (!filter.has_unmodified_since() || attributes.mtime() <= filter.unmodified_since()) &&
         (!filter.has_modified_since() || attributes.mtime() > filter.modified_since()) &&
         (!filter.has_unused_since() || GetLatestPossibleUse(attributes, now) <= filter.unused_since()) &&
         attributes.size() >= filter.min_size() && HasState(attributes, filter.state()) &&
         (!filter.has_volume() || HasCopyOnVolume(inode, filter.volume()));
}

}  // namespace firn::meta
