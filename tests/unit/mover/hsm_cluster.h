#pragma once

#include <memory>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "archive/archive_client.h"
#include "client/client.h"
#include "proto/meta_admin.pb.h"
#include "sim/runtime/world.h"

namespace firn::mover {

// A simulated cluster with the production code of every role, and one client.
class HsmClusterTest : public testing::Test {
 protected:
  using Files = std::vector<pb::HsmFile>;
  using Outcome = std::shared_ptr<std::optional<ErrorCode>>;

  static constexpr uint32_t kShardCount = 3;

  explicit HsmClusterTest(uint64_t seed = 1) : world(seed) {}

  // Starts the servers with `config`.
  void StartCluster();

  // Files with the content MakeContent(fid, size), spread over new directories, one on each shard.
  Files CreateFiles(size_t file_count, uint64_t size);
  static std::string MakeContent(Fid fid, uint64_t size);
  void WriteFile(Fid fid, uint64_t offset, std::string_view data);
  Task<Result<std::string>> ReadFile(Fid fid);
  void ExpectOriginalContent(const Files& files, uint64_t size);
  pb::Attributes GetAttributes(Fid fid);

  // Sends the request, and waits for its actions in the background. The outcome is the first error.
  Outcome StartRequest(pb::HsmVerb verb, const Files& files);
  ErrorCode WaitForOutcome(const Outcome& outcome, Duration timeout = 10min);
  ErrorCode RunRequest(pb::HsmVerb verb, const Files& files) { return WaitForOutcome(StartRequest(verb, files)); }
  void ArchiveAndRelease(const Files& files);
  Files CreateReleasedFiles(size_t file_count, uint64_t size);

  // Restarts the archive nodes, which empties their drives and resets their statistics.
  void UnloadDrives();

  // Sums over the shards and over the archive nodes.
  int64_t SumCounter(int64_t (pb::ShardCounters::*get_counter)() const);
  uint64_t SumArchiveStatistic(uint64_t (pb::ArchiveNodeStatus::*get_statistic)() const);

  sim::World world;
  ClusterConfig config = sim::MakeClusterConfig({.shard_count = kShardCount});
  std::vector<sim::Process*> meta_nodes;
  std::vector<sim::Process*> data_nodes;
  std::vector<sim::Process*> archive_nodes;
  std::vector<sim::Process*> movers;
  std::unique_ptr<Client> client;
  std::unique_ptr<ArchiveClient> archive;
  Caller caller;
  TaskScope tasks;

 private:
  Task<> CreateFile(pb::HsmFile& file, uint64_t size);
  Task<> WaitForActions(Files files, std::vector<pb::ItemResult> results, Outcome outcome);

  int directory_count_ = 0;
};

}  // namespace firn::mover
