#include "fuse/kernel/page_cache.h"

#include <sys/stat.h>

#include <gtest/gtest.h>

#include "runtime/system_loop.h"

namespace firn {
namespace {

constexpr Fid kFid = 100;
constexpr pid_t kThread = 7;

// The kernel knows a file of 5 pages, which another mount has truncated. No test causes a notification.
class ShortFillTest : public testing::Test {
 protected:
  ShortFillTest() {
    attributes_.set_fid(kFid);
    attributes_.set_mode(S_IFREG);
    attributes_.set_size(5 * GetPageSize());
    const PageCache::Handle handle = {.is_readable = true};
    EXPECT_TRUE(loop_.RunUntilComplete(cache_.PrepareOpen(attributes_, handle, ReplyKind::kCreate, kThread)).ok());
  }

  // The request arrives long after the last event, as it does if the mount has stalled.
  Task<bool> PrepareLateFill(uint64_t offset, uint64_t length) {
    co_await Sleep(50ms);
    co_return co_await cache_.PrepareShortFill(kFid, {offset, length, GetNow()}, offset, kThread);
  }

  bool IsFillAccepted(uint64_t page_index, uint64_t page_count = 1) {
    return loop_.RunUntilComplete(PrepareLateFill(page_index * GetPageSize(), page_count * GetPageSize()));
  }

  SystemLoop loop_;
  KernelNotifier notifier_{nullptr};
  PageCache cache_{notifier_};
  pb::Attributes attributes_;
};

TEST_F(ShortFillTest, OnlyARepeatIsAccepted) {
  EXPECT_FALSE(IsFillAccepted(1, 2));
  EXPECT_FALSE(IsFillAccepted(3));
  EXPECT_TRUE(IsFillAccepted(2));
}

TEST_F(ShortFillTest, RepeatThatMayPrecedeAReplyWithAttributesIsRefused) {
  EXPECT_FALSE(IsFillAccepted(1));
  EXPECT_TRUE(loop_.RunUntilComplete(cache_.PrepareReply(attributes_, ReplyKind::kTruncate, kThread)).ok());
  EXPECT_FALSE(IsFillAccepted(1));
  EXPECT_TRUE(IsFillAccepted(1));
}

TEST_F(ShortFillTest, ReadAheadDoesNotConfirmALaterReplyToItsThread) {
  for (const uint64_t page_count : {1, 2}) {
    const PageCache::Fill read_ahead = {3 * GetPageSize(), page_count * GetPageSize(), GetNow()};
    EXPECT_FALSE(IsFillAccepted(1));
    EXPECT_TRUE(IsFillAccepted(1));
    EXPECT_FALSE(loop_.RunUntilComplete(cache_.PrepareShortFill(kFid, read_ahead, read_ahead.offset, kThread)));
    EXPECT_TRUE(loop_.RunUntilComplete(cache_.PrepareReply(attributes_, ReplyKind::kTruncate, kThread)).ok());
  }
}

}  // namespace
}  // namespace firn
