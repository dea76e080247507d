#include "fuse/callers/thread_status.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace firn {
namespace {

bool EndsWait(int signal_number, bool is_caught, bool is_blocked = false) {
  const uint64_t bit = uint64_t{1} << (signal_number - 1);
  return HasTerminationSignalInStatus(fmt::format(
      "Name:\tcat\nSigPnd:\t{:016x}\nShdPnd:\t{:016x}\nSigBlk:\t{:016x}\nSigIgn:\t{:016x}\nSigCgt:\t{:016x}\n", 0, bit,
      is_blocked ? bit : 0, 0, is_caught ? bit : 0));
}

TEST(ThreadStatusTest, OnlySignalsThatKillOrAskToEndCount) {
  EXPECT_TRUE(EndsWait(SIGKILL, /*is_caught=*/false));
  EXPECT_TRUE(EndsWait(SIGQUIT, /*is_caught=*/false));
  EXPECT_TRUE(EndsWait(SIGINT, /*is_caught=*/true));
  EXPECT_TRUE(EndsWait(SIGTERM, /*is_caught=*/true));
  EXPECT_FALSE(EndsWait(SIGTERM, /*is_caught=*/true, /*is_blocked=*/true));
  EXPECT_FALSE(EndsWait(SIGALRM, /*is_caught=*/true));
  EXPECT_FALSE(EndsWait(SIGTSTP, /*is_caught=*/false));
}

TEST(ThreadStatusTest, ReadsTheStatusOfRealThreads) {
  EXPECT_FALSE(HasTerminationSignal(gettid()));
  EXPECT_TRUE(HasTerminationSignal(0));
}

}  // namespace
}  // namespace firn
