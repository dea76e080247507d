#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "archive/archive_client.h"
#include "archive/archive_server.h"
#include "archive/copy_descriptor.h"
#include "archive/inventory_digest.h"
#include "cluster/inventory_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "common/checksum.h"
#include "rpc/server.h"
#include "unit/storage/storage_test_support.h"

namespace firn {

// The one shard of a test cluster, as far as archive nodes see it.
class FakeObjectShard {
 public:
  explicit FakeObjectShard(Network& network) : server_(network) {
    ServeConstantHistory(server_);
    server_.Register(methods::kListObjects, [this](const CallContext&, auto& request) { return List(request); });
    server_.Register(methods::kListDigests, [this](const CallContext&, auto& request) { return List(request); });
    server_.Register(methods::kCheckObjects, [this](const CallContext&, auto& request) { return Check(request); });
    server_.Register(methods::kRelocateObjects, [this](const CallContext&, auto& request) { return Move(request); });
    server_.Register(methods::kDescribeObjects, [](const CallContext&, auto&) { return Describe(); });
  }

  std::map<Fid, pb::ArchiveObject> objects;
  std::set<Fid> garbage;  // Any other FID is pending.
  bool has_digests = true;

 private:
  Task<Result<pb::ListObjectsResponse>> List(const pb::ListObjectsRequest& request) {
    pb::ListObjectsResponse page;
    for (auto entry = objects.upper_bound(request.after_fid()); entry != objects.end() && page.objects_size() < 100;
         ++entry) {
      if (request.max_fid() != 0 && entry->first > request.max_fid()) break;
      *page.add_objects() = entry->second;
      page.set_last_fid(entry->first);
    }
    page.set_scanned_count(page.objects_size());
    co_return page;
  }

  Task<Result<pb::ListDigestsResponse>> List(const pb::ListDigestsRequest& request) {
    pb::ListDigestsResponse page;
    page.set_is_indexed(has_digests);
    for (const auto& [fid, object] : objects) {
      const uint64_t range = GetDigestRange(fid);
      if (!has_digests || range < request.first_range()) continue;
      if (page.entries().empty() || page.entries().rbegin()->range() != range) {
        if (page.entries_size() == 8) {
          page.set_next_range(range);
          break;
        }
        page.add_entries()->set_range(range);
      }
      AddToDigest(*page.mutable_entries()->rbegin()->mutable_digest(), ObjectId::FromProto(object.id()), object,
                  ObjectUse::kNamed, 1);
    }
    co_return page;
  }

  Task<Result<pb::CheckObjectsResponse>> Check(const pb::CheckObjectsRequest& request) {
    pb::CheckObjectsResponse response;
    for (const pb::ObjectId& id : request.objects()) {
      const pb::Verdict unnamed_verdict = garbage.contains(id.fid()) ? pb::VERDICT_GARBAGE : pb::VERDICT_PENDING;
      response.add_verdicts(objects.contains(id.fid()) ? pb::VERDICT_LIVE : unnamed_verdict);
    }
    co_return response;
  }

  static Task<Result<pb::DescribeObjectsResponse>> Describe() { co_return pb::DescribeObjectsResponse(); }

  Task<Result<pb::Empty>> Move(const pb::RelocateObjectsRequest& request) {
    for (const auto& relocation : request.relocations()) {
      if (!objects.contains(relocation.id().fid())) continue;
      auto& locations = *objects[relocation.id().fid()].mutable_locations();
      const auto location = std::ranges::find_if(locations, [&](const pb::ArchiveLocation& other) {
        return other.node() == relocation.location().node() || other.node() == relocation.replaced_node();
      });
      if (location != locations.end()) {
        *location = relocation.location();
      } else if (locations.size() == 1) {
        *locations.Add() = relocation.location();
      }
    }
    co_return pb::Empty();
  }

  RpcServer server_;
};

// The sizes of test objects by their numbers. An object's number determines its id and content.
using ObjectSizes = std::map<uint64_t, uint64_t>;

inline ObjectSizes MakeObjects(uint64_t first, uint64_t count, uint64_t size) {
  ObjectSizes sizes;
  while (count > 0) sizes[first + --count] = size;
  return sizes;
}

inline ObjectId MakeObjectId(uint64_t number) { return {MakeFid(kFirstShard, number), 7, 1}; }

inline pb::CopyDescriptor MakeDescriptor(uint64_t number, uint64_t size) {
  pb::CopyDescriptor descriptor;
  *descriptor.mutable_id() = MakeObjectId(number).ToProto();
  descriptor.set_size(size);
  descriptor.set_name(fmt::format("file{}", number));
  return descriptor;
}

inline Task<Status> AppendObjects(VolumeWriter& writer, ObjectSizes sizes) {
  for (const auto& [number, size] : sizes) {
    const std::string content = MakeContent(number, size);
    for (uint64_t offset = 0; offset == 0 || offset < size; offset += kMaxChunkSize) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await writer.Append(MakeDescriptor(number, size), content.substr(offset, kMaxChunkSize)));
    }
  }
  co_return Status();
}

inline Task<Status> WriteImportedVolume(Disk& disk, uint64_t number, std::string content) {
  FIRN_CO_RETURN_IF_ERROR(co_await disk.CreateDirectory("imported"));
  const auto file = co_await disk.OpenFile(fmt::format("imported/{}", number), Disk::OpenMode::kCreate);
  FIRN_CO_RETURN_IF_ERROR(file);
  co_return co_await (*file)->WriteAndSync(0, std::move(content));
}

// Two archive nodes, a fake shard and a mover's client.
struct ArchiveCluster {
  static constexpr NodeId kFirstNode = 2;
  static constexpr NodeId kSecondNode = 3;
  using FlushedCopies = std::vector<VolumeWriter::FlushedCopy>;

  static ClusterConfig MakeConfig(uint32_t drives_per_node = 2, uint64_t volume_size = 64 * kMiB) {
    ClusterConfig config = sim::MakeClusterConfig({.meta_count = 1, .data_count = 0, .shard_count = 1});
    config.archive_drive_count = 2 * drives_per_node;
    config.archive_bandwidth = 16 * kMiB;
    config.archive_volume_size = volume_size;
    config.purge_delay = 1s;
    return config;
  }

  explicit ArchiveCluster(ClusterConfig cluster_config = MakeConfig(), uint64_t seed = 1)
      : world(seed), config(std::move(cluster_config)) {
    world.RunFor(1s);
  }

  template <typename T>
  T RunOnMover(Task<T> task) {
    return world.Run(mover, std::move(task));
  }

  Task<Result<FlushedCopies>> WriteCopies(NodeId node, ObjectSizes sizes) {
    const Result<std::unique_ptr<VolumeWriter>> writer = co_await client.OpenWriter(node, GetNow() + 60s);
    FIRN_CO_RETURN_IF_ERROR(writer);
    FIRN_CO_RETURN_IF_ERROR(co_await AppendObjects(**writer, std::move(sizes)));
    co_return co_await (*writer)->Flush();
  }

  // Writes the objects to both nodes, and then has the shard name them.
  Task<Status> ArchiveObjects(ObjectSizes sizes) {
    std::map<Fid, pb::ArchiveObject> objects;
    for (NodeId node : {kFirstNode, kSecondNode}) {
      const Result<FlushedCopies> copies = co_await WriteCopies(node, sizes);
      FIRN_CO_RETURN_IF_ERROR(copies);
      for (const VolumeWriter::FlushedCopy& copy : *copies) {
        FIRN_CO_RETURN_IF_ERROR(copy.status);
        pb::ArchiveObject& object = objects[copy.id.fid];
        *object.mutable_id() = copy.id.ToProto();
        object.set_size(sizes.at(copy.id.fid - MakeFid(kFirstShard, 0)));
        object.set_checksum(copy.checksum);
        *object.add_locations() = copy.location;
      }
    }
    shard.objects.merge(objects);
    co_return Status();
  }
  void Archive(ObjectSizes sizes) {
    const Status status = RunOnMover(ArchiveObjects(std::move(sizes)));
    ASSERT_TRUE(status.ok()) << status.ToString();
  }

  const pb::ArchiveObject& GetObject(uint64_t number) { return shard.objects.at(MakeObjectId(number).fid); }
  const pb::ArchiveLocation& GetLocation(NodeId node, uint64_t number) {
    return GetObject(number).locations(static_cast<int>(node - kFirstNode));
  }
  CopyToRead GetCopy(NodeId node, uint64_t number) {
    return {MakeObjectId(number), GetLocation(node, number).offset(), GetObject(number).size(),
            GetObject(number).checksum()};
  }

  // Reads copies of one volume in the given order. Returns the first error, and compares the content otherwise.
  Task<Status> ReadCopies(NodeId node, std::vector<uint64_t> numbers) {
    const auto reader = co_await client.OpenReader(node, GetLocation(node, numbers[0]).volume(), GetNow() + 60s);
    FIRN_CO_RETURN_IF_ERROR(reader);
    for (uint64_t number : numbers) (*reader)->Enqueue({GetCopy(node, number)});
    std::string content;
    for (size_t index = 0; index < numbers.size();) {
      const Result<std::vector<CopyPiece>> pieces = co_await (*reader)->ReadNext();
      FIRN_CO_RETURN_IF_ERROR(pieces);
      for (const CopyPiece& piece : *pieces) {
        FIRN_CO_RETURN_IF_ERROR(piece.status);
        EXPECT_EQ(piece.offset, content.size());
        if (piece.offset == 0) EXPECT_EQ(piece.descriptor.value().name(), MakeDescriptor(numbers[index], 0).name());
        content += piece.data;
        if (!piece.is_last) continue;
        EXPECT_TRUE(std::exchange(content, {}) == MakeContent(numbers[index], GetObject(numbers[index]).size()));
        ++index;
      }
    }
    EXPECT_TRUE((co_await (*reader)->ReadNext())->empty());
    co_return Status();
  }
  ErrorCode Read(NodeId node, std::vector<uint64_t> numbers) {
    return RunOnMover(ReadCopies(node, std::move(numbers))).code();
  }

  ErrorCode Confirm(NodeId node, uint64_t number) {
    return RunOnMover(client.ConfirmCopies(node, {GetObject(number)}, 1s))->front().code();
  }
  void Purge(NodeId node, const ObjectSizes& sizes) {
    std::vector<ObjectId> ids;
    for (const auto& [number, size] : sizes) ids.push_back(MakeObjectId(number));
    ASSERT_TRUE(
        world.Run(meta, ArchiveClient::Create(meta.GetNetwork(), config)->PurgeObjects(node, ids, {}, 1s)).ok());
  }
  pb::ArchiveNodeStatus GetNodeStatus(NodeId node) { return *RunOnMover(client.GetNodeStatus(node, 1s)); }

  // Both nodes hold exactly the shard's objects, intact and where the shard expects them.
  void ExpectConsistent() {
    for (NodeId node : {kFirstNode, kSecondNode}) {
      const pb::ListCopiesResponse page =
          *world.Run(ArchiveClient::Create(world.GetNetwork(), config)->ListCopies(node, {}, 1s));
      ASSERT_EQ(page.copies_size(), shard.objects.size()) << node;
      std::map<uint64_t, std::vector<uint64_t>> volumes;
      for (const pb::ListCopiesResponse::Copy& copy : page.copies()) {
        const uint64_t number = copy.id().fid() - MakeFid(kFirstShard, 0);
        EXPECT_FALSE(copy.is_bad());
        EXPECT_EQ(copy.location().SerializeAsString(), GetLocation(node, number).SerializeAsString());
        volumes[copy.location().volume()].push_back(number);
      }
      for (const auto& [volume, numbers] : volumes) EXPECT_EQ(Read(node, numbers), pb::OK);
      EXPECT_EQ(world.GetNode(node).GetDisk().ListAllFiles().size(), volumes.size());
    }
  }

  sim::Process& AddArchiveNode(NodeId node) {
    return world.AddNode(config, node, [this](Environment& environment) {
      if (FindNode(config, environment.node)->archive.kind == ArchiveBackendConfig::Kind::kSimulated)
        return StartArchiveServer(environment);
      return StartArchiveServerWithBackend(environment,
                                           world.GetNode(environment.node).GetObjectStore().Connect(*environment.disk));
    });
  }

  sim::World world;
  ClusterConfig config;
  sim::Process& meta = world.AddNode(config, 1);
  FakeObjectShard& shard = meta.Own(std::make_unique<FakeObjectShard>(meta.GetNetwork()));
  std::vector<sim::Process*> nodes = {&AddArchiveNode(kFirstNode), &AddArchiveNode(kSecondNode)};
  sim::Process& mover = world.AddNode(config, 4);
  ArchiveClient& client = mover.Own(ArchiveClient::Create(mover.GetNetwork(), config));
};

class ArchiveTest : public testing::Test, public ArchiveCluster {};

}  // namespace firn
