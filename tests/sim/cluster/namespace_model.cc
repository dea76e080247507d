#include "sim/cluster/namespace_model.h"

#include <sys/stat.h>

#include "common/checksum.h"
#include "common/coding.h"

namespace firn::sim {

NamespaceModel::NamespaceModel() { inodes_[kRootFid] = {S_IFDIR | S_ISVTX | ACCESSPERMS, 2, kRootFid}; }

std::vector<ErrorCode> NamespaceModel::GetErrors(const Operation& operation) const {
  std::vector<ErrorCode> errors;
  const auto require_inode = [&](Fid fid) {
    if (fid != 0 && !Exists(fid)) errors.insert(errors.end(), {pb::NOT_FOUND, pb::STALE});
  };
  require_inode(operation.parent);
  require_inode(operation.target_parent);
  const Fid entry = FindEntry(operation.parent, operation.name);
  switch (operation.kind) {
    case OperationKind::kLink:
      require_inode(operation.fid);
      [[fallthrough]];
    case OperationKind::kCreate:
    case OperationKind::kUndelete:
    case OperationKind::kMakeDirectory:
      if (entry != 0) errors.push_back(pb::ALREADY_EXISTS);
      break;
    case OperationKind::kUnlink:
    case OperationKind::kRemoveDirectory:
      if (entry == 0) {
        errors.push_back(pb::NOT_FOUND);
      } else if (operation.fid != 0 && entry != operation.fid) {
        errors.push_back(pb::ENTRY_CHANGED);
      } else {
        AddRemovalErrors(entry, operation.kind == OperationKind::kRemoveDirectory, errors);
      }
      break;
    case OperationKind::kRename:
      AddRenameErrors(operation, errors);
      break;
    default:
      require_inode(operation.fid);
  }
  return errors;
}

void NamespaceModel::AddRemovalErrors(Fid fid, bool expects_directory, std::vector<ErrorCode>& errors) const {
  if (IsDirectory(fid) != expects_directory) errors.push_back(expects_directory ? pb::NOT_DIRECTORY : pb::IS_DIRECTORY);
  if (HasEntries(fid)) errors.push_back(pb::NOT_EMPTY);
}

void NamespaceModel::AddRenameErrors(const Operation& rename, std::vector<ErrorCode>& errors) const {
  const Fid source = FindEntry(rename.parent, rename.name);
  const Fid target = FindEntry(rename.target_parent, rename.target_name);
  if (source == 0) return errors.push_back(pb::NOT_FOUND);
  if (target != 0 && rename.no_replace) errors.push_back(pb::ALREADY_EXISTS);
  if (target == source) return;
  if (IsWithin(rename.target_parent, source)) errors.push_back(pb::INVALID_ARGUMENT);
  if (target != 0) AddRemovalErrors(target, IsDirectory(source), errors);
}

void NamespaceModel::Apply(const Operation& operation) {
  switch (operation.kind) {
    case OperationKind::kCreate:
    case OperationKind::kUndelete:
    case OperationKind::kMakeDirectory:
      inodes_[operation.fid] = operation.kind != OperationKind::kMakeDirectory ? Inode{S_IFREG | operation.mode, 0, 0}
                                                                               : Inode{S_IFDIR | operation.mode, 1, 0};
      [[fallthrough]];
    case OperationKind::kLink:
      return AddEntry(operation.parent, operation.name, operation.fid);
    case OperationKind::kUnlink:
    case OperationKind::kRemoveDirectory:
      return RemoveEntry(operation.parent, operation.name);
    case OperationKind::kRename: {
      const Fid source = FindEntry(operation.parent, operation.name);
      const Fid target = FindEntry(operation.target_parent, operation.target_name);
      if (source == target) return;
      if (target != 0) RemoveEntry(operation.target_parent, operation.target_name);
      RemoveEntry(operation.parent, operation.name, /*keeps_inode=*/true);
      return AddEntry(operation.target_parent, operation.target_name, source);
    }
    default: {
      uint32_t& mode = inodes_.at(operation.fid).mode;
      mode = (mode & S_IFMT) | operation.mode;
    }
  }
}

void NamespaceModel::AddEntry(Fid parent, const std::string& name, Fid fid) {
  entries_[{parent, name}] = fid;
  ++inodes_.at(fid).link_count;
  if (!IsDirectory(fid)) return;
  inodes_.at(fid).parent = parent;
  ++inodes_.at(parent).link_count;
}

void NamespaceModel::RemoveEntry(Fid parent, const std::string& name, bool keeps_inode) {
  const Fid fid = entries_.extract({parent, name}).mapped();
  if (IsDirectory(fid)) --inodes_.at(parent).link_count;
  const uint32_t link_count = --inodes_.at(fid).link_count;
  if (!keeps_inode && (link_count == 0 || IsDirectory(fid))) inodes_.erase(fid);
}

bool NamespaceModel::IsSearchDenied(const Operation& lookup) const {
  return lookup.is_unprivileged && Exists(lookup.parent) && (inodes_.at(lookup.parent).mode & S_IXOTH) == 0;
}

Fid NamespaceModel::FindEntry(Fid parent, const std::string& name) const {
  const auto entry = entries_.find({parent, name});
  return entry == entries_.end() ? 0 : entry->second;
}

bool NamespaceModel::MatchesAttributes(const pb::Attributes& attributes) const {
  const auto inode = inodes_.find(attributes.fid());
  if (inode == inodes_.end()) return attributes.link_count() == 0;
  return attributes.mode() == inode->second.mode && attributes.link_count() == inode->second.link_count &&
         attributes.parent() == inode->second.parent;
}

// A page may be shorter than its limit, but it skips no name, and it ends the listing only if no name follows.
bool NamespaceModel::MatchesPage(const Operation& listing) const {
  if (!Exists(listing.parent)) return false;
  auto entry = entries_.upper_bound({listing.parent, listing.name});
  const auto is_at_end = [&] { return entry == entries_.end() || entry->first.first != listing.parent; };
  for (const DirectoryPage::Entry& listed : listing.page.entries) {
    if (is_at_end() || entry->first.second != listed.name || entry->second != listed.fid) return false;
    if (IsDirectory(listed.fid) != S_ISDIR(listed.type)) return false;
    ++entry;
  }
  return listing.page.is_last_page ? is_at_end() : !listing.page.entries.empty();
}

bool NamespaceModel::IsDirectory(Fid fid) const { return Exists(fid) && S_ISDIR(inodes_.at(fid).mode); }

bool NamespaceModel::HasEntries(Fid directory) const {
  const auto entry = entries_.lower_bound({directory, ""});
  return entry != entries_.end() && entry->first.first == directory;
}

bool NamespaceModel::IsWithin(Fid fid, Fid ancestor) const {
  while (fid != ancestor && fid != kRootFid && Exists(fid)) fid = inodes_.at(fid).parent;
  return fid == ancestor;
}

uint64_t NamespaceModel::GetHash() const {
  std::string bytes;
  for (const auto& [key, fid] : entries_) {
    AppendBigEndian(bytes, key.first);
    AppendBigEndian(bytes, fid);
    bytes += key.second;
  }
  for (const auto& [fid, inode] : inodes_) AppendBigEndian(bytes, inode.mode);
  return ComputeHash(bytes);
}

std::string NamespaceModel::ToString() const {
  std::string text;
  for (const auto& [key, fid] : entries_) {
    const Inode& inode = inodes_.at(fid);
    text += fmt::format("  {}/{} = {} mode {:o} links {}\n", FormatFid(key.first), key.second, FormatFid(fid),
                        inode.mode, inode.link_count);
  }
  return text;
}

}  // namespace firn::sim
