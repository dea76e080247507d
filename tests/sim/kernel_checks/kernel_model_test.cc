// Each test runs on Linux and on the model, so that a difference between them fails.
#include <sys/stat.h>

#include <map>

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include "runtime/kernel_version.h"
#include "sim/kernel/fuse_connection.h"
#include "sim/kernel_checks/kernel_driver.h"

namespace firn::sim {
namespace {

using Call = KernelDriver::Call;
using CallPointer = std::shared_ptr<Call>;
using enum Call::Kind;

constexpr uint64_t kDirectory = 2;
constexpr uint64_t kFile = 3;
constexpr uint64_t kHour = 3600;
constexpr int kMaxPollCount = 30'000;
constexpr int kBlockedPollCount = 100;

// Serves a file system with the directory "d" and the file "d/f".
class KernelModelTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "linux" && !IsKernelAtLeast("7.3")) GTEST_SKIP() << "the model is of Linux 7.3";
    driver_ = GetParam() == "linux" ? CreateLinuxDriver() : CreateModelDriver();
    if (!driver_) GTEST_SKIP() << "mounting needs root and /dev/fuse";
    ASSERT_EQ(Trace(kStat, "d/f"), "getattr 1, lookup d, lookup f");
  }

  CallPointer Start(Call::Kind kind, std::string text = {}, uint64_t offset = 0, std::string target = {}) {
    auto call = std::make_shared<Call>(kind, std::move(text), std::move(target), offset);
    driver_->StartCall(call);
    return call;
  }
  bool ServeUntil(FunctionRef<bool()> condition, int poll_count = kMaxPollCount) {
    for (; poll_count > 0 && !condition(); --poll_count) {
      if (std::optional<std::string> request = driver_->ReadRequest()) ServeRequest(*request);
    }
    return condition();
  }
  CallPointer Finish(CallPointer call) {
    EXPECT_TRUE(ServeUntil([&] { return call->is_done.load(); }));
    return call;
  }
  bool IsBlocked(const CallPointer& call) {
    return !ServeUntil([&] { return call->is_done.load(); }, kBlockedPollCount);
  }
  // The requests of a call.
  std::string Trace(Call::Kind kind, std::string text = {}, uint64_t offset = 0, std::string target = {}) {
    trace_.clear();
    last_call_ = Finish(Start(kind, std::move(text), offset, std::move(target)));
    return absl::StrJoin(trace_, ", ");
  }

  // Starts a call, and holds back the reply to its first request with `opcode` until SendHeldReply.
  CallPointer StartAndHold(fuse_opcode opcode, Call::Kind kind, std::string text = {}, uint64_t offset = 0) {
    held_opcode_ = opcode;
    CallPointer call = Start(kind, std::move(text), offset);
    EXPECT_TRUE(ServeUntil([&] { return held_opcode_ == 0; }));
    return call;
  }
  void SendHeldReply() { driver_->WriteReply(held_reply_); }

  CallPointer Notify(fuse_notify_code code, const std::string& body, uint32_t unreadable_size = 0) {
    const auto size = static_cast<uint32_t>(sizeof(fuse_out_header) + body.size() + unreadable_size);
    return Start(kNotify, EncodeParts(fuse_out_header{.len = size, .error = code}) + body);
  }
  CallPointer InvalidateFile(int64_t offset = -1) {
    return Notify(FUSE_NOTIFY_INVAL_INODE, EncodeParts(fuse_notify_inval_inode_out{kFile, offset}));
  }
  CallPointer InvalidateEntry(uint64_t parent, const std::string& name, bool only_expires) {
    return Notify(FUSE_NOTIFY_INVAL_ENTRY,
                  EncodeParts(parent, static_cast<uint32_t>(name.size()), uint32_t{only_expires}, name));
  }

  uint64_t size_ = 100;
  uint64_t mtime_ = 1;
  int removal_error_ = 0;
  CallPointer last_call_;
  fuse_write_in last_write_ = {};
  std::string written_data_;

 private:
  fuse_attr GetAttributes(uint64_t node) const {
    const bool is_file = node >= kFile;
    return {.ino = node,
            .size = is_file ? size_ : 0,
            .mtime = mtime_,
            .mode = (is_file ? S_IFREG : S_IFDIR) | uint32_t{S_IRWXU},
            .nlink = 1};
  }
  std::string EncodeEntry(uint64_t node) const {
    return EncodeParts(
        fuse_entry_out{.nodeid = node, .entry_valid = kHour, .attr_valid = kHour, .attr = GetAttributes(node)});
  }

  FuseConnection::Reply MakeReply(const fuse_in_header& header, const std::string& body) {
    switch (header.opcode) {
      case FUSE_INIT:
        return {0, EncodeParts(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                             .minor = FUSE_KERNEL_MINOR_VERSION,
                                             .max_readahead = 4096,
                                             .flags = FUSE_ASYNC_READ | FUSE_AUTO_INVAL_DATA | FUSE_PARALLEL_DIROPS |
                                                      FUSE_HANDLE_KILLPRIV | FUSE_POSIX_ACL})};
      case FUSE_LOOKUP:
        if (const std::string name = body.substr(0, body.size() - 1); name == "d" || name == "f")
          return {0, EncodeEntry(name == "d" ? kDirectory : kFile)};
        return {ENOENT};
      case FUSE_SETATTR:
        if (const auto change = DecodePart<fuse_setattr_in>(body); (change.valid & FATTR_SIZE) != 0)
          size_ = change.size;
        [[fallthrough]];
      case FUSE_GETATTR:
        return {0, EncodeParts(fuse_attr_out{.attr_valid = kHour, .attr = GetAttributes(header.nodeid)})};
      case FUSE_MKNOD:
        return {0, EncodeEntry(kFile + 1)};
      case FUSE_UNLINK:
      case FUSE_RENAME:
        return {removal_error_};
      case FUSE_OPEN:
        return {0, EncodeParts(fuse_open_out{.open_flags = FOPEN_KEEP_CACHE})};
      case FUSE_READ: {
        const auto request = DecodePart<fuse_read_in>(body);
        return {0, std::string(std::min<uint64_t>(request.size, size_ - std::min(size_, request.offset)), 'x')};
      }
      case FUSE_WRITE:
        last_write_ = DecodePart<fuse_write_in>(body);
        written_data_ = body.substr(sizeof last_write_);
        return {0, EncodeParts(fuse_write_out{.size = last_write_.size})};
      case FUSE_FALLOCATE:
        return {};
      default:
        return {ENOSYS};
    }
  }

  void ServeRequest(const std::string& request) {
    const std::map<uint32_t, std::string> names = {
        {FUSE_LOOKUP, "lookup"}, {FUSE_GETATTR, "getattr"}, {FUSE_SETATTR, "setattr"},
        {FUSE_MKNOD, "mknod"},   {FUSE_UNLINK, "unlink"},   {FUSE_RENAME, "rename"},
        {FUSE_OPEN, "open"},     {FUSE_READ, "read"},       {FUSE_WRITE, "write"}};
    const auto header = DecodePart<fuse_in_header>(request);
    if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return;
    const std::string body = request.substr(sizeof header);
    if (names.contains(header.opcode)) {
      trace_.push_back(
          names.at(header.opcode) + " " +
          (header.opcode == FUSE_LOOKUP ? body.substr(0, body.size() - 1) : std::to_string(header.nodeid)));
    }
    const FuseConnection::Reply reply = MakeReply(header, body);
    const auto size = static_cast<uint32_t>(sizeof(fuse_out_header) + reply.body.size());
    const std::string message = EncodeParts(fuse_out_header{size, -reply.error_number, header.unique}) + reply.body;
    if (header.opcode != held_opcode_) return driver_->WriteReply(message);
    held_opcode_ = 0;
    held_reply_ = message;
  }

  std::unique_ptr<KernelDriver> driver_;
  std::vector<std::string> trace_;
  uint32_t held_opcode_ = 0;
  std::string held_reply_;
};

INSTANTIATE_TEST_SUITE_P(, KernelModelTest, testing::Values("linux", "model"),
                         [](const auto& info) { return info.param; });

TEST_P(KernelModelTest, CallsOnNamesSendTheseRequests) {
  EXPECT_EQ(Trace(kStat, "d/f"), "");
  EXPECT_EQ(Trace(kStat, "d/new"), "lookup new");
  EXPECT_EQ(Trace(kMknod, "d/f"), "lookup f");
  EXPECT_EQ(last_call_->error_number, EEXIST);
  EXPECT_EQ(Trace(kMknod, "d/new"), "lookup new, mknod 2");
  EXPECT_EQ(Trace(kRename, "d/new", 0, "d/f"), "lookup f, rename 2");
  EXPECT_EQ(Trace(kRename, "d/f", 0, "moved"), "lookup moved, rename 2");
  EXPECT_EQ(Trace(kStat, "moved"), "getattr 4");
  EXPECT_EQ(Trace(kChmod, "d"), "setattr 2");
  EXPECT_EQ(Trace(kStat, "d"), "lookup d");
  EXPECT_EQ(Trace(kUnlink, "moved"), "unlink 1");
}

TEST_P(KernelModelTest, ExpiryOfADentryInvalidatesOnlyTheTimesOfItsParent) {
  EXPECT_EQ(Finish(InvalidateEntry(kDirectory, "f", /*only_expires=*/true))->error_number, 0);
  EXPECT_EQ(Trace(kStat, "d/f"), "lookup f");
  EXPECT_EQ(Trace(kStat, "d"), "getattr 2");
  EXPECT_EQ(Finish(InvalidateEntry(kDirectory, "absent", /*only_expires=*/true))->error_number, ENOENT);
  EXPECT_EQ(Trace(kStat, "d"), "");
}

TEST_P(KernelModelTest, ReplyBehindTheExpiryOfADentryValidatesTheTimesOfItsParent) {
  Finish(InvalidateEntry(kDirectory, "f", /*only_expires=*/true));
  const CallPointer call = StartAndHold(FUSE_GETATTR, kStat, "d");
  Finish(InvalidateEntry(kDirectory, "f", /*only_expires=*/true));
  SendHeldReply();
  Finish(call);
  EXPECT_EQ(Trace(kStat, "d"), "");
}

TEST_P(KernelModelTest, CallsOnDescriptorsSendTheseRequests) {
  EXPECT_EQ(Trace(kOpen, "d/f"), "open 3");
  EXPECT_EQ(Trace(kRead), "read 3");
  EXPECT_EQ(Trace(kRead), "");
  EXPECT_EQ(Trace(kStat, "d/f"), "getattr 3");
  EXPECT_EQ(Trace(kWrite, "y"), "write 3");
  EXPECT_EQ(Trace(kSend), "");
  EXPECT_EQ(Trace(kRead), "getattr 3");
  EXPECT_EQ(Trace(kTruncate, "", 50), "setattr 3");
  EXPECT_EQ(Trace(kRead), "read 3");
}

TEST_P(KernelModelTest, StaleCallIsRepeatedOnceWithLookups) {
  removal_error_ = ESTALE;
  EXPECT_EQ(Trace(kUnlink, "d/f"), "unlink 2, lookup d, lookup f, unlink 2");
  EXPECT_EQ(last_call_->error_number, ESTALE);
}

TEST_P(KernelModelTest, ReplyBehindAnInvalidationIsReturnedButNotCached) {
  Finish(InvalidateFile());
  size_ = 200;
  const CallPointer call = StartAndHold(FUSE_GETATTR, kStat, "d/f");
  Finish(InvalidateFile());
  SendHeldReply();
  EXPECT_EQ(Finish(call)->size, 200U);
  EXPECT_EQ(Trace(kStat, "d/f"), "getattr 3");
}

TEST_P(KernelModelTest, SetattrReplyBehindAnInvalidationSetsTheSizeButIsNotCached) {
  Trace(kOpen, "d/f");
  size_ = 10;
  const CallPointer call = StartAndHold(FUSE_SETATTR, kChmod, "d/f");
  Finish(InvalidateFile());
  SendHeldReply();
  Finish(call);
  EXPECT_EQ(Trace(kSend, "", 50), "");
  EXPECT_EQ(Trace(kStat, "d/f"), "getattr 3");
}

TEST_P(KernelModelTest, StatBesideATruncationReturnsTheSizeOfItsReply) {
  Trace(kOpen, "d/f");
  const CallPointer truncation = StartAndHold(FUSE_SETATTR, kTruncate, "", 50);
  for (const uint64_t size : {10, 300}) {
    size_ = size;
    Finish(InvalidateFile());
    EXPECT_EQ(Trace(kStat, "d/f"), "getattr 3");
    EXPECT_EQ(last_call_->size, size);
  }
  SendHeldReply();
  Finish(truncation);
}

TEST_P(KernelModelTest, StatOfANewSizeWaitsForAnExtendingWrite) {
  Trace(kOpen, "d/f");
  const CallPointer write = StartAndHold(FUSE_WRITE, kWrite, "y", 150);
  Finish(InvalidateFile());
  EXPECT_EQ(Trace(kStat, "d/f"), "getattr 3");
  size_ = 300;
  const CallPointer stat = Start(kStat, "d/f");
  EXPECT_TRUE(IsBlocked(stat));
  SendHeldReply();
  EXPECT_EQ(Finish(stat)->size, 300U);
  Finish(write);
}

TEST_P(KernelModelTest, ReplyUndoesAnExpiryButNoUnhashing) {
  for (const bool only_expires : {true, false}) {
    Finish(InvalidateEntry(kDirectory, "f", /*only_expires=*/true));
    const CallPointer call = StartAndHold(FUSE_LOOKUP, kStat, "d/f");
    Finish(InvalidateEntry(kDirectory, "f", only_expires));
    SendHeldReply();
    Finish(call);
    EXPECT_EQ(Trace(kStat, "d/f"), only_expires ? "" : "lookup f");
  }
}

TEST_P(KernelModelTest, EntryInvalidationWaitsForALookupWithoutADentry) {
  const CallPointer lookup = StartAndHold(FUSE_LOOKUP, kStat, "d/absent");
  EXPECT_EQ(Trace(kStat, "d/other"), "lookup other");
  const CallPointer invalidation = InvalidateEntry(kDirectory, "f", /*only_expires=*/true);
  EXPECT_TRUE(IsBlocked(invalidation));
  SendHeldReply();
  EXPECT_EQ(Finish(invalidation)->error_number, 0);
  Finish(lookup);
}

TEST_P(KernelModelTest, WriteBlocksTheProbeAndAnUnlinkAndSoItsDirectory) {
  Trace(kOpen, "d/f");
  const CallPointer write = StartAndHold(FUSE_WRITE, kWrite, "y");
  const CallPointer probe = InvalidateEntry(kFile, "/", /*only_expires=*/false);
  EXPECT_TRUE(IsBlocked(probe));
  const CallPointer unlink = Start(kUnlink, "d/f");
  CallPointer lookup;
  for (int attempt = 0; attempt < kMaxPollCount && (!lookup || !IsBlocked(lookup)); ++attempt)
    lookup = Start(kStat, "d/absent");
  EXPECT_FALSE(unlink->is_done || lookup->is_done);
  SendHeldReply();
  EXPECT_EQ(Finish(probe)->error_number, ENOTDIR);
  for (const CallPointer& call : {write, unlink, lookup}) Finish(call);
}

TEST_P(KernelModelTest, FillBlocksTheInvalidationOfItsPageButNotOfAttributes) {
  Trace(kOpen, "d/f");
  const CallPointer read = StartAndHold(FUSE_READ, kRead);
  Finish(InvalidateFile());
  const CallPointer invalidation = InvalidateFile(/*offset=*/0);
  EXPECT_TRUE(IsBlocked(invalidation));
  SendHeldReply();
  Finish(invalidation);
  Finish(read);
}

TEST_P(KernelModelTest, NewMtimeDropsThePages) {
  Trace(kOpen, "d/f");
  Trace(kRead);
  for (const uint64_t mtime : {1, 2}) {
    mtime_ = mtime;
    Finish(InvalidateFile());
    EXPECT_EQ(Trace(kRead), mtime == 1 ? "getattr 3" : "getattr 3, read 3");
  }
}

TEST_P(KernelModelTest, FailedStoreRaisesTheSizeAndAShortFillLowersIt) {
  Trace(kOpen, "d/f");
  const fuse_notify_store_out store = {.nodeid = kFile, .offset = 199, .size = 1};
  EXPECT_EQ(Finish(Notify(FUSE_NOTIFY_STORE, EncodeParts(store), /*unreadable_size=*/1))->error_number, EFAULT);
  size_ = 160;
  EXPECT_EQ(Trace(kSend, "", 150), "read 3");
  EXPECT_EQ(last_call_->size, 1U);
  EXPECT_EQ(Trace(kSend, "", 170), "");
  EXPECT_EQ(last_call_->size, 0U);
}

TEST_P(KernelModelTest, InvalidationWritesADirtyPageUpToTheSizeAndBlocksStores) {
  Trace(kOpen, "d/f");
  EXPECT_EQ(Trace(kStore, "a"), "read 3");
  EXPECT_EQ(Trace(kStore, "b", 1), "");
  const CallPointer sync = StartAndHold(FUSE_WRITE, kSync);
  EXPECT_EQ(written_data_, "ab" + std::string(size_ - 2, 'x'));
  const CallPointer store = Start(kStore, "c");
  EXPECT_TRUE(IsBlocked(store));
  SendHeldReply();
  Finish(sync);
  Finish(store);
  Finish(InvalidateFile(/*offset=*/0));
  EXPECT_EQ(written_data_.substr(0, 3), "cbx");
  EXPECT_EQ(Trace(kSend), "read 3");
}

TEST_P(KernelModelTest, DirectWriteFollowsTheWritebackOfItsPageAndDropsIt) {
  Trace(kOpen, "d/f");
  Trace(kStore, "a");
  EXPECT_EQ(Trace(kDirectWrite, "b"), "write 3, write 3");
  EXPECT_EQ(written_data_, "b");
  EXPECT_EQ(Trace(kSend), "read 3");
}

TEST_P(KernelModelTest, HoleFollowsTheWritebackOfItsPageAndZeroesIt) {
  Trace(kOpen, "d/f");
  Trace(kStore, "ab");
  EXPECT_EQ(Trace(kPunch, "", 1), "write 3");
  EXPECT_EQ(Trace(kStore, "c"), "");
  Trace(kSync);
  EXPECT_EQ(written_data_.substr(0, 3), std::string("c\0x", 3));
}

TEST_P(KernelModelTest, AppendBeginsAtTheCachedSize) {
  Trace(kOpen, "d/f");
  const uint64_t cached_size = std::exchange(size_, 200);
  Finish(InvalidateFile());
  EXPECT_EQ(Trace(kAppend, "a"), "write 3");
  EXPECT_EQ(last_write_.offset, cached_size);
}

}  // namespace
}  // namespace firn::sim
