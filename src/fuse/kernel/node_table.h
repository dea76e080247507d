#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/ids.h"

namespace firn {

class StateArchive;

// Names an inode of the kernel: a FID, or an alias of one. An alias has its FID's shard.
using Node = Fid;

// Names a dentry by its parent and its name.
using EntryKey = std::pair<Node, std::string>;

// The kernel allows a directory only one dentry. Moving that dentry during a lookup fails with ESTALE if a lock is
// busy, and a rename between two names of one inode succeeds without a request. So no application's lookup
// returns a directory's node under a second name: a directory that another mount has moved gets an alias. See
// journal/directory-nodes.md.
class NodeTable {
 public:
  // Bounds a walk toward the root.
  static constexpr size_t kMaxDepth = 2048;

  static bool IsAlias(Node node) { return (node & kAliasBits) == kAliasBits; }

  // False for an alias that the kernel has forgotten, which GetFid does not accept.
  bool IsKnown(Node node) const { return !IsAlias(node) || Contains(node); }
  Fid GetFid(Node node) const { return IsAlias(node) ? nodes_.at(node).fid : node; }

  // Whether both keys are one name of one directory, perhaps through different nodes.
  bool IsSameName(const EntryKey& first, const EntryKey& second) const {
    return first.second == second.second && IsKnown(first.first) && IsKnown(second.first) &&
           GetFid(first.first) == GetFid(second.first);
  }

  // Whether the kernel has `node`, for a directory other than the root or an alias.
  bool Contains(Node node) const { return nodes_.contains(node); }
  // The name under which lookups return `node`.
  std::optional<EntryKey> FindKey(Node node) const { return Contains(node) ? nodes_.at(node).key : std::nullopt; }

  // Whether the kernel's dentry under that name is still that of `node`.
  bool IsHashed(Node node) const { return Contains(node) && nodes_.at(node).key && nodes_.at(node).is_hashed; }
  // For a reply that gives `key` the inode `node`, or none if that is 0.
  void RecordEntry(const EntryKey& key, Node node);

  // The last known name of the dentry of `node`, or null. Valid until the next change. These can form a loop.
  const EntryKey* FindLocation(Node node) const;
  // The directory of that dentry.
  std::optional<Fid> FindParentFid(Node node) const;
  // These names from the root down to the directory `node`. Unset if one is unknown.
  std::optional<std::filesystem::path> FindPath(Node node) const;
  // The reverse, through hashed dentries.
  std::optional<Node> FindDirectory(const std::filesystem::path& path) const;
  // The nodes that a lookup of `key` can return.
  absl::InlinedVector<Node, 1> FindNodes(const EntryKey& key) const;
  // The same under all nodes of the directory whose FID is in `name`.
  absl::InlinedVector<Node, 1> FindNodesByFid(const EntryKey& name) const;

  // `fid` and its aliases.
  absl::InlinedVector<Node, 1> ListNodes(Fid fid) const;

  // Each counts one lookup of the returned node, which Forget releases.
  Node AddDirectory(const EntryKey& key, Fid fid);
  // A node that no other lookup returns, so that what the kernel concludes about it has no effect.
  Node AddPlaceholder(Fid fid);

  // For a symbolic link, a FIFO, a socket or a device.
  void AddSpecialFile(Fid fid) { ++special_files_[fid].lookup_count; }

  // The last attributes that the kernel has got for `node`, if that is a directory or a special file. The shards remove
  // those with their last name, even if they are open.
  struct LastStatus {
    struct stat status = {};
    bool has_xattrs = false;
    std::string access_acl;  // As in pb::Attributes.

    void Transfer(auto& archive) { archive(status, has_xattrs, access_acl); }
  };
  void RecordStatus(Node node, const LastStatus& status);
  const LastStatus* FindStatus(Node node) const;

  void Forget(Node node, uint64_t lookup_count);

  // For a change that the kernel is about to make to its dentries. `moved_node` is 0 if it is unknown.
  void RecordRemoval(const EntryKey& key);
  void RecordRename(Node moved_node, const EntryKey& source, const EntryKey& target);

  // For DentryMover. BeginMove counts a lookup of `key` that returns `node`. It is then unknown where the dentry is, so
  // no other lookup returns the node until EndMove.
  void BeginMove(Node node, const EntryKey& key);
  void EndMove(Node node, const EntryKey& key);

  size_t GetSize() const { return nodes_.size(); }

  void Transfer(StateArchive& archive);

 private:
  static constexpr Fid kAliasCount = Fid{1} << 24;
  static constexpr Fid kAliasBits = (Fid{1} << kFidSequenceBits) - kAliasCount;

  struct Record {
    Fid fid = 0;
    uint64_t lookup_count = 0;
    std::optional<EntryKey> key;  // Unset if no lookup may return the node again.
    EntryKey location;            // The last value of `key`.
    bool is_hashed = true;
    LastStatus status;

    void Transfer(auto& archive) { archive(fid, lookup_count, key, location, is_hashed, status); }
  };

  struct SpecialFile {
    uint64_t lookup_count = 0;
    LastStatus status;

    void Transfer(auto& archive) { archive(lookup_count, status); }
  };

  Node AddAlias(Fid fid);
  // Makes `node` the one that a lookup of `key` returns for its FID.
  void SetKey(Node node, const EntryKey& key);
  void IndexNode(Node node, const EntryKey& key);
  void ClearKey(Node node, Record& record);

  absl::flat_hash_map<Node, Record> nodes_;  // Directories and aliases.
  absl::flat_hash_map<Fid, SpecialFile> special_files_;
  std::optional<LastStatus> root_status_;
  absl::flat_hash_map<EntryKey, absl::InlinedVector<Node, 1>> nodes_by_key_;  // Ordered by their distinct FIDs.
  absl::btree_set<std::pair<Fid, Node>> aliases_;
  uint64_t alias_count_ = 0;
};

}  // namespace firn
