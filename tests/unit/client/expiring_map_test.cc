#include "client/expiring_map.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

class ExpiringMapTest : public testing::Test {
 protected:
  sim::World world;
  ExpiringMap<int, int> map{/*capacity=*/2, /*retention=*/1s};
};

TEST_F(ExpiringMapTest, ExpiredEntryIsAbsentBeforeItIsEvicted) {
  map.Update(1) = 10;
  world.RunFor(900ms);
  EXPECT_EQ(*map.Find(1), 10);
  world.RunFor(200ms);
  EXPECT_EQ(map.Find(1), nullptr);
  EXPECT_EQ(map.Update(1), 0);
}

TEST_F(ExpiringMapTest, UpdateRestartsTheRetentionAndEvictsTheOldestOtherEntry) {
  map.Update(1) = 10;
  map.Update(2) = 20;
  world.RunFor(900ms);
  EXPECT_EQ(map.Update(1), 10);
  map.Update(3) = 30;
  EXPECT_EQ(map.Find(2), nullptr);
  world.RunFor(900ms);
  EXPECT_EQ(*map.Find(1), 10);
}

// With a negative retention each entry expires within its own Update, as it does if the thread is paused there.
TEST_F(ExpiringMapTest, UpdateNeverEvictsItsOwnKey) {
  ExpiringMap<int, int> paused_map(/*capacity=*/2, /*retention=*/-1ns);
  for (int key = 0; key < 3; ++key) {
    EXPECT_EQ(paused_map.Update(key), 0);
    EXPECT_EQ(paused_map.GetSize(), 1);
  }
}

}  // namespace
}  // namespace firn
