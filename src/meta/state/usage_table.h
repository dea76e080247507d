#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "common/result.h"
#include "common/usage.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

class ShardState;

inline Charge GetCharge(const pb::Inode& inode) {
  return firn::GetCharge(inode.attributes(), inode.resident_bytes(), inode.is_charged_orphan());
}

// The usage of a shard's inodes, and the shard's copy of the quotas. Durable, and mirrored in memory on every replica.
//
// The store has one record for each Owner, from which the accounts' totals follow. The owners that changed last are
// in the header, which most entries write anyway. See journal/quotas.md.
class UsageTable {
 public:
  explicit UsageTable(ShardState& state) : state_(state) {}

  // Builds the mirror from the store.
  void Reload();

  // ShardState calls this for each inode that it writes or deletes.
  void RecordChange(Fid fid, const Charge& before, const Charge& after);

  // A store from before usage was kept is counted in FID order, while it is in use. A new one is counted at once.
  bool IsCounted(Fid fid) const;
  bool IsCountComplete() const;
  void CountInodes(uint32_t max_count);

  // Neither has an account without usage, or without limits.
  const absl::btree_map<Account, Usage>& GetAccounts() const { return accounts_; }
  const absl::btree_map<Account, pb::Quota>& GetQuotas() const { return quotas_; }
  Usage GetUsage(const Account& account) const;
  // Removes the record if `quota` has no limit.
  void PutQuota(const pb::Quota& quota);

  bool HasRoom(const Account& account, const Usage& growth) const;
  // QUOTA_EXCEEDED if the change would raise an account's usage above a limit.
  ErrorCode CheckChange(const Charge& before, const Charge& after) const;
  // The same for an inode that is to have `size`, and `owner` unless that is unset.
  ErrorCode CheckChange(const pb::Inode& inode, uint64_t size, std::optional<Owner> owner = std::nullopt) const;
  // What the accounts of `file` can still add, or UINT64_MAX without a limit.
  uint64_t GetFreeResidentBytes(const pb::Attributes& file) const { return GetHeadroom(file).resident_bytes; }
  // The offset below which all writes to a file fit, if one of its accounts has a limit on bytes or resident bytes.
  std::optional<uint64_t> GetSizeLimit(const pb::Attributes& file) const;
  uint64_t GetFreeBytes(const Account& account) const { return GetHeadroom(account).bytes; }

 private:
  // What can still be added to an account, or UINT64_MAX without a limit.
  struct Headroom {
    uint64_t files = UINT64_MAX;
    uint64_t bytes = UINT64_MAX;
    uint64_t resident_bytes = UINT64_MAX;
  };

  Headroom GetHeadroom(const Account& account) const;
  Headroom GetHeadroom(const pb::Attributes& file) const;
  // Updates the mirror, and returns the owner's new total.
  Usage AddToMirror(const Owner& owner, const Usage& delta);
  void AddUsage(const Owner& owner, const Usage& delta);

  ShardState& state_;
  absl::btree_map<Owner, Usage> owners_;
  absl::btree_map<Account, Usage> accounts_;
  absl::btree_map<Account, pb::Quota> quotas_;
};

}  // namespace firn::meta
