#include "fuse/kernel/reply_timeouts.h"

#include <linux/fuse.h>

#include <array>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/adaptive_poller.h"

namespace firn {
namespace {

constexpr fuse_entry_out kEntry = {
    .nodeid = 7, .entry_valid = 1, .attr_valid = 1, .entry_valid_nsec = 1, .attr_valid_nsec = 1};

uint64_t SumTimeouts(const fuse_entry_out& entry) {
  return entry.entry_valid + entry.attr_valid + entry.entry_valid_nsec + entry.attr_valid_nsec;
}

// Returns `body` as a write that begins after `stall` sees it.
template <typename Body>
Body WriteAfterStall(TimedReply::Format format, Body body, Duration timeout, Duration stall) {
  Body written = {};
  WriteTimedReply({format, ReadMonotonicClock() + timeout}, {reinterpret_cast<char*>(&body), sizeof body}, [&] {
    std::this_thread::sleep_for(stall);
    written = body;
    return ssize_t{0};
  });
  return written;
}

TEST(ReplyTimeoutsTest, StallBeforeTheWriteClearsTheTimeouts) {
  std::jthread([] {
    const fuse_entry_out entry = WriteAfterStall(TimedReply::Format::kEntry, kEntry, 20ms, 200ms);
    EXPECT_EQ(SumTimeouts(entry), 0);
    EXPECT_EQ(entry.nodeid, kEntry.nodeid);
    const fuse_attr_out attributes{.attr_valid = 1, .attr_valid_nsec = 1};
    const fuse_attr_out written = WriteAfterStall(TimedReply::Format::kAttributes, attributes, 20ms, 200ms);
    EXPECT_EQ(written.attr_valid + written.attr_valid_nsec, 0);
  });
}

TEST(ReplyTimeoutsTest, TimerOfAnEarlierReplyClearsNothing) {
  std::jthread([] {
    WriteAfterStall(TimedReply::Format::kEntry, kEntry, 20ms, 0ms);
    EXPECT_EQ(SumTimeouts(WriteAfterStall(TimedReply::Format::kEntry, kEntry, 1h, 100ms)), SumTimeouts(kEntry));
  });
}

TEST(ReplyTimeoutsTest, LateListingLosesTheTimeoutsOfAllEntries) {
  struct ListedEntry {
    fuse_entry_out entry = kEntry;
    std::array<uint64_t, 2> inode_and_offset = {};
    uint32_t name_length = 9;
    uint32_t type = 0;
    std::array<char, 16> name = {};
  };
  for (const ListedEntry& listed :
       WriteAfterStall(TimedReply::Format::kEntryList, std::array<ListedEntry, 3>(), 0ms, 0ms)) {
    EXPECT_EQ(SumTimeouts(listed.entry), 0);
    EXPECT_EQ(listed.name_length, 9);
  }
}

}  // namespace
}  // namespace firn
