#include "common/acl.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace firn {
namespace {

using enum AclEntry::Tag;

static_assert(std::endian::native == std::endian::little && sizeof(AclEntry) == 8, "AclEntry is the stored format");
constexpr std::string_view kVersionHeader("\2\0\0\0", 4);

bool IsValid(const std::vector<AclEntry>& entries) {
  const auto count_entries = [&](AclEntry::Tag tag) { return std::ranges::count(entries, tag, &AclEntry::tag); };
  const auto named_count = count_entries(kUser) + count_entries(kGroup);
  const auto mask_count = count_entries(kMask);
  return count_entries(kOwner) == 1 && count_entries(kOwningGroup) == 1 && count_entries(kOthers) == 1 &&
         (mask_count == 1 || mask_count + named_count == 0) && std::ssize(entries) == 3 + mask_count + named_count &&
         std::ranges::is_sorted(entries, {}, &AclEntry::tag) &&
         std::ranges::all_of(entries, [](const AclEntry& entry) { return entry.access_bits <= S_IRWXO; });
}

// Calls `visit(entry, shift)` for the entries that correspond to the owner, group and other bits of the mode. In a
// valid ACL the last but one is the mask or, if there is none, the owning group.
void VisitModeEntries(std::vector<AclEntry>& entries, auto visit) {
  visit(entries.front(), 6);
  visit(entries[entries.size() - 2], 3);
  visit(entries.back(), 0);
}

}  // namespace

std::vector<AclEntry> ParseAcl(std::string_view acl) {
  if (!acl.starts_with(kVersionHeader)) return {};
  acl.remove_prefix(kVersionHeader.size());
  if (acl.empty() || acl.size() % sizeof(AclEntry) != 0) return {};
  std::vector<AclEntry> entries(acl.size() / sizeof(AclEntry));
  std::memcpy(entries.data(), acl.data(), acl.size());
  if (!IsValid(entries)) entries.clear();
  return entries;
}

std::string GetAccessAcl(const pb::Attributes& attributes) {
  std::vector<AclEntry> entries = ParseAcl(attributes.access_acl());
  if (entries.empty()) return {};
  VisitModeEntries(entries,
                   [&](AclEntry& entry, int shift) { entry.access_bits = (attributes.mode() >> shift) & S_IRWXO; });
  return std::string(kVersionHeader)
      .append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(AclEntry));
}

void SetAccessAcl(std::string_view acl, pb::Attributes& attributes) {
  std::vector<AclEntry> entries = ParseAcl(acl);
  uint32_t mode = attributes.mode() & ~ACCESSPERMS;
  VisitModeEntries(entries, [&mode](const AclEntry& entry, int shift) { mode |= entry.access_bits << shift; });
  attributes.set_mode(mode);
  attributes.set_access_acl(entries.size() > 3 ? std::string(acl) : std::string());
}

void InheritAcl(std::string_view default_acl, uint32_t umask, pb::Attributes& attributes) {
  if (S_ISLNK(attributes.mode())) return;
  if (default_acl.empty()) return attributes.set_mode(attributes.mode() & ~(umask & ACCESSPERMS));
  const uint32_t requested_mode = attributes.mode();
  SetAccessAcl(default_acl, attributes);
  attributes.set_mode(attributes.mode() & requested_mode);
  if (S_ISDIR(requested_mode)) attributes.set_default_acl(std::string(default_acl));
}

}  // namespace firn
