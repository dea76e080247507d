#include "runtime/log_writer.h"

#include <random>

#include "disk_fixture.h"

namespace firn {
namespace {

class LogWriterTest : public DiskFixture {
 protected:
  std::shared_ptr<File> CreateLog(std::string path, size_t size) {
    const std::shared_ptr<File> file = *Await(disk->OpenFile(std::move(path), Disk::OpenMode::kCreate));
    EXPECT_TRUE(Await(file->Write(0, std::string(size, '\0'))).ok());
    return file;
  }

  LogWriter writer_;
};

// Some appends are too large for a direct write, end in the partial last block, or extend the file.
TEST_F(LogWriterTest, AppendsOfAnySizeKeepTheEarlierBytes) {
  constexpr size_t kFileSize = 2 * kMiB + 100;
  const std::array files = {CreateLog("first", kFileSize), CreateLog("second", kFileSize)};
  std::array<std::string, 2> contents;
  std::mt19937 random(1);
  for (size_t index = 0; contents[0].size() <= kFileSize; index = random() % 8 == 0 ? 1 - index : index) {
    const std::array<size_t, 5> sizes = {1, 700, 4096 - contents[index].size() % 4096, 9000,
                                         random() % 8 * 40 * kKiB + 1};
    std::string data(sizes[random() % sizes.size()], '\0');
    for (char& byte : data) byte = static_cast<char>(random());
    ASSERT_TRUE(Await(files[index]->WriteAndSync(contents[index].size(), data)).ok());
    contents[index] += data;
  }
  for (size_t index = 0; index < files.size(); ++index) {
    EXPECT_TRUE(*Await(files[index]->Read(0, contents[index].size())) == contents[index]);
    EXPECT_TRUE(*Await(files[index]->ReadFromMedium(0, contents[index].size())) == contents[index]);
    EXPECT_EQ(*Await(files[index]->GetSize()), std::max(kFileSize, contents[index].size()));
  }
}

TEST_F(LogWriterTest, ReportsAFailedSync) {
  const std::shared_ptr<File> file = CreateLog("log", kMiB);
  ASSERT_TRUE(Await(file->WriteAndSync(0, "first")).ok());
  SetFault("fail_sync 5");
  EXPECT_EQ(Await(file->WriteAndSync(5, "second")).code(), pb::IO_ERROR);
}

}  // namespace
}  // namespace firn
