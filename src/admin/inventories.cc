// The requests behind the two kinds of Inventory.
#include <span>

#include "admin/storage_check.h"
#include "archive/archive_methods.h"
#include "archive/imported_volume.h"
#include "archive/redundancy.h"
#include "cluster/chunk_placement.h"
#include "cluster/cluster_map.h"
#include "cluster/meta_methods.h"
#include "common/escape.h"
#include "data/data_methods.h"

namespace firn {
namespace {

ItemId ToItemId(const pb::ChunkId& id) { return {id.fid(), id.epoch(), id.nonce()}; }
ItemId ToItemId(const pb::ObjectId& id) { return {id.fid(), id.action_id(), id.attempt()}; }
pb::ChunkId ToChunkId(const ItemId& id) { return std::make_from_tuple<ChunkId>(id).ToProto(); }
pb::ObjectId ToObjectId(const ItemId& id) { return std::make_from_tuple<ObjectId>(id).ToProto(); }

ItemPage MakePage(std::vector<StorageItem> items, bool is_last_page) {
  if (is_last_page || items.empty()) return {std::move(items)};
  const ItemId last_id = items.back().id;
  return {std::move(items), last_id};
}

template <typename Response>
Result<std::vector<pb::Verdict>> ExtractVerdicts(const Result<Response>& response) {
  FIRN_RETURN_IF_ERROR(response);
  std::vector<pb::Verdict> verdicts;
  for (int verdict : response->verdicts()) verdicts.push_back(static_cast<pb::Verdict>(verdict));
  return verdicts;
}

std::string_view DescribeFault(RedundancyFault fault) {
  switch (fault) {
    case RedundancyFault::kNone:
      return {};
    case RedundancyFault::kSingleCopy:
      return "has only one copy";
    case RedundancyFault::kSharedDomain:
      return "has both copies in one failure domain";
  }
  return {};
}

class ChunkInventory : public Inventory {
 public:
  explicit ChunkInventory(FsckContext& context) : context_(context) {}

  Role GetNodeRole() const override { return kDataRole; }

  std::string FormatId(const ItemId& id) const override {
    const auto& [fid, epoch, nonce] = id;
    return fmt::format("chunk {:#x} (epoch {}) of inode {:#x}", nonce, epoch, fid);
  }

  Task<Result<ItemPage>> ListReferenced(ShardId shard, ItemId after) override {
    pb::ListChunksRequest request;
    if (after != ItemId()) *request.mutable_after() = ToChunkId(after);
    const auto response = co_await context_.CallShard(shard, methods::kListChunks, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    std::vector<StorageItem> items;
    for (const pb::ChunkId& chunk : response->chunks()) {
      items.push_back({.id = ToItemId(chunk), .nodes = GetChunkReplicas(context_.GetMap(), ChunkId::FromProto(chunk))});
    }
    co_return MakePage(std::move(items), response->is_last_page());
  }

  Task<Result<ItemPage>> ListStored(NodeId node, ItemId after) override {
    pb::ListStoredChunksRequest request;
    if (after != ItemId()) *request.mutable_after() = ToChunkId(after);
    request.set_verify_content(context_.GetOptions().verify_content);
    const auto response = co_await context_.CallStorageNode(node, methods::kListStoredChunks, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    std::vector<StorageItem> items;
    for (const auto& chunk : response->chunks())
      items.push_back({.id = ToItemId(chunk.id()), .is_bad = chunk.is_bad(), .is_quarantined = chunk.is_quarantined()});
    co_return MakePage(std::move(items), response->is_last_page());
  }

  Task<Result<std::vector<pb::Verdict>>> GetVerdicts(ShardId shard, std::vector<ItemId> ids) override {
    pb::CheckChunksRequest request;
    for (const ItemId& id : ids) *request.add_chunks() = ToChunkId(id);
    co_return ExtractVerdicts(co_await context_.CallShard(shard, methods::kCheckChunks, std::move(request)));
  }

 private:
  FsckContext& context_;
};

class ObjectInventory : public Inventory {
 public:
  explicit ObjectInventory(FsckContext& context) : context_(context) {}

  Role GetNodeRole() const override { return kArchiveRole; }

  std::string FormatId(const ItemId& id) const override {
    const auto& [fid, action_id, attempt] = id;
    return fmt::format("archive object {}.{} of inode {:#x}", action_id, attempt, fid);
  }

  Task<Result<ItemPage>> ListReferenced(ShardId shard, ItemId after) override {
    pb::ListObjectsRequest request;
    request.set_after_fid(std::get<0>(after));
    const auto response = co_await context_.CallShard(shard, methods::kListObjects, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    ItemPage page;
    if (response->last_fid() != 0) page.cursor = ItemId{response->last_fid(), 0, 0};
    for (const pb::ArchiveObject& object : response->objects()) {
      StorageItem item{.id = ToItemId(object.id()), .size_and_checksum = {object.size(), object.checksum()}};
      for (const pb::ArchiveLocation& location : object.locations()) {
        if (!IsSyntheticVolume(location.volume())) item.nodes.push_back(location.node());
      }
      item.redundancy_fault = DescribeFault(FindRedundancyFault(context_.GetMap(), object));
      page.items.push_back(std::move(item));
    }
    co_return page;
  }

  Task<Result<ItemPage>> ListStored(NodeId node, ItemId after) override {
    if (!checked_nodes_.contains(node)) FIRN_CO_RETURN_IF_ERROR(co_await CheckVolumes(node));
    pb::ListCopiesRequest request;
    if (after != ItemId()) *request.mutable_after() = ToObjectId(after);
    auto response = co_await context_.CallStorageNode(node, methods::kListCopies, request);
    FIRN_CO_RETURN_IF_ERROR(response);
    FIRN_CO_RETURN_IF_ERROR(co_await CheckSiteObjects(node, *response));
    std::vector<StorageItem> items;
    for (const auto& copy : response->copies()) {
      items.push_back({.id = ToItemId(copy.id()),
                       .size_and_checksum = {copy.size(), copy.checksum()},
                       .is_bad = copy.is_bad(),
                       .is_quarantined = copy.is_quarantined()});
    }
    co_return MakePage(std::move(items), response->is_last_page());
  }

  Task<Result<std::vector<pb::Verdict>>> GetVerdicts(ShardId shard, std::vector<ItemId> ids) override {
    pb::CheckObjectsRequest request;
    for (const ItemId& id : ids) *request.add_objects() = ToObjectId(id);
    co_return ExtractVerdicts(co_await context_.CallShard(shard, methods::kCheckObjects, std::move(request)));
  }

 private:
  // A node with a back end lists its copies from its own record, which this brings up to date.
  Task<Status> CheckVolumes(NodeId node) {
    pb::CheckVolumesRequest request;
    request.set_request_id(request_id_);
    while (true) {
      const auto response = co_await context_.CallStorageNode(node, methods::kCheckVolumes, request);
      if (response.ok()) checked_nodes_.insert(node);
      if (response.code() != pb::BUSY) co_return response.status();
    }
  }

  // The node looks at a site object only for a restore. Marks those of `page` as bad that are absent or of another
  // size, but only once another one has shown that the store is the right one.
  Task<Status> CheckSiteObjects(NodeId node, pb::ListCopiesResponse& page) {
    std::vector<pb::ListCopiesResponse::Copy*> copies;
    for (auto& copy : *page.mutable_copies()) {
      if (copy.location().has_site_object() && copy.size() > 0 && !copy.is_bad()) copies.push_back(&copy);
    }
    for (size_t begin = 0; begin < copies.size(); begin += kKeysPerRequest) {
      const auto batch = std::span(copies).subspan(begin, std::min(kKeysPerRequest, copies.size() - begin));
      pb::SiteObjectSizesRequest request;
      for (const auto* copy : batch) request.add_keys(copy->location().site_object().key());
      const auto response =
          co_await context_.CallStorageNode(node, methods::kGetSiteObjectSizes, request, /*is_slow=*/true);
      if (!response.ok())
        context_.AddError(fmt::format("cannot look up imported objects: {}", response.status().message()));
      FIRN_CO_RETURN_IF_ERROR(response);
      for (int index = 0; auto* copy : batch) {
        copy->set_is_bad(index >= response->sizes_size() || response->sizes(index).size() != copy->size());
        ++index;
        if (!copy->is_bad()) nodes_with_site_objects_.insert(node);
      }
    }
    if (copies.empty() || nodes_with_site_objects_.contains(node)) co_return Status();
    context_.AddError(fmt::format(
        "the imported object {} is absent or has another size, and no other shows that the store is the right one",
        EscapeName(copies.front()->location().site_object().key())));
    co_return pb::UNAVAILABLE;
  }

  static constexpr size_t kKeysPerRequest = 256;

  FsckContext& context_;
  const uint64_t request_id_ = GetRandom();
  std::set<NodeId> checked_nodes_;
  std::set<NodeId> nodes_with_site_objects_;
};

}  // namespace

Task<> CheckChunks(FsckContext& context) {
  ChunkInventory inventory(context);
  const StorageCounts counts = co_await CompareInventories(context, inventory);
  context.GetReport().set_scanned_chunks(counts.referenced);
  context.GetReport().set_quarantined_chunks(counts.quarantined);
  context.GetReport().set_leaked_chunks(counts.leaked);
  context.GetReport().set_missing_chunks(counts.missing);
}

Task<> CheckArchiveObjects(FsckContext& context) {
  ObjectInventory inventory(context);
  const StorageCounts counts = co_await CompareInventories(context, inventory);
  context.GetReport().set_scanned_archive_objects(counts.referenced);
  context.GetReport().set_quarantined_archive_objects(counts.quarantined);
  context.GetReport().set_leaked_archive_objects(counts.leaked);
  context.GetReport().set_missing_archive_objects(counts.missing);
}

}  // namespace firn
