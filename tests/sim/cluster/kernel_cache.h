#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "client/types.h"

namespace firn::sim {

// Stands in for the kernel's caches above a mount's client: it keeps names and attributes as long as the client
// allows, and its invalidations take time.
class KernelCache final : public CacheObserver {
 public:
  Task<> InvalidateLease(pb::Lease lease, uint64_t kernel_call_id) override;
  Task<> InvalidateShard(ShardId shard) override;

  void AddName(Fid parent, const std::string& name, const InodeInfo& inode);
  void AddInode(const InodeInfo& inode) { inodes_[inode.attributes.fid()] = inode; }
  void EraseInode(Fid fid) { inodes_.erase(fid); }

  std::optional<InodeInfo> FindName(Fid parent, const std::string& name) const;
  std::optional<InodeInfo> FindInode(Fid fid) const;

 private:
  struct Name {
    Fid fid;
    TimePoint expiry;
  };

  std::map<std::pair<Fid, std::string>, Name> names_;
  std::map<Fid, InodeInfo> inodes_;
};

}  // namespace firn::sim
