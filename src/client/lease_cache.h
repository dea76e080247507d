#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/directory_subscriptions.h"
#include "client/expiring_map.h"
#include "client/own_removals.h"
#include "client/types.h"

namespace firn {

inline constexpr uint32_t kAttributeLeases = pb::LEASE_ATTR | pb::LEASE_PERM;

// A part of a file's layout, and the values that LEASE_LAYOUT covers with it.
struct LayoutWindow {
  pb::Layout layout;
  uint64_t size = 0;
  uint64_t data_version = 0;
  uint64_t layout_generation = 0;

  static std::shared_ptr<const LayoutWindow> FromResponse(const pb::GetInodeResponse& response);
};

// What one shard has leased to the client. Eviction needs no message: an unused lease lapses at the server.
class LeaseCache {
 public:
  struct Name {
    Fid fid = 0;  // 0 if the name is absent.
    uint32_t type = 0;
    TimePoint expiry;
    uint64_t listing_id = 0;    // For an absent name, the LEASE_LIST that covers it.
    uint32_t lookup_count = 0;  // Consecutive lookup requests that have found this FID, or the name absent.
  };

  LeaseCache(const ClientOptions& options, Duration lease_duration);

  // Pointers are valid until the cache next changes. All of these return nothing without a current lease and
  // a current session lease.
  const Name* FindName(Fid parent, std::string_view name);
  const pb::Attributes* FindPermissions(Fid fid, TimePoint* expiry = nullptr);
  const pb::Attributes* FindAttributes(Fid fid);
  std::optional<InodeInfo> FindInode(Fid fid, uint32_t required_bits = kAttributeLeases);
  std::shared_ptr<const LayoutWindow> FindLayout(Fid fid, uint64_t offset);
  const std::string* FindSymlinkTarget(Fid fid);

  // Ignores the session lease, so the result can be outdated if the client has been out of reach of the leader.
  const Name* FindLeasedName(Fid parent, std::string_view name);
  // What the name referred to when last seen, with or without a lease. Good enough for the FID that a mutation
  // expects, because the shard checks it.
  const Name* FindHint(Fid parent, std::string_view name);
  void StoreHint(Fid parent, const pb::DirectoryEntry& entry);
  void EraseName(Fid parent, std::string_view name);
  void EraseInode(Fid fid) { inodes_.Erase(fid); }
  void EraseLayout(Fid fid) { layouts_.Erase(fid); }

  // These enclose a request that removes or renames the file `fid`; see OwnRemovals.
  void BeginRemoval(Fid fid);
  void EndRemoval(Fid fid, TimePoint end_time) { own_removals_.End(fid, end_time); }

  // Whether `directory` is contended, or another client has lately changed a name in it that this one had cached.
  bool IsChangedByOthers(Fid directory) { return shared_directories_.Find(directory) != nullptr; }

  DirectorySubscriptions& GetSubscriptions() { return subscriptions_; }

  // Whether a CacheObserver may no longer keep anything, although this cache may still answer.
  bool IsSessionLeaseEnding() const { return session_expiry_ - kLeaseMargin <= GetNow(); }
  void RenewSessionLease(TimePoint expiry) { session_expiry_ = std::max(session_expiry_, expiry); }

  // Removes the leases from `grant` that a revocation or an own removal may have overtaken. `send_time` is that of the
  // request's first attempt.
  void RemoveRevokedLeases(pb::LeaseGrant& grant, TimePoint send_time) const;

  // Each stores what the response's grant covers.
  void Store(const pb::LookupRequest& request, const pb::LookupResponse& response, TimePoint expiry);
  void Store(const pb::GetInodeRequest& request, const pb::GetInodeResponse& response, TimePoint expiry);
  void Store(const pb::ReadDirectoryRequest& request, const pb::ReadDirectoryResponse& response, TimePoint expiry);

  void Revoke(const pb::Revocation& revocation);
  void EvictExpired();

  // For a new term or session, whose revocation sequences start again.
  void Clear();

  void Transfer(auto& archive) { archive(own_removals_); }

 private:
  struct Inode {
    pb::Attributes attributes;
    std::string symlink_target;
    TimePoint attributes_expiry;
    TimePoint permissions_expiry;
    uint64_t listing_id = 0;  // Identifies an unbroken series of LEASE_LIST grants; 0 after a revocation.
  };
  struct Layouts {
    std::map<uint64_t, std::shared_ptr<const LayoutWindow>> windows;  // By first offset; all of one generation.
    TimePoint expiry;
  };

  TimePoint GetAttributesExpiry(const Inode& inode) const;
  // Valid until the next call.
  const std::string& MakeNameKey(Fid parent, std::string_view name);
  Inode* StoreInode(const pb::Attributes& attributes, uint32_t bits, TimePoint expiry);
  Name& StoreName(Fid parent, const pb::DirectoryEntry& entry, TimePoint expiry);
  void StorePath(const pb::GetInodeRequest& request, const pb::GetInodeResponse& response, TimePoint expiry);
  void StoreLayout(const pb::GetInodeResponse& response, TimePoint expiry);

  ExpiringMap<std::string, Name> names_;
  std::string name_key_;  // Reused, so that a search allocates nothing.
  ExpiringMap<Fid, Inode> inodes_;
  ExpiringMap<Fid, Layouts> layouts_;
  DirectorySubscriptions subscriptions_;
  ExpiringMap<Fid, bool> shared_directories_;
  OwnRemovals own_removals_;
  uint64_t last_listing_id_ = 0;
  TimePoint session_expiry_;

  std::deque<pb::Revocation> recent_revocations_;
  uint64_t highest_sequence_ = 0;
  uint64_t highest_discarded_sequence_ = 0;  // Of those that no longer fit in recent_revocations_.
};

}  // namespace firn
