#include <gmock/gmock.h>

#include "common/limits.h"
#include "meta/hsm/file_actions.h"
#include "meta/hsm/transitions.h"
#include "meta/state/layout.h"
#include "unit/meta/state_machine_fixture.h"

namespace firn::meta::hsm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kChunkSize = 100;
constexpr uint64_t kFileSize = 250;
constexpr uint64_t kFirstNonce = 7000;
constexpr NodeId kMover = 9;

class HsmTransitionsTest : public StateMachineFixture {
 protected:
  HsmTransitionsTest() { Write(0, kFileSize); }

  void TearDown() override {
    if (const auto inode = GetState().GetInode(fid)) EXPECT_THAT(FindInconsistencies(GetState(), *inode), IsEmpty());
    EXPECT_EQ(CountLeakedTemporaryFiles(GetState()), 0);
    EXPECT_EQ(GetCounters().actions_queued() + GetCounters().actions_running(), CountRecords(Table::kAction));
    EXPECT_EQ(GetCounters().temporary_files(), CountRecords(Table::kTemporaryFile));
    EXPECT_EQ(GetCounters().pending_purges(), CountRecords(Table::kPurge));
    EXPECT_EQ(GetCounters().pending_purges(), CountRecords(Table::kPurgeByObject));
  }

  const ShardState& GetState() const { return machine.GetState(); }
  const pb::ShardCounters& GetCounters() const { return GetState().header().counters(); }
  pb::Attributes GetAttributes() const { return GetInode(fid).attributes(); }

  int64_t CountRecords(Table table) const {
    return std::ranges::count_if(store.GetEntries(),
                                 [&](const auto& entry) { return entry.first[0] == static_cast<char>(table); });
  }

  std::optional<ErrorCode> GetActionOutcome(uint64_t action_id) const {
    pb::ActionReference action;
    action.set_fid(fid);
    action.set_action_id(action_id);
    return GetOutcome(GetState(), action);
  }

  // The offset and the chunk's nonce of each extent.
  std::vector<std::pair<uint64_t, uint64_t>> ListExtents() const {
    const pb::Layout layout = *ReadLayout(GetState(), GetInode(fid), 0, kMaxBatchSize);
    std::vector<std::pair<uint64_t, uint64_t>> extents;
    for (const pb::Extent& extent : layout.extents()) extents.emplace_back(extent.offset(), extent.chunk().nonce());
    return extents;
  }

  // The chunk's nonce is `offset`.
  ChunkId Write(uint64_t offset, uint64_t length) {
    const ChunkId chunk{fid, last_index, offset};
    pb::Command command = MakeRequest();
    pb::CommitWrite& write = *command.mutable_mutate()->mutable_mutation()->mutable_commit_write();
    write.set_fid(fid);
    pb::Extent& extent = *write.add_extents();
    extent.set_offset(offset);
    extent.set_length(length);
    *extent.mutable_chunk() = chunk.ToProto();
    EXPECT_EQ(Apply(command).error(), pb::OK);
    return chunk;
  }

  void Truncate(uint64_t size) {
    pb::Command command = MakeRequest();
    command.mutable_mutate()->mutable_mutation()->mutable_set_attributes()->set_fid(fid);
    command.mutable_mutate()->mutable_mutation()->mutable_set_attributes()->set_size(size);
    EXPECT_EQ(Apply(command).error(), pb::OK);
  }

  void Unlink() {
    pb::Command command = MakeRequest();
    pb::RemoveBatch& removal = *command.mutable_mutate()->mutable_mutation()->mutable_remove_batch();
    removal.set_parent(kRootFid);
    *removal.add_entries() = GetEntry(kRootFid, "file");
    EXPECT_EQ(Apply(command).mutate().items(0).error(), pb::OK);
  }

  pb::Command MakeHsmRequest(pb::HsmVerb verb, uint32_t uid = 0) {
    pb::Command command = MakeRequest(uid);
    command.mutable_mutate()->mutable_mutation()->mutable_hsm()->set_verb(verb);
    command.mutable_mutate()->mutable_mutation()->mutable_hsm()->add_files()->set_fid(fid);
    *command.mutable_mutate()->add_release_checks()->mutable_confirmed_object() = confirmed_object;
    return command;
  }

  pb::ItemResult Request(pb::HsmVerb verb, uint32_t uid = 0) {
    return Apply(MakeHsmRequest(verb, uid)).mutate().items(0);
  }

  // Has no attempt if the claim is refused.
  pb::Claim Claim(uint64_t action_id) {
    pb::Command command;
    command.mutable_hsm()->mutable_claim()->set_mover(kMover);
    pb::ClaimCommand::Item& item = *command.mutable_hsm()->mutable_claim()->add_items();
    item.set_fid(fid);
    item.set_action_id(action_id);
    const pb::HsmResult result = Apply(command).hsm();
    return result.claims().empty() ? pb::Claim() : result.claims(0);
  }

  void Complete(const pb::Claim& claim, pb::Completion completion) {
    *completion.mutable_attempt() = claim.attempt();
    pb::Command command;
    *command.mutable_hsm()->mutable_complete()->add_completions() = std::move(completion);
    Apply(command);
  }

  void Succeed(const pb::Claim& claim) {
    pb::Completion completion;
    if (claim.has_archive()) {
      completion.mutable_archived()->set_size(claim.archive().attributes().size());
      for (NodeId node : {1, 2}) *completion.mutable_archived()->add_locations() = MakeLocation(node, node);
    } else {
      pb::RestoredContent& content = *completion.mutable_restored();
      content.set_first_nonce(kFirstNonce);
      content.set_chunk_size(kChunkSize);
      content.set_length(claim.restore().released_length());
      content.add_runs()->set_count((content.length() + kChunkSize - 1) / kChunkSize);
    }
    Complete(claim, completion);
  }

  void Fail(const pb::Claim& claim, ErrorCode error) {
    pb::Completion completion;
    completion.set_error(error);
    Complete(claim, completion);
  }

  void RejectCopy(const pb::Claim& claim, const pb::ArchiveLocation& location) {
    pb::Completion completion;
    *completion.mutable_bad_copy() = location;
    Complete(claim, completion);
  }

  static pb::ArchiveLocation MakeLocation(NodeId node, uint64_t volume) {
    pb::ArchiveLocation location;
    location.set_node(node);
    location.set_volume(volume);
    return location;
  }

  void Archive() {
    const pb::Claim claim = Claim(Request(pb::HSM_ARCHIVE).action_id());
    Succeed(claim);
    confirmed_object = claim.attempt();
  }

  void ArchiveAndRelease() {
    Archive();
    ASSERT_EQ(Request(pb::HSM_RELEASE).error(), pb::OK);
  }

  uint64_t ReleaseAndRequestRestore() {
    ArchiveAndRelease();
    return Request(pb::HSM_RESTORE).action_id();
  }

  const Fid fid = Create(kRootFid, "file", S_IFREG | 0644);
  pb::ObjectId confirmed_object;
};

TEST_F(HsmTransitionsTest, RestoreSwapsTheLayoutAndKeepsTheTimes) {
  const pb::Attributes before = GetAttributes();
  const uint64_t restore_id = ReleaseAndRequestRestore();
  EXPECT_TRUE(GetAttributes().is_released());
  EXPECT_EQ(GetAttributes().action(), pb::ACTION_RESTORE);
  EXPECT_THAT(ListExtents(), IsEmpty());

  const pb::Claim claim = Claim(restore_id);
  EXPECT_EQ(GetCounters().temporary_files(), 1);
  EXPECT_EQ(GetActionOutcome(restore_id), std::nullopt);
  Succeed(claim);
  EXPECT_EQ(GetActionOutcome(restore_id), pb::OK);
  EXPECT_THAT(ListExtents(), ElementsAre(Pair(0, kFirstNonce), Pair(100, kFirstNonce + 1), Pair(200, kFirstNonce + 2)));
  const pb::Attributes after = GetAttributes();
  EXPECT_TRUE(after.is_archived() && !after.is_dirty() && !after.is_released());
  EXPECT_EQ(std::tuple(after.mtime(), after.ctime(), after.size(), after.data_version()),
            std::tuple(before.mtime(), before.ctime(), before.size(), before.data_version()));
}

TEST_F(HsmTransitionsTest, RedundantRequestsJoinOrNeedNoAction) {
  EXPECT_EQ(Request(pb::HSM_RESTORE).action_id(), 0);
  EXPECT_EQ(Request(pb::HSM_ARCHIVE).action_id(), Request(pb::HSM_ARCHIVE).action_id());
  const uint64_t restore_id = ReleaseAndRequestRestore();
  EXPECT_EQ(Request(pb::HSM_ARCHIVE).action_id(), 0);
  EXPECT_EQ(Request(pb::HSM_RELEASE).error(), pb::OK);

  pb::Command read = MakeHsmRequest(pb::HSM_RESTORE);
  read.mutable_mutate()->mutable_mutation()->mutable_hsm()->set_has_blocked_reader(true);
  EXPECT_EQ(Apply(read).mutate().items(0).action_id(), restore_id);
  EXPECT_EQ(GetCounters().actions_queued(), 1);
  EXPECT_TRUE(Claim(restore_id).restore().has_blocked_reader());
  EXPECT_FALSE(Claim(restore_id).has_attempt());
}

TEST_F(HsmTransitionsTest, ReadAccessAllowsOnlyRestores) {
  ArchiveAndRelease();
  EXPECT_EQ(Request(pb::HSM_RESTORE, 1001).error(), pb::OK);
  for (pb::HsmVerb verb : {pb::HSM_ARCHIVE, pb::HSM_RELEASE, pb::HSM_CANCEL}) {
    EXPECT_EQ(Request(verb, 1000).error(), pb::ACCESS_DENIED);
  }
  EXPECT_EQ(Request(pb::HSM_CANCEL, 1001).error(), pb::OK);
  EXPECT_EQ(GetCounters().actions_queued(), 0);
  EXPECT_EQ(Request(pb::HSM_RESTORE, 1000).error(), pb::OK);

  pb::Command command = MakeHsmRequest(pb::HSM_RESTORE, 1000);
  pb::Hsm& request = *command.mutable_mutate()->mutable_mutation()->mutable_hsm();
  request.mutable_files(0)->set_fid(Create(kRootFid, "private", S_IFREG | 0600));
  request.add_files()->set_fid(kRootFid);
  request.add_files()->set_fid(fid + 100);
  command.mutable_mutate()->set_request_id(++last_request_id);
  const pb::MutateResponse response = Apply(command).mutate();
  EXPECT_EQ(response.items(0).error(), pb::ACCESS_DENIED);
  EXPECT_EQ(response.items(1).error(), pb::IS_DIRECTORY);
  EXPECT_EQ(response.items(2).error(), pb::STALE);
}

TEST_F(HsmTransitionsTest, ReleaseNeedsAConfirmedCopyOfTheCurrentContent) {
  EXPECT_EQ(Request(pb::HSM_RELEASE).error(), pb::NOT_ARCHIVED);
  Archive();
  pb::Command busy_release = MakeHsmRequest(pb::HSM_RELEASE);
  busy_release.mutable_mutate()->mutable_release_checks(0)->set_error(pb::BUSY);
  EXPECT_EQ(Apply(busy_release).mutate().items(0).error(), pb::BUSY);

  Write(10, 10);
  EXPECT_EQ(Request(pb::HSM_RELEASE).error(), pb::NOT_ARCHIVED);
  const pb::ObjectId superseded_object = confirmed_object;
  Archive();
  EXPECT_TRUE(HasPurgeRecord(GetState(), superseded_object));
  confirmed_object = superseded_object;
  EXPECT_EQ(Request(pb::HSM_RELEASE).error(), pb::NOT_ARCHIVED);
  EXPECT_FALSE(GetAttributes().is_released());
}

TEST_F(HsmTransitionsTest, OnlyTheCurrentAttemptSwapsAndOnlyOnce) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  const pb::Claim expired_claim = Claim(restore_id);
  Fail(expired_claim, pb::CANCELED);
  EXPECT_EQ(GetCounters().temporary_files(), 0);
  const pb::Claim claim = Claim(restore_id);
  EXPECT_NE(claim.restore().temporary_epoch(), expired_claim.restore().temporary_epoch());
  Succeed(expired_claim);
  EXPECT_TRUE(GetAttributes().is_released());

  Succeed(claim);
  ASSERT_EQ(Request(pb::HSM_RELEASE).error(), pb::OK);
  Claim(Request(pb::HSM_RESTORE).action_id());
  Succeed(claim);
  EXPECT_TRUE(GetAttributes().is_released());
  EXPECT_EQ(GetCounters().restores_completed(), 1);
}

TEST_F(HsmTransitionsTest, LastUnlinkCancelsTheRestoreAndWritesThePurgeRecord) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  const pb::Claim claim = Claim(restore_id);
  Unlink();
  Succeed(claim);
  EXPECT_EQ(GetActionOutcome(restore_id), pb::STALE);
  EXPECT_EQ(Request(pb::HSM_RESTORE).error(), pb::STALE);
  EXPECT_EQ(CountRecords(Table::kExtent), 0);
  EXPECT_EQ(GetCounters().restores_cancelled(), 1);
  EXPECT_EQ(GetCounters().restores_completed(), 0);
  EXPECT_EQ(GetCounters().archive_objects(), 1);

  pb::Command command;
  *command.mutable_hsm()->mutable_finish_purges()->add_objects() = confirmed_object;
  Apply(command);
  Apply(command);
  EXPECT_EQ(GetCounters().archive_objects(), 0);
  EXPECT_EQ(GetCounters().pending_purges(), 0);
}

TEST_F(HsmTransitionsTest, WritesAndTruncatesDuringARestoreSurviveTheSwap) {
  const pb::Claim claim = Claim(ReleaseAndRequestRestore());
  Write(50, 20);
  Truncate(150);
  Truncate(400);
  Succeed(claim);
  EXPECT_THAT(ListExtents(),
              ElementsAre(Pair(0, kFirstNonce), Pair(50, 50), Pair(70, kFirstNonce), Pair(100, kFirstNonce + 1)));
  EXPECT_EQ(ReadLayout(GetState(), GetInode(fid), 100, 1)->extents(0).length(), 50);
  EXPECT_TRUE(GetAttributes().is_dirty());
}

TEST_F(HsmTransitionsTest, TruncateToZeroEndsTheRestore) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  const pb::Claim claim = Claim(restore_id);
  Truncate(0);
  Succeed(claim);
  EXPECT_EQ(GetActionOutcome(restore_id), pb::OK);
  EXPECT_EQ(GetAttributes().action(), pb::ACTION_NONE);
  EXPECT_THAT(ListExtents(), IsEmpty());
  EXPECT_EQ(GetCounters().restores_cancelled(), 1);
}

TEST_F(HsmTransitionsTest, EmptyFileIsRestoredWithoutAMover) {
  Truncate(0);
  ArchiveAndRelease();
  EXPECT_TRUE(GetAttributes().is_released());
  EXPECT_EQ(Request(pb::HSM_RESTORE).action_id(), 0);
  EXPECT_FALSE(GetAttributes().is_released());
  EXPECT_EQ(GetCounters().restores_completed(), 1);
}

TEST_F(HsmTransitionsTest, ArchiveOfAPartlyReleasedFileRestoresItFirst) {
  ArchiveAndRelease();
  Write(kFileSize, 10);
  const uint64_t archive_id = Request(pb::HSM_ARCHIVE).action_id();
  EXPECT_FALSE(Claim(archive_id).has_attempt());
  const uint64_t restore_id = Request(pb::HSM_RESTORE).action_id();
  Succeed(Claim(restore_id));
  EXPECT_EQ(GetActionOutcome(restore_id), pb::OK);
  EXPECT_EQ(GetActionOutcome(archive_id), std::nullopt);
  Succeed(Claim(archive_id));
  EXPECT_EQ(GetActionOutcome(archive_id), pb::OK);
  EXPECT_FALSE(GetAttributes().is_dirty());
}

TEST_F(HsmTransitionsTest, ContentChangeRestartsAnArchiveABoundedNumberOfTimes) {
  const uint64_t archive_id = Request(pb::HSM_ARCHIVE).action_id();
  for (uint32_t count = 0; count < FileActions::kMaxFailureCount; ++count) {
    EXPECT_EQ(GetActionOutcome(archive_id), std::nullopt);
    const pb::Claim claim = Claim(archive_id);
    Write(count + 1, 1);
    Succeed(claim);
    EXPECT_FALSE(GetAttributes().is_archived());
    EXPECT_TRUE(HasPurgeRecord(GetState(), claim.attempt()));
  }
  EXPECT_EQ(GetActionOutcome(archive_id), pb::BUSY);
  EXPECT_EQ(GetCounters().archives_failed(), 1);
  EXPECT_EQ(GetCounters().archive_objects(), 0);
}

TEST_F(HsmTransitionsTest, TransientErrorsNeverFailARestore) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  for (int count = 0; count < 100; ++count) Fail(Claim(restore_id), count % 2 == 0 ? pb::UNAVAILABLE : pb::CANCELED);
  EXPECT_EQ(GetActionOutcome(restore_id), std::nullopt);
}

TEST_F(HsmTransitionsTest, RestoreFailsOnlyWhenEveryCurrentCopyIsBad) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  RejectCopy(Claim(restore_id), MakeLocation(1, 1));
  pb::Command command;
  auto& relocation = *command.mutable_hsm()->mutable_relocate()->add_relocations();
  *relocation.mutable_id() = confirmed_object;
  *relocation.mutable_location() = MakeLocation(1, 5);
  Apply(command);
  RejectCopy(Claim(restore_id), MakeLocation(2, 2));
  RejectCopy(Claim(restore_id), MakeLocation(1, 1));
  EXPECT_EQ(GetActionOutcome(restore_id), std::nullopt);

  RejectCopy(Claim(restore_id), MakeLocation(1, 5));
  EXPECT_EQ(GetActionOutcome(restore_id), pb::IO_ERROR);
  EXPECT_EQ(GetCounters().restores_failed(), 1);
  EXPECT_EQ(Claim(Request(pb::HSM_RESTORE).action_id()).restore().object().locations_size(), 2);
}

TEST_F(HsmTransitionsTest, RestoreIgnoresRelocationFromNodeThatTheInodeDoesNotName) {
  const uint64_t restore_id = ReleaseAndRequestRestore();
  RejectCopy(Claim(restore_id), MakeLocation(1, 1));
  pb::Command command;
  auto& relocation = *command.mutable_hsm()->mutable_relocate()->add_relocations();
  *relocation.mutable_id() = confirmed_object;
  *relocation.mutable_location() = MakeLocation(3, 5);
  Apply(command);
  RejectCopy(Claim(restore_id), MakeLocation(2, 2));
  EXPECT_EQ(GetActionOutcome(restore_id), pb::IO_ERROR);
}

TEST_F(HsmTransitionsTest, CancelledOutcomeOutlivesTheNextRequest) {
  const uint64_t cancelled_id = ReleaseAndRequestRestore();
  Claim(cancelled_id);
  Request(pb::HSM_CANCEL);
  const uint64_t restore_id = Request(pb::HSM_RESTORE).action_id();
  EXPECT_EQ(GetActionOutcome(cancelled_id), pb::CANCELED);
  EXPECT_EQ(GetActionOutcome(restore_id), std::nullopt);
}

TEST_F(HsmTransitionsTest, LostChunkReleasesOnlyACleanFileThatReferencesIt) {
  const auto report_lost_chunk = [this](const ChunkId& chunk) {
    pb::Command command;
    pb::LostChunkList::Item& item = *command.mutable_hsm()->mutable_release_lost_files()->add_items();
    *item.mutable_chunk() = chunk.ToProto();
    *item.mutable_confirmed_object() = confirmed_object;
    Apply(command);
    return GetAttributes().is_released();
  };
  Archive();
  const ChunkId chunk = Write(10, 10);
  EXPECT_FALSE(report_lost_chunk(chunk));
  Archive();
  EXPECT_FALSE(report_lost_chunk({fid, 1, 12345}));
  EXPECT_TRUE(report_lost_chunk(chunk));
}

}  // namespace
}  // namespace firn::meta::hsm
