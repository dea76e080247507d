#include <sys/stat.h>

#include <list>

#include "client_fixture.h"
#include "common/partitions.h"
#include "meta/recovery/methods.h"
#include "meta/state_machine.h"
#include "meta/txn/methods.h"
#include "sim/runtime/memory_store.h"

namespace firn {
namespace {

constexpr ShardId kSourceShard = kFirstShard + 1;
constexpr ShardId kTargetShard = kFirstShard + 2;

// The parameter is the shard that takes its snapshot before the change. The other is asked only after the change.
class BackupCutTest : public ClientTest, public testing::WithParamInterface<ShardId> {
 protected:
  void Configure() override {
    config_.shard_count = kTargetShard;
    config_.feature_level = kSplitDirectoriesLevel;
  }

  void SetUp() override {
    ClientTest::SetUp();
    source_directory = CreateDirectory(first_, "source", kSourceShard);
    target_directory = CreateDirectory(first_, "target", kTargetShard);
    file = CreateFile(first_, "file", {}, source_directory);
    directory = Run(first_, first_->CreateDirectory(root_, source_directory, "directory", 0777, kSourceShard))->fid();
    world_.RunFor(1s);
    sim::Process& host = *meta_nodes_.front();
    operator_router_ =
        &host.Own(host.Invoke([&] { return std::make_unique<ShardRouter>(host.GetNetwork(), config_); }));
    request_.set_backup_id(1);
  }

  template <typename Request, typename Response>
  Response CallShard(ShardId shard, Method<Request, Response> method, const Request& request) {
    return *world_.Run(*meta_nodes_.front(),
                       operator_router_->Call(shard, method, request, kNoDeadline, kRequestTimeout));
  }

  void PrepareSnapshots() {
    for (const ShardId shard : {kFirstShard, kSourceShard, kTargetShard})
      CallShard(shard, methods::kPrepareSnapshot, request_);
  }

  void BackUpAround(FunctionRef<Status()> change) {
    PrepareSnapshots();
    CallShard(GetParam(), methods::kTakeSnapshot, request_);
    EXPECT_OK(change());
    world_.RunFor(1s);
    RestoreSnapshots();
  }

  void RestoreSnapshots() {
    std::map<ShardId, std::array<pb::Command, 3>> commands;
    for (const ShardId shard : {kFirstShard, kSourceShard, kTargetShard}) {
      const pb::TakeSnapshotResponse snapshot = CallShard(shard, methods::kTakeSnapshot, request_);
      for (const auto& intent : snapshot.committed_intents())
        commands[intent.shard()][2].mutable_recovery()->mutable_end_load()->add_committed_intents(intent.index());
      auto& [begin, load, end] = commands[shard];
      begin.mutable_recovery()->mutable_begin()->set_header(snapshot.header());
      pb::ReadSnapshotRequest read;
      read.set_backup_id(request_.backup_id());
      const pb::ReadSnapshotResponse response = CallShard(shard, methods::kReadSnapshot, read);
      for (const pb::BackupPage& page : response.pages())
        load.mutable_recovery()->mutable_load_pages()->add_pages(page.content());
      end.mutable_recovery()->mutable_end_load()->set_page_count(response.pages_size());
    }
    for (auto& [shard, shard_commands] : commands) {
      meta::ShardStateMachine& machine = restored_.try_emplace(shard, shard, stores_.emplace_back()).first->second;
      for (uint64_t index = 1; pb::Command & command : shard_commands) {
        WriteBatch batch;
        machine.Apply(index++, command, batch);
      }
      EXPECT_EQ(machine.GetState().header().recovery().phase(), pb::RecoveryState::RECONCILING);
      EXPECT_TRUE(machine.GetIntents().GetIntents().empty());
    }
  }

  const meta::ShardState& GetRestored(Fid fid) const { return restored_.at(GetShard(fid)).GetState(); }
  int CountNames(Fid parent, std::string_view name) const { return GetRestored(parent).GetEntry(parent, name) ? 1 : 0; }
  pb::Attributes GetRestoredAttributes(Fid fid) const {
    return GetRestored(fid).GetInode(fid).value_or(pb::Inode()).attributes();
  }

  Status RenameFile() { return Run(first_, first_->Rename(root_, source_directory, "file", target_directory, "file")); }

  Fid source_directory = 0;
  Fid target_directory = 0;
  Fid file = 0;
  Fid directory = 0;
  pb::SnapshotRequest request_;
  ShardRouter* operator_router_ = nullptr;
  std::list<sim::MemoryStore> stores_;
  std::map<ShardId, meta::ShardStateMachine> restored_;
};

TEST_P(BackupCutTest, RenamedFileHasOneName) {
  BackUpAround([this] { return RenameFile(); });
  EXPECT_EQ(CountNames(source_directory, "file") + CountNames(target_directory, "file"), 1);
}

TEST_P(BackupCutTest, MovedDirectoryHasOneNameInItsParent) {
  BackUpAround([this] {
    return Run(first_, first_->Rename(root_, source_directory, "directory", target_directory, "directory"));
  });
  EXPECT_EQ(CountNames(source_directory, "directory") + CountNames(target_directory, "directory"), 1);
  EXPECT_EQ(CountNames(GetRestoredAttributes(directory).parent(), "directory"), 1);
}

TEST_P(BackupCutTest, LinkCountEqualsTheNames) {
  BackUpAround([this] { return Run(first_, first_->Link(root_, file, target_directory, "link")).status(); });
  EXPECT_EQ(GetRestoredAttributes(file).link_count(), 1 + CountNames(target_directory, "link"));
}

TEST_P(BackupCutTest, NewDirectoryHasBothItsNameAndItsInodeOrNeither) {
  Fid created = 0;
  BackUpAround([&] {
    created = Run(first_, first_->CreateDirectory(root_, source_directory, "new", 0777, kTargetShard))->fid();
    return Status();
  });
  EXPECT_EQ(GetRestoredAttributes(created).fid() == created, CountNames(source_directory, "new") == 1);
}

TEST_P(BackupCutTest, SplitDirectoryHasAllItsPartitionsOrNone) {
  BackUpAround([this] { return Run(first_, first_->SplitDirectory(root_, source_directory)); });
  const Fid partition = GetPartitionFid(source_directory, kTargetShard);
  EXPECT_EQ(GetRestoredAttributes(source_directory).has_partitions(),
            GetRestoredAttributes(partition).has_partitions());
}

// The participant takes its snapshot with the intent, and commits that afterwards. The coordinator comes last.
TEST_P(BackupCutTest, AcknowledgedRenameIsInTheBackupAlthoughItsCommitIsLate) {
  world_.GetFabric().SetDelayFunction([](const sim::Message& message) {
    return message.method == methods::kFinishIntent.id ? Duration(500ms) : Duration::zero();
  });
  EXPECT_OK(RenameFile());
  BackUpAround([] { return Status(); });
  EXPECT_EQ(CountNames(source_directory, "file"), 0);
  EXPECT_EQ(CountNames(target_directory, "file"), 1);
}

INSTANTIATE_TEST_SUITE_P(FirstSnapshot, BackupCutTest, testing::Values(kSourceShard, kTargetShard));

}  // namespace
}  // namespace firn
