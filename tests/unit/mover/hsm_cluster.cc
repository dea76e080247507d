#include "unit/mover/hsm_cluster.h"

#include <random>

#include "archive/archive_server.h"
#include "cluster/meta_methods.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "data/data_server.h"
#include "meta/meta_server.h"
#include "mover/mover.h"

namespace firn::mover {
namespace {

constexpr size_t kConcurrentCreateCount = 64;

}  // namespace

void HsmClusterTest::StartCluster() {
  meta_nodes = world.AddNodes(config, kMetaRole, StartMetaServer);
  data_nodes = world.AddNodes(config, kDataRole, StartDataServer);
  archive_nodes = world.AddNodes(config, kArchiveRole, StartArchiveServer);
  movers = world.AddNodes(config, kMoverRole, StartMover);
  client = std::make_unique<Client>(world.GetNetwork(), config);
  archive = ArchiveClient::Create(world.GetNetwork(), config);
  world.RunFor(5s);
}

HsmClusterTest::Files HsmClusterTest::CreateFiles(size_t file_count, uint64_t size) {
  std::vector<Fid> directories;
  for (ShardId shard = kFirstShard; shard < kFirstShard + kShardCount; ++shard) {
    const std::string name = fmt::format("directory{}", directory_count_++);
    directories.push_back(world.Run(client->CreateDirectory(caller, kRootFid, name, 0777, shard))->fid());
  }
  Files files(file_count);
  TaskScope creates;
  for (size_t index = 0; index < file_count; ++index) {
    files[index].set_parent(directories[index % directories.size()]);
    files[index].set_name(fmt::format("file{}", index));
    world.Run(creates.WaitUntilAtMost(kConcurrentCreateCount));
    creates.Spawn(CreateFile(files[index], size));
  }
  world.Run(creates.WaitUntilAtMost(0));
  return files;
}

Task<> HsmClusterTest::CreateFile(pb::HsmFile& file, uint64_t size) {
  const Result<OpenedFile> opened = co_await client->CreateFile(caller, file.parent(), file.name(), 0644);
  file.set_fid(opened->attributes.fid());
  EXPECT_TRUE((co_await client->Write(opened->handle, 0, MakeContent(file.fid(), size))).ok());
  EXPECT_TRUE((co_await client->Close(opened->handle)).ok());
}

std::string HsmClusterTest::MakeContent(Fid fid, uint64_t size) {
  std::minstd_rand generator(fid);
  std::string content(size, '\0');
  for (char& byte : content) byte = static_cast<char>(generator() % 255 + 1);
  return content;
}

void HsmClusterTest::WriteFile(Fid fid, uint64_t offset, std::string_view data) {
  const FileHandle handle = world.Run(client->Open(caller, fid, kWriteAccess))->handle;
  EXPECT_TRUE(world.Run(client->Write(handle, offset, data)).ok());
  EXPECT_TRUE(world.Run(client->Close(handle)).ok());
}

Task<Result<std::string>> HsmClusterTest::ReadFile(Fid fid) {
  const Result<OpenedFile> opened = co_await client->Open(caller, fid, kReadAccess);
  FIRN_CO_RETURN_IF_ERROR(opened);
  Result<std::string> content = co_await client->Read(opened->handle, 0, opened->attributes.size());
  FIRN_CO_RETURN_IF_ERROR(co_await client->Close(opened->handle));
  co_return content;
}

void HsmClusterTest::ExpectOriginalContent(const Files& files, uint64_t size) {
  for (const pb::HsmFile& file : files) {
    ASSERT_FALSE(GetAttributes(file.fid()).is_released()) << file.name();
    ASSERT_TRUE(*world.Run(ReadFile(file.fid())) == MakeContent(file.fid(), size)) << file.name();
  }
}

pb::Attributes HsmClusterTest::GetAttributes(Fid fid) {
  return world.Run(client->GetAttributes(caller, fid))->attributes;
}

HsmClusterTest::Outcome HsmClusterTest::StartRequest(pb::HsmVerb verb, const Files& files) {
  const auto outcome = std::make_shared<std::optional<ErrorCode>>();
  tasks.Spawn(WaitForActions(files, world.Run(client->RequestHsm(caller, verb, files)), outcome));
  return outcome;
}

Task<> HsmClusterTest::WaitForActions(Files files, std::vector<pb::ItemResult> results, Outcome outcome) {
  ErrorCode first_error = pb::OK;
  std::vector<Task<Status>> waits;
  for (size_t index = 0; index < files.size(); ++index) {
    if (first_error == pb::OK) first_error = results[index].error();
    if (results[index].action_id() != 0)
      waits.push_back(client->WaitForAction(files[index].fid(), results[index].action_id()));
  }
  const std::vector<Status> statuses = co_await WhenAll(std::move(waits));
  for (const Status& status : statuses) {
    if (first_error == pb::OK) first_error = status.code();
  }
  *outcome = first_error;
}

ErrorCode HsmClusterTest::WaitForOutcome(const Outcome& outcome, Duration timeout) {
  return world.RunUntil([&outcome] { return outcome->has_value(); }, timeout) ? **outcome : pb::TIMED_OUT;
}

void HsmClusterTest::ArchiveAndRelease(const Files& files) {
  ASSERT_EQ(RunRequest(pb::HSM_ARCHIVE, files), pb::OK);
  ASSERT_EQ(RunRequest(pb::HSM_RELEASE, files), pb::OK);
}

HsmClusterTest::Files HsmClusterTest::CreateReleasedFiles(size_t file_count, uint64_t size) {
  Files files = CreateFiles(file_count, size);
  ArchiveAndRelease(files);
  return files;
}

void HsmClusterTest::UnloadDrives() {
  for (sim::Process* node : archive_nodes) node->Restart();
  world.RunFor(5s);
}

int64_t HsmClusterTest::SumCounter(int64_t (pb::ShardCounters::*get_counter)() const) {
  int64_t sum = 0;
  for (ShardId shard = kFirstShard; shard < kFirstShard + kShardCount; ++shard) {
    const Result<pb::ShardStatus> status =
        world.Run(client->GetRouter().Call(shard, methods::kGetShardStatus, {}, GetNow() + kRequestTimeout));
    sum += (status->counters().*get_counter)();
  }
  return sum;
}

uint64_t HsmClusterTest::SumArchiveStatistic(uint64_t (pb::ArchiveNodeStatus::*get_statistic)() const) {
  uint64_t sum = 0;
  for (sim::Process* node : archive_nodes) {
    sum += ((*world.Run(archive->GetNodeStatus(node->GetNodeId(), kRequestTimeout))).*get_statistic)();
  }
  return sum;
}

}  // namespace firn::mover
