#include "meta/namespace/undelete.h"

#include "archive/imported_volume.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
#include "meta/recovery/recovery.h"
#include "meta/state/deletions.h"
#include "state_machine_fixture.h"

namespace firn::meta {
namespace {

constexpr uint64_t kRetention = 100;
constexpr NodeId kArchiveNode = 7;

class UndeleteTest : public StateMachineFixture {
 protected:
  const ShardState& GetState() const { return machine.GetState(); }

  // Returns the id of the object.
  pb::ObjectId CreateArchivedFile(const std::string& name) {
    pb::Command command = MakeRequest();
    pb::Import& import = *command.mutable_mutate()->mutable_mutation()->mutable_import_files();
    import.set_parent(kRootFid);
    pb::Import::File& file = *import.add_files();
    file.set_name(name);
    file.set_size(1000);
    file.set_mode(0600);
    file.set_checksum(1);
    file.add_locations()->set_node(kArchiveNode);
    file.mutable_locations(0)->set_volume(MakeImportedVolumeId(kArchiveNode, 1, false));
    return hsm::GetObject(GetInode(Apply(command).mutate().items(0).fid())).id();
  }

  // Returns the request that undeletes the name.
  pb::Undelete Remove(const std::string& name, uint32_t uid = 0) {
    const pb::DirectoryEntry entry = GetEntry(kRootFid, name);
    EXPECT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, entry), uid)).error(), pb::OK);
    pb::Undelete request;
    request.set_parent(kRootFid);
    request.set_type(entry.type());
    *request.mutable_id() = DecodeDeletionKey(MakeDeletionKey(kRootFid, name, last_index));
    request.mutable_id()->set_fid(entry.fid());
    return request;
  }

  ErrorCode Undelete(const pb::Undelete& request, uint32_t uid = 0) {
    return Apply(MakeRequest(PlanUndelete(GetState(), request, /*keeps_parent_mtime=*/false), uid)).error();
  }

  // Returns the index of the intent.
  uint64_t Prepare(const pb::Undelete& request) {
    pb::Command command;
    *command.mutable_prepare()->mutable_steps() =
        PlanUndelete(GetState(), request, /*keeps_parent_mtime=*/false)->steps;
    command.mutable_prepare()->mutable_steps()->RemoveLast();
    EXPECT_EQ(Apply(command).prepare().check_results().error(), pb::OK);
    return last_index;
  }

  void FinishIntent(uint64_t index, bool commit) {
    pb::Command command;
    command.mutable_finish_intent()->set_index(index);
    command.mutable_finish_intent()->set_commit(commit);
    Apply(command);
  }

  void AdvanceClock(uint64_t duration_ns, uint64_t retention_ns = kRetention) {
    pb::Command command;
    command.mutable_hsm()->set_advance_purge_clock_ns(duration_ns);
    command.mutable_hsm()->set_retention_ns(retention_ns);
    Apply(command);
  }

  void TrimQueues(uint64_t limit, uint64_t guaranteed_count = 0) {
    pb::Command command;
    pb::TrimDeletionsCommand& trim = *command.mutable_hsm()->mutable_trim_deletions();
    trim.mutable_queue_limits()->Resize(4, limit);
    UserQueueLimits limits;
    using enum DeletionQueue;
    for (const DeletionQueue kind : {kStructure, kFormerNames, kOtherFiles, kRecentEmptyFiles})
      limits[kind] = {limit, guaranteed_count};
    UserQueues queues;
    EXPECT_FALSE(ReadUserQueues(GetState(), queues));
    for (const auto& queue : PlanUserTrims(GetState(), queues, limits)) *trim.add_user_queues() = queue;
    Apply(command);
  }

  void OpenRootToAll() {
    pb::Command command = MakeRequest();
    pb::SetAttributes& change = *command.mutable_mutate()->mutable_mutation()->mutable_set_attributes();
    change.set_fid(kRootFid);
    change.set_mode(0777);
    EXPECT_EQ(Apply(command).error(), pb::OK);
  }

  std::vector<pb::Undelete> CreateAndRemoveDirectories(uint32_t caller_uid, uint32_t owner_uid, int count) {
    std::vector<pb::Undelete> requests;
    for (int index = 0; index < count; ++index) {
      const std::string name = std::to_string(last_index);
      Create(kRootFid, name, S_IFDIR | 0755, owner_uid);
      requests.push_back(Remove(name, caller_uid));
    }
    return requests;
  }

  int64_t CountUndeletes(const std::vector<pb::Undelete>& requests) {
    return std::ranges::count_if(requests, [this](const pb::Undelete& request) { return Undelete(request) == pb::OK; });
  }
};

TEST_F(UndeleteTest, RecordExpiresAfterTheRetentionAndALongerOneDoesNotReviveIt) {
  CreateArchivedFile("early");
  CreateArchivedFile("late");
  const pb::Undelete early = Remove("early");
  const pb::Undelete late = Remove("late");
  AdvanceClock(kRetention - 1);
  EXPECT_EQ(Undelete(early), pb::OK);
  AdvanceClock(1);
  AdvanceClock(1, 1000 * kRetention);
  EXPECT_EQ(Undelete(late), pb::NOT_FOUND);
  EXPECT_EQ(GetState().header().counters().pending_purges(), 1);
  TrimQueues(/*limit=*/10);
  EXPECT_FALSE(HasDeletions(GetState()));
}

TEST_F(UndeleteTest, IntentDelaysTheExpiryAndExcludesAnotherUndelete) {
  const pb::ObjectId object = CreateArchivedFile("file");
  const pb::Undelete request = Remove("file");
  const uint64_t intent = Prepare(request);
  AdvanceClock(2 * kRetention);
  EXPECT_FALSE(HasExpired(GetState(), 0));
  EXPECT_EQ(Undelete(request), pb::ENTRY_CHANGED);
  FinishIntent(intent, /*commit=*/true);
  EXPECT_FALSE(hsm::HasPurgeRecord(GetState(), object));
  EXPECT_GT(hsm::FindObjectOwner(GetState(), object).value().attributes().fid(), object.fid());
  EXPECT_EQ(Undelete(request), pb::NOT_FOUND);
}

TEST_F(UndeleteTest, RestoreOfTheNewFileWaitsForTheIntent) {
  const Fid old_fid = CreateArchivedFile("file").fid();
  const uint64_t intent = Prepare(Remove("file"));
  pb::Command command = MakeRequest();
  pb::Hsm& request = *command.mutable_mutate()->mutable_mutation()->mutable_hsm();
  request.set_verb(pb::HSM_RESTORE);
  request.add_files()->set_fid(old_fid + 1);
  EXPECT_EQ(Apply(command).blocking_intent(), intent);
  FinishIntent(intent, /*commit=*/true);
  EXPECT_NE(Apply(command).mutate().items(0).action_id(), 0);
}

TEST_F(UndeleteTest, AbortedIntentLeavesThePurge) {
  const pb::ObjectId object = CreateArchivedFile("file");
  FinishIntent(Prepare(Remove("file")), /*commit=*/false);
  AdvanceClock(kRetention);
  EXPECT_TRUE(HasExpired(GetState(), 0));
  EXPECT_TRUE(hsm::HasPurgeRecord(GetState(), object));
}

TEST_F(UndeleteTest, ShardChecksTheReadPermission) {
  CreateArchivedFile("file");
  EXPECT_EQ(Undelete(Remove("file"), /*uid=*/1000), pb::ACCESS_DENIED);
}

TEST_F(UndeleteTest, CopyIsRelocatedWhileDeletedAndAfterwards) {
  const pb::ObjectId object = CreateArchivedFile("file");
  const pb::Undelete request = Remove("file");
  pb::Command command;
  auto& relocation = *command.mutable_hsm()->mutable_relocate()->add_relocations();
  *relocation.mutable_id() = object;
  relocation.mutable_location()->set_node(kArchiveNode);
  for (const uint64_t volume : {11, 12}) {
    relocation.mutable_location()->set_volume(volume);
    Apply(command);
    if (volume == 11) EXPECT_EQ(Undelete(request), pb::OK);
    EXPECT_EQ(GetInode(GetEntry(kRootFid, "file").fid()).attributes().archive_volume(), volume);
  }
}

TEST_F(UndeleteTest, FloodOfEmptyFilesEvictsOnlyTheirOwnOldestRecords) {
  CreateArchivedFile("archived");
  Create(kRootFid, "directory", S_IFDIR | 0755);
  std::vector<pb::Undelete> requests = {Remove("archived"), Remove("directory")};
  for (const char* name : {"a", "b", "c"}) {
    Create(kRootFid, name);
    requests.push_back(Remove(name));
  }
  TrimQueues(/*limit=*/2);
  for (const pb::Undelete& request : requests) {
    EXPECT_EQ(Undelete(request), request.id().name() == "a" ? pb::NOT_FOUND : pb::OK) << request.id().name();
  }
}

TEST_F(UndeleteTest, FloodOfOneUserEvictsOnlyThatUsersRecords) {
  OpenRootToAll();
  const auto other_requests = CreateAndRemoveDirectories(/*caller_uid=*/1, /*owner_uid=*/1, 2);
  const auto foreign_requests = CreateAndRemoveDirectories(/*caller_uid=*/2, /*owner_uid=*/1, 2);
  const auto flood_requests = CreateAndRemoveDirectories(/*caller_uid=*/2, /*owner_uid=*/2, 50);
  TrimQueues(/*limit=*/10);
  EXPECT_EQ(CountUndeletes(other_requests), 2);
  EXPECT_EQ(CountUndeletes(foreign_requests), 2);
  EXPECT_EQ(CountUndeletes(flood_requests), 6);
  EXPECT_EQ(Undelete(flood_requests.front()), pb::NOT_FOUND);
  AdvanceClock(kRetention);
  TrimQueues(/*limit=*/10);
  EXPECT_FALSE(HasDeletions(GetState()));
}

TEST_F(UndeleteTest, EachUserKeepsTheGuaranteedRecordsBeyondTheTotal) {
  OpenRootToAll();
  const auto first_requests = CreateAndRemoveDirectories(/*caller_uid=*/1, /*owner_uid=*/1, 10);
  const auto second_requests = CreateAndRemoveDirectories(/*caller_uid=*/2, /*owner_uid=*/2, 50);
  TrimQueues(/*limit=*/10, /*guaranteed_count=*/10);
  EXPECT_EQ(CountUndeletes(first_requests), 10);
  EXPECT_EQ(CountUndeletes(second_requests), 10);
}

TEST_F(UndeleteTest, RenamesEvictNoRecordOfARemovedDirectory) {
  const auto requests = CreateAndRemoveDirectories(/*caller_uid=*/0, /*owner_uid=*/0, 2);
  Create(kRootFid, "moving-0", S_IFDIR | 0755);
  for (int index = 0; index < 20; ++index) {
    pb::Rename rename;
    rename.set_source_parent(kRootFid);
    rename.set_target_parent(kRootFid);
    *rename.mutable_source() = GetEntry(kRootFid, fmt::format("moving-{}", index));
    rename.mutable_target()->set_name(fmt::format("moving-{}", index + 1));
    ASSERT_EQ(Apply(MakeRequest(PlanRename(rename))).error(), pb::OK);
  }
  TrimQueues(/*limit=*/2);
  EXPECT_EQ(CountUndeletes(requests), 2);
}

TEST_F(UndeleteTest, ArchivedFileKeepsItsRecordDuringAShortageOfSpace) {
  CreateArchivedFile("archived");
  for (const char* name : {"empty", "later"}) Create(kRootFid, name);
  pb::Command command;
  command.mutable_hsm()->mutable_trim_deletions()->set_skips_deletion_records(true);
  Apply(command);
  EXPECT_EQ(Undelete(Remove("empty")), pb::NOT_FOUND);
  EXPECT_EQ(Undelete(Remove("archived")), pb::OK);
  EXPECT_EQ(Undelete(Remove("later")), pb::OK);
}

TEST_F(UndeleteTest, RestoreAdoptsTheCopiesOfAFileWhoseUndeleteWasUndecidedInTheBackup) {
  const pb::ObjectId object = CreateArchivedFile("file");
  Prepare(Remove("file"));

  sim::MemoryStore restored_store;
  ShardStateMachine restored(kFirstShard, restored_store);
  const auto apply = [&](const pb::RecoveryCommand& recovery) {
    pb::Command command;
    command.set_version(command_version);
    *command.mutable_recovery() = recovery;
    WriteBatch batch;
    restored.Apply(++last_index, command, batch);
  };
  pb::RecoveryCommand recovery;
  recovery.mutable_begin()->set_header(GetState().header().SerializeAsString());
  apply(recovery);
  WriteBatch pages;
  GetState().Scan("\x01", "\xff", [&](std::string_view key, std::string_view value) {
    if (key != MakeKey(Table::kHeader)) pages.Put(std::string(key), std::string(value));
    return true;
  });
  restored_store.Write(pages);
  recovery.mutable_end_load();
  apply(recovery);

  pb::ObjectId later_object;
  later_object.set_fid(object.fid() + 1);
  later_object.set_action_id(last_index);
  EXPECT_TRUE(IsNewerObject(restored.GetState(), later_object));
  EXPECT_FALSE(IsNewerObject(restored.GetState(), object));
}

TEST_F(UndeleteTest, ObjectListingPagesThroughDeletedAndUndeletedFiles) {
  std::vector<Fid> expected_fids;
  std::vector<pb::Undelete> requests;
  for (const char* name : {"a", "b", "c"}) {
    expected_fids.push_back(CreateArchivedFile(name).fid());
    requests.push_back(Remove(name));
  }
  EXPECT_EQ(Undelete(requests[0]), pb::OK);
  std::vector<Fid> fids;
  Fid after_fid = 0;
  do {
    pb::ListObjectsResponse page;
    hsm::MergeDetachedObjects(GetState(), after_fid, /*max_count=*/2, page);
    for (const pb::ArchiveObject& object : page.objects()) fids.push_back(object.id().fid());
    after_fid = page.last_fid();
  } while (after_fid != 0);
  EXPECT_EQ(fids, expected_fids);
}

TEST_F(UndeleteTest, EntryOfAnEarlierVersionLeavesNoRecord) {
  command_version = pb::COMMAND_VERSION_SPARSE_ARCHIVES;
  CreateArchivedFile("file");
  Remove("file");
  EXPECT_FALSE(HasDeletions(GetState()));
  EXPECT_FALSE(GetInode(kRootFid).has_mtime_before_removals());
}

}  // namespace
}  // namespace firn::meta
