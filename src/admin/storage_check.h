#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "admin/fsck_context.h"
#include "proto/meta_admin.pb.h"

namespace firn {

// The fields of a ChunkId or an ObjectId, in their sort order. The first is the FID.
using ItemId = std::tuple<Fid, uint64_t, uint64_t>;

// A chunk or an archive object, as a shard references it or as a node stores it.
struct StorageItem {
  ItemId id;
  std::pair<uint64_t, uint64_t> size_and_checksum;  // Zero where the shard does not know them.
  std::vector<NodeId> nodes;                        // Of a referenced item: those that must store it.
  std::string_view redundancy_fault;  // Of a referenced item: how `nodes` fall short. Empty if they do not.
  bool is_bad = false;
  bool is_quarantined = false;  // Of a stored item.
};

struct ItemPage {
  std::vector<StorageItem> items;  // In id order.
  std::optional<ItemId> cursor;    // `after` for the next page; absent at the end.
};

// One of the two kinds of stored items.
class Inventory {
 public:
  virtual ~Inventory() = default;

  virtual Role GetNodeRole() const = 0;
  virtual std::string FormatId(const ItemId& id) const = 0;
  virtual Task<Result<ItemPage>> ListReferenced(ShardId shard, ItemId after) = 0;
  virtual Task<Result<ItemPage>> ListStored(NodeId node, ItemId after) = 0;
  // At most kMaxBatchSize ids. Changes nothing.
  virtual Task<Result<std::vector<pb::Verdict>>> GetVerdicts(ShardId shard, std::vector<ItemId> ids) = 0;
};

struct StorageCounts {
  uint64_t referenced = 0;
  uint64_t leaked = 0;
  uint64_t quarantined = 0;
  uint64_t missing = 0;
};

// Merges each shard's sorted references with each node's sorted items, so it holds only pages and suspects.
Task<StorageCounts> CompareInventories(FsckContext& context, Inventory& inventory);

}  // namespace firn
