#include "fuse/kernel/page_cache.h"

#include <sys/stat.h>

#include <gtest/gtest.h>

#include "fuse/kernel/working_directories.h"
#include "runtime/system_loop.h"

namespace firn {
namespace {

constexpr Fid kFid = 100;
constexpr pid_t kThread = 7;
constexpr pid_t kOtherThread = 8;
constexpr CachedHandle kHandle = {.is_readable = true};

// The kernel knows a file of 5 pages. Each ResizeCall fails, and no test causes a notification.
class FillReplyTest : public testing::Test {
 protected:
  FillReplyTest() {
    attributes_.set_fid(kFid);
    attributes_.set_mode(S_IFREG);
    attributes_.set_size(5 * GetPageSize());
    cache_.files.RecordLookup(kFid, attributes_.size());
    OpenFile(ReplyKind::kCreate);
  }

  void OpenFile(ReplyKind kind) {
    EXPECT_TRUE(loop_.RunUntilComplete(cache_.replies.PrepareOpen(attributes_, kHandle, kind, kThread)).ok());
  }

  void TruncateFile(uint64_t size, pid_t thread = kThread) {
    attributes_.set_size(size);
    EXPECT_TRUE(loop_.RunUntilComplete(cache_.replies.PrepareReply(attributes_, ReplyKind::kTruncate, thread)).ok());
  }

  // For a fill of the first `page_count` pages whose data ends at `end`.
  bool IsFillAccepted(uint64_t page_count, uint64_t end, pid_t thread = kThread) {
    const PageFill fill = {0, page_count * GetPageSize(), GetNow()};
    return loop_.RunUntilComplete(cache_.replies.PrepareFillReply(
               kFid, fill, end, thread, cache_.files.GetSizeBound(kFid), kNoDeadline)) == FillAction::kReply;
  }

  SystemLoop loop_;
  KernelNotifier notifier_{nullptr};
  PageCache cache_{notifier_, "/dev/null", GetDevice("/dev/null")};
  pb::Attributes attributes_;
};

TEST_F(FillReplyTest, ShortFillBelowTheKernelSizeIsNeverAccepted) {
  for (const uint64_t page_count : {8, 1, 1, 1}) EXPECT_FALSE(IsFillAccepted(page_count, 100));
  EXPECT_TRUE(IsFillAccepted(1, GetPageSize()));
  EXPECT_TRUE(IsFillAccepted(8, 5 * GetPageSize()));
}

TEST_F(FillReplyTest, OnlyAPageFillOfTheSameThreadConfirmsATruncation) {
  TruncateFile(100);
  EXPECT_FALSE(IsFillAccepted(1, 100, kOtherThread));
  EXPECT_FALSE(IsFillAccepted(2, 100));
  EXPECT_TRUE(IsFillAccepted(1, 100));
  EXPECT_TRUE(IsFillAccepted(2, 100, kOtherThread));
}

TEST_F(FillReplyTest, PageFillThatPrecedesATruncationDoesNotConfirmIt) {
  const PageFill fill = {0, GetPageSize(), GetNow() - 1ms};
  TruncateFile(100);
  EXPECT_NE(loop_.RunUntilComplete(cache_.replies.PrepareFillReply(kFid, fill, 100, kThread,
                                                                   cache_.files.GetSizeBound(kFid), kNoDeadline)),
            FillAction::kReply);
}

TEST_F(FillReplyTest, DataThatAPendingTruncationWouldZeroIsHeldBack) {
  TruncateFile(100);
  EXPECT_FALSE(IsFillAccepted(1, GetPageSize(), kOtherThread));
  cache_.files.RecordFlush(kFid, kThread);
  EXPECT_TRUE(IsFillAccepted(1, GetPageSize(), kOtherThread));
}

TEST_F(FillReplyTest, SizeOfAnEarlierLookupCountsUntilTheKernelForgetsTheInode) {
  attributes_.set_size(0);
  cache_.files.RecordClose(kFid, kHandle);
  OpenFile(ReplyKind::kLookup);
  EXPECT_FALSE(IsFillAccepted(1, 0));

  cache_.files.RecordClose(kFid, kHandle);
  cache_.files.Forget(kFid, 1);
  OpenFile(ReplyKind::kLookup);
  EXPECT_TRUE(IsFillAccepted(1, 0));
}

}  // namespace
}  // namespace firn
