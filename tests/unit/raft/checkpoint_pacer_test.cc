#include "raft/checkpoint_pacer.h"

#include <gtest/gtest.h>

namespace firn::raft {
namespace {

TEST(CheckpointPacerTest, PausesOnlyWhilePagesQueue) {
  CheckpointPacer pacer;
  EXPECT_EQ(pacer.ComputePause(50ms), 0s);  // A long link is not a queue.
  EXPECT_EQ(pacer.ComputePause(8ms), 0s);
  EXPECT_EQ(pacer.ComputePause(16ms), 0s);
  EXPECT_EQ(pacer.ComputePause(40ms), 96ms);
  EXPECT_EQ(pacer.ComputePause(5s), 200ms);
  EXPECT_EQ(pacer.ComputePause(10ms), 0s);
}

}  // namespace
}  // namespace firn::raft
