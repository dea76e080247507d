#include "meta/namespace/undelete.h"

#include "archive/imported_volume.h"
#include "meta/hsm/detached_objects.h"
#include "meta/hsm/records.h"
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
  pb::Undelete Remove(const std::string& name) {
    const pb::DirectoryEntry entry = GetEntry(kRootFid, name);
    EXPECT_EQ(Apply(MakeRequest(PlanRemove(kRootFid, entry))).error(), pb::OK);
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

  void TrimQueues(uint64_t limit) {
    pb::Command command;
    command.mutable_hsm()->mutable_trim_deletions()->mutable_queue_limits()->Resize(4, limit);
    Apply(command);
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
