#include "common/lease_terms.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class ExecutedFileTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    const OpenedFile file = *Run(first_, first_->CreateFile(root_, kRootFid, "program", 0755));
    fid_ = file.attributes.fid();
    creator_ = file.handle;
    EXPECT_OK(Run(first_, first_->Write(creator_, 0, "code")));
  }

  // Closes the handle again.
  ErrorCode TryOpen(Host& host, uint32_t access_bits) {
    const Result<OpenedFile> file = Run(host, host->Open(root_, fid_, access_bits));
    return file.ok() ? Run(host, host->Close(file->handle)).code() : file.code();
  }

  FileHandle StartProgram() {
    EXPECT_OK(Run(first_, first_->Close(creator_)));
    return Open(second_, fid_, kExecuteAccess);
  }

  Fid fid_ = 0;
  FileHandle creator_ = 0;
};

TEST_F(ExecutedFileTest, ExecutionIsRefusedUntilTheWriterCloses) {
  Open(first_, fid_, kReadAccess);  // Keeps the registration of the writer.
  EXPECT_EQ(TryOpen(second_, kExecuteAccess), pb::TEXT_BUSY);
  EXPECT_OK(Run(first_, first_->Close(creator_)));
  const TimePoint start_time = world_.GetNow();
  Open(second_, fid_, kExecuteAccess);
  EXPECT_LT(world_.GetNow() - start_time, 100ms);
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::TEXT_BUSY);
}

TEST_F(ExecutedFileTest, WritesAreRefusedUntilTheProgramEnds) {
  const FileHandle program = StartProgram();
  Open(second_, fid_, kReadAccess);
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::TEXT_BUSY);
  EXPECT_EQ(Truncate(first_, fid_, 0).code(), pb::TEXT_BUSY);
  EXPECT_EQ(TryOpen(first_, kExecuteAccess), pb::OK);
  EXPECT_EQ(ReadFile(first_, fid_), "code");
  EXPECT_OK(Run(second_, second_->Close(program)));
  Open(first_, fid_, kWriteAccess);
  EXPECT_EQ(TryOpen(second_, kExecuteAccess), pb::TEXT_BUSY);
}

TEST_F(ExecutedFileTest, RepeatedExecutionNeedsNoRequest) {
  StartProgram();
  world_.RunFor(2s);
  EXPECT_OK(Run(second_, second_->GetAttributes(root_, fid_)));
  EXPECT_EQ(CountRequests(second_, second_->Open(root_, fid_, kExecuteAccess)), 0);
}

TEST_F(ExecutedFileTest, ProgramStaysProtectedAcrossAFailover) {
  StartProgram();
  GetLeader(GetShard(fid_)).Pause();
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::TEXT_BUSY);
}

TEST_F(ExecutedFileTest, ProgramOfASilentClientIsProtectedUntilItsSessionEnds) {
  StartProgram();
  second_.process->Pause();
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::TEXT_BUSY);
  world_.RunFor(35s);
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::OK);
}

// The kernel closes a script when its interpreter starts, which then keeps it open for reading.
TEST_F(ExecutedFileTest, ScriptOfASilentClientStaysWritable) {
  const FileHandle script = StartProgram();
  Open(second_, fid_, kReadAccess);
  EXPECT_OK(Run(second_, second_->Close(script)));
  world_.RunFor(kMaxSessionPollDuration + 1s);
  second_.process->Pause();
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::OK);
}

TEST_F(ExecutedFileTest, EarlyFailoverDoesNotRestartTheTimeoutOfASilentSession) {
  StartProgram();
  second_.process->Pause();
  world_.RunFor(9s);
  GetLeader(GetShard(fid_)).Pause();
  world_.RunFor(25s);
  EXPECT_EQ(TryOpen(first_, kWriteAccess), pb::OK);
}

TEST_F(ExecutedFileTest, SilentWriterDoesNotPreventAnExecution) {
  EXPECT_OK(Run(first_, first_->Close(creator_)));
  first_.process->Pause();
  EXPECT_EQ(TryOpen(second_, kExecuteAccess), pb::OK);
}

}  // namespace
}  // namespace firn
