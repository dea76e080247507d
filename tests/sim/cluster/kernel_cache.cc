#include "sim/cluster/kernel_cache.h"

#include "io/notifier.h"

namespace firn::sim {
namespace {

constexpr Duration kMaxInvalidationDelay = 5ms;

}  // namespace

Task<> KernelCache::InvalidateLease(pb::Lease lease, uint64_t /*kernel_call_id*/) {
  co_await Sleep(GetRandomDuration(0ns, kMaxInvalidationDelay));
  if (lease.bits() == pb::LEASE_LOOKUP) names_.erase({lease.fid(), lease.name()});
  if ((lease.bits() & (pb::LEASE_ATTR | pb::LEASE_PERM)) != 0) inodes_.erase(lease.fid());
  // A cached name skips the search permission check.
  if ((lease.bits() & pb::LEASE_PERM) != 0) {
    std::erase_if(names_, [&lease](const auto& name) { return name.first.first == lease.fid(); });
  }
}

Task<> KernelCache::InvalidateShard(ShardId shard) {
  co_await Sleep(GetRandomDuration(0ns, kMaxInvalidationDelay));
  std::erase_if(names_, [shard](const auto& name) { return GetShard(name.first.first) == shard; });
  std::erase_if(inodes_, [shard](const auto& inode) { return GetShard(inode.first) == shard; });
}

void KernelCache::AddName(Fid parent, const std::string& name, const InodeInfo& inode) {
  names_[{parent, name}] = {inode.attributes.fid(), inode.name_expiry};
}

std::optional<InodeInfo> KernelCache::FindName(Fid parent, const std::string& name) const {
  const auto entry = names_.find({parent, name});
  if (entry == names_.end() || GetNow() >= entry->second.expiry) return std::nullopt;
  return FindInode(entry->second.fid);
}

std::optional<InodeInfo> KernelCache::FindInode(Fid fid) const {
  const auto inode = inodes_.find(fid);
  if (inode == inodes_.end() || GetNow() >= inode->second.attributes_expiry) return std::nullopt;
  return inode->second;
}

}  // namespace firn::sim
