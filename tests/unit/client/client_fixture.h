#pragma once

#include <map>
#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "archive/archive_server.h"
#include "client/client.h"
#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "mover/mover.h"
#include "sim/runtime/world.h"

#define EXPECT_OK(...) EXPECT_EQ(::firn::GetStatus(__VA_ARGS__).ToString(), "OK")

namespace firn {

// A simulated cluster of real servers with two clients, `first_` and `second_`, each on a machine of its own.
class ClientTest : public testing::Test {
 protected:
  // A client and its machine.
  struct Host {
    sim::Process* process = nullptr;
    Client* client = nullptr;
    std::map<MethodId, int> request_counts;

    Client* operator->() const { return client; }
  };

  ClientTest() = default;
  // `router_` takes its first map from `config`, and so sees no change by Configure.
  explicit ClientTest(ClusterConfig config) : config_(std::move(config)) {}

  static ClusterConfig MakeConfig(ShardId shard_count, FeatureLevel feature_level) {
    ClusterConfig config = sim::MakeClusterConfig();
    config.shard_count = shard_count;
    config.feature_level = feature_level;
    return config;
  }

  void SetUp() override {
    config_.archive_mount_latency = 100ms;
    Configure();
    meta_nodes_ = world_.AddNodes(config_, kMetaRole, StartMetaServer);
    data_nodes_ = world_.AddNodes(config_, kDataRole, StartDataServer);
    world_.AddNodes(config_, kArchiveRole, StartArchiveServer);
    movers_ = world_.AddNodes(config_, kMoverRole, StartMover);
    StartClient(first_, "first", first_options_, first_clock_);
    StartClient(second_, "second", {});
    world_.GetFabric().SetFilter([this](const sim::Message& message) {
      for (Host* host : {&first_, &second_}) {
        if (&message.source == host->process) ++host->request_counts[message.method];
      }
      return !filter_ || filter_(message);
    });
    world_.RunFor(5s);
  }

  // Changes config_, first_options_ or first_clock_ before the cluster starts.
  virtual void Configure() {}

  void StartClient(Host& host, std::string name, ClientOptions options, sim::ProcessClock clock = {}) {
    host.process = &world_.AddProcess({.name = std::move(name), .clock = clock});
    host.client = &host.process->Own(host.process->Invoke(
        [&] { return std::make_unique<Client>(host.process->GetNetwork(), config_, std::move(options)); }));
  }

  template <typename T>
  T Run(Host& host, Task<T> task) {
    return world_.Run(*host.process, std::move(task));
  }

  // Runs `task` and returns the number of requests that it sent to shards, without polls.
  template <typename T>
  int CountRequests(Host& host, Task<T> task) {
    host.request_counts.clear();
    EXPECT_OK(Run(host, std::move(task)));
    auto& counts = host.request_counts;
    return counts[methods::kLookup.id] + counts[methods::kGetInode.id] + counts[methods::kReadDirectory.id] +
           counts[methods::kMutate.id];
  }

  Fid CreateDirectory(Host& host, std::string_view name, ShardId shard, uint32_t mode = 0777) {
    return Run(host, host->CreateDirectory(root_, kRootFid, name, mode, shard))->fid();
  }

  Fid CreateFile(Host& host, std::string_view name, std::string_view content = {}, Fid parent = kRootFid) {
    const OpenedFile file = *Run(host, host->CreateFile(root_, parent, name, 0644));
    EXPECT_OK(Run(host, host->Write(file.handle, 0, content)));
    EXPECT_OK(Run(host, host->Close(file.handle)));
    return file.attributes.fid();
  }

  FileHandle Open(Host& host, Fid fid, uint32_t access_bits = kReadAccess | kWriteAccess) {
    return Run(host, host->Open(root_, fid, access_bits))->handle;
  }

  std::string ReadFile(Host& host, Fid fid) {
    const FileHandle handle = Open(host, fid, kReadAccess);
    std::string content = *Run(host, host->Read(handle, 0, kGiB));
    EXPECT_OK(Run(host, host->Close(handle)));
    return content;
  }

  Status Truncate(Host& host, Fid fid, uint64_t size) {
    pb::SetAttributes change;
    change.set_fid(fid);
    change.set_size(size);
    return Run(host, host->SetAttributes(root_, change)).status();
  }

  // Waits for the action, if the request starts one.
  ErrorCode RunHsm(Host& host, pb::HsmVerb verb, Fid fid) {
    pb::HsmFile file;
    file.set_fid(fid);
    const pb::ItemResult result = Run(host, host->RequestHsm(root_, verb, {file})).at(0);
    return result.error() != pb::OK ? result.error() : Run(host, host->WaitForAction(fid, result.action_id())).code();
  }

  pb::ShardStatus GetShardStatus(ShardId shard) {
    return *world_.Run(router_.Call(shard, methods::kGetShardStatus, pb::Empty(), GetNow() + kRequestTimeout));
  }

  sim::Process& GetLeader(ShardId shard) { return world_.GetNode(GetShardStatus(shard).leader()); }

  std::string MakeContent(size_t size) {
    std::string content(size, '\0');
    for (char& byte : content) byte = static_cast<char>(1 + GetRandom() % 255);
    return content;
  }

  Function<bool(const sim::Message&)> filter_;  // Drops a message by returning false.
  ClusterConfig config_ = sim::MakeClusterConfig();
  ClientOptions first_options_;
  sim::ProcessClock first_clock_;
  Host first_;
  Host second_;
  const Caller root_;
  sim::World world_;
  ShardRouter router_{world_.GetNetwork(), config_};
  std::vector<sim::Process*> meta_nodes_;
  std::vector<sim::Process*> data_nodes_;
  std::vector<sim::Process*> movers_;
};

}  // namespace firn
