#include "meta/coordinator/action_index.h"

#include <gmock/gmock.h>

#include "cluster/hsm_methods.h"

namespace firn::meta::hsm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kFirstVolume = 11;
constexpr uint64_t kSecondVolume = 22;

class ActionIndexTest : public testing::Test {
 protected:
  static pb::Action MakeRestore(uint64_t offset) {
    pb::Action action;
    action.set_restore_id(1);
    action.set_size(10);
    for (uint64_t volume : {kFirstVolume, kSecondVolume}) {
      action.add_locations()->set_volume(volume);
      action.mutable_locations()->rbegin()->set_offset(offset);
    }
    return action;
  }

  void Update(Fid fid, const pb::Action& action) { index.Update(fid, &action, now); }

  void AddArchive(Fid fid, Fid parent, uint32_t uid = 0) {
    pb::Action action;
    action.set_archive_id(2);
    action.set_archive_uid(uid);
    action.set_parent(parent);
    Update(fid, action);
  }

  static std::vector<Fid> ListFids(const pb::ClaimCommand& command) {
    std::vector<Fid> fids;
    for (const auto& item : command.items()) fids.push_back(item.fid());
    return fids;
  }

  std::vector<Fid> TakeRestores(uint64_t volume, uint64_t begin_offset = 0, uint64_t end_offset = 1000) {
    pb::ClaimRestoresRequest request;
    request.set_volume(volume);
    request.set_begin_offset(begin_offset);
    request.set_end_offset(end_offset);
    request.set_max_count(100);
    pb::ClaimCommand command;
    index.TakeRestores(request, command);
    return ListFids(command);
  }

  std::vector<Fid> TakeArchives(uint32_t max_count) {
    pb::ClaimArchivesRequest request;
    request.set_max_count(max_count);
    request.set_max_bytes(1000);
    pb::ClaimCommand command;
    index.TakeArchives(request, command);
    return ListFids(command);
  }

  pb::DemandReport ListDemands(size_t limit) const {
    pb::DemandReport report;
    index.ListDemands(now, limit, report);
    return report;
  }

  ActionIndex index;
  TimePoint now;
};

TEST_F(ActionIndexTest, TakesBlockedReadersAndThenTheWindowInOffsetOrder) {
  for (Fid fid = 1; fid <= 5; ++fid) Update(fid, MakeRestore(600 - 100 * fid));
  pb::Action blocked_restore = MakeRestore(500);
  blocked_restore.set_has_blocked_reader(true);
  Update(1, blocked_restore);

  EXPECT_THAT(TakeRestores(kFirstVolume, 200, 400), ElementsAre(1, 4, 3));
  EXPECT_EQ(index.FindNextOffset(kFirstVolume, 200), 400);
  EXPECT_THAT(TakeRestores(kSecondVolume), ElementsAre(5, 2));
  EXPECT_THAT(ListDemands(10).demands(), IsEmpty());
}

TEST_F(ActionIndexTest, SweepsArchivesByDirectory) {
  AddArchive(1, 20);
  AddArchive(2, 30);
  AddArchive(3, 20);
  AddArchive(4, 20, 1000);
  EXPECT_THAT(TakeArchives(1), ElementsAre(1));
  AddArchive(5, 10);
  EXPECT_THAT(TakeArchives(10), ElementsAre(3, 2, 5));
}

TEST_F(ActionIndexTest, ClaimExpiresUnlessItIsRenewed) {
  pb::Action action = MakeRestore(0);
  action.set_mover(9);
  action.set_attempt(2);
  Update(1, action);
  now += kClaimTimeout / 2;
  EXPECT_FALSE(index.Renew(ObjectId{1, 1, 1}.ToProto(), now));
  EXPECT_TRUE(index.Renew(ObjectId{1, 1, 2}.ToProto(), now));

  now += kClaimTimeout - 1ms;
  Update(1, action);  // A change of the record is no renewal.
  EXPECT_THAT(index.HandleTimers(now, 10), IsEmpty());
  EXPECT_THAT(index.HandleTimers(now + 1ms, 10), SizeIs(1));
}

TEST_F(ActionIndexTest, DelaysTheRetryOfAFailedAttempt) {
  pb::Action action = MakeRestore(0);
  action.set_attempt(1);
  action.set_last_error(pb::UNAVAILABLE);
  Update(1, action);
  EXPECT_THAT(TakeRestores(kFirstVolume), IsEmpty());
  EXPECT_THAT(index.HandleTimers(index.GetNextTimer(), 10), IsEmpty());
  EXPECT_THAT(TakeRestores(kFirstVolume), ElementsAre(1));
}

TEST_F(ActionIndexTest, ReportsTheOldestDemandsOfEachUser) {
  for (Fid fid = 1; fid <= 6; ++fid) {
    pb::Action action = MakeRestore(0);
    action.set_restore_uid(fid == 6 ? 1000 : 0);
    action.mutable_locations(0)->set_volume(100 - fid / 2);
    Update(fid, action);
    now += 1s;
  }
  const pb::DemandReport report = ListDemands(2);
  ASSERT_THAT(report.demands(), SizeIs(3));
  EXPECT_EQ(report.demands(0).age_ms(), 6000);
  EXPECT_EQ(report.demands(1).byte_count(), 20);
  EXPECT_EQ(report.demands(2).uid(), 1000);
}

}  // namespace
}  // namespace firn::meta::hsm
