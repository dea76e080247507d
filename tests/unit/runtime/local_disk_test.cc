#include "disk_fixture.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LocalDiskTest : public DiskFixture {
 protected:
  std::shared_ptr<File> Create(std::string path) {
    return *Await(disk->OpenFile(std::move(path), Disk::OpenMode::kCreate));
  }
};

Task<> SyncAndCount(std::shared_ptr<File> file, int& count) { count += (co_await file->Sync()).ok() ? 1 : 0; }

TEST_F(LocalDiskTest, ReadsWhatWasWritten) {
  const std::shared_ptr<File> file = Create("file");
  ASSERT_TRUE(Await(file->Write(2, "abc")).ok());
  ASSERT_TRUE(Await(file->WriteAndSync(4, "XY")).ok());
  EXPECT_EQ(*Await(file->Read(0, uint64_t{1} << 60)), std::string("\0\0abXY", 6));
  EXPECT_EQ(*Await(file->Read(3, 2)), "bX");
  EXPECT_EQ(*Await(file->Read(100, 2)), "");
  ASSERT_TRUE(Await(file->Truncate(3)).ok());
  EXPECT_EQ(*Await(Create("file")->GetSize()), 3);
}

TEST_F(LocalDiskTest, ManagesNames) {
  ASSERT_TRUE(Await(disk->CreateDirectory("a/b")).ok());
  ASSERT_TRUE(Await(disk->CreateDirectory("a/b")).ok());
  for (const char* path : {"a/z", "a/y", "a/x"}) Create(path);
  ASSERT_TRUE(Await(disk->RenameFile("a/y", "a/c")).ok());
  ASSERT_TRUE(Await(disk->RemoveFile("a/x")).ok());
  ASSERT_TRUE(Await(disk->SyncDirectory(".")).ok());
  EXPECT_THAT(*Await(disk->ListDirectory("a")), ElementsAre("b", "c", "z"));
  EXPECT_EQ(Await(disk->OpenFile("a/x", Disk::OpenMode::kExisting)).code(), pb::NOT_FOUND);
  EXPECT_EQ(Await(disk->RemoveFile("a/x")).code(), pb::NOT_FOUND);
  EXPECT_EQ(Await(disk->ListDirectory("missing")).code(), pb::NOT_FOUND);
  EXPECT_FALSE(Await(disk->CreateDirectory("a/z")).ok());
}

TEST_F(LocalDiskTest, ReportsErrorsOfTheDevice) {
  const std::shared_ptr<File> file = Create("file");
  ASSERT_TRUE(Await(file->Write(0, "data")).ok());
  SetFault("fail_sync 5");
  EXPECT_EQ(Await(file->Sync()).code(), pb::IO_ERROR);
  EXPECT_THAT(Await(file->WriteAndSync(0, "data")).message(), HasSubstr("cannot sync " + directory.GetPath().native()));
  EXPECT_EQ(Await(disk->SyncDirectory(".")).code(), pb::IO_ERROR);
  SetFault("fail_read 5");
  EXPECT_EQ(Await(file->Read(0, 4)).code(), pb::IO_ERROR);
  SetFault("available 0");
  EXPECT_EQ(Await(disk->GetSpace())->available_bytes, 0);
  EXPECT_EQ(Await(file->WriteAndSync(4, "more")).code(), pb::NO_SPACE);
  EXPECT_TRUE(Await(file->WriteAndSync(0, "over")).ok());
  SetFault("corrupt_write 3");
  ASSERT_TRUE(Await(file->Write(0, "abc")).ok());
  EXPECT_NE(*Await(file->Read(0, 3)), "abc");
}

TEST_F(LocalDiskTest, LogCommitDoesNotQueueBehindBulkWork) {
  const std::shared_ptr<File> log = Create("log");
  const std::shared_ptr<File> bulk = Create("bulk");
  SetFault("slow_sync 500", "/bulk");
  constexpr int kBulkSyncCount = 256;  // Four for each thread.
  int finished_count = 0;
  TaskScope tasks;
  for (int index = 0; index < kBulkSyncCount; ++index) tasks.Spawn(SyncAndCount(bulk, finished_count));
  ASSERT_TRUE(Await(log->WriteAndSync(0, "entry")).ok());
  EXPECT_LT(finished_count, kBulkSyncCount / 2);
  Await(tasks.WaitUntilAtMost(0));
  EXPECT_EQ(finished_count, kBulkSyncCount);
}

}  // namespace
}  // namespace firn
