#include "data/data_methods.h"
#include "unit/client/client_fixture.h"

namespace firn {
namespace {

class ScanTest : public ClientTest {
 protected:
  void Configure() override {
    first_options_.connect_eagerly = true;
    thread_.thread_id = 1;
  }

  Fid CreateFiles(std::string_view directory_name, int file_count) {
    const Fid directory = CreateDirectory(second_, directory_name, kFirstShard);
    for (int index = 0; index < file_count; ++index) CreateFile(second_, std::to_string(index), "", directory);
    return directory;
  }

  int CountLookupRequests(const Caller& caller, Fid directory, int file_count) {
    int request_count = 0;
    for (int index = 0; index < file_count; ++index) {
      request_count += CountRequests(first_, first_->Lookup(caller, directory, std::to_string(index)));
    }
    return request_count;
  }

  // Lists `directory`, and returns whether that has cached the attributes of its files.
  bool ListsAttributes(Fid directory) {
    EXPECT_OK(Run(first_, first_->ReadDirectory(thread_, directory, "", Client::Listing::kLazyPrefetch)));
    return first_.process->Invoke([&] { return first_->FindCachedEntry(root_, directory, "0").has_value(); });
  }

  Caller thread_;
};

TEST_F(ScanTest, ScanWithoutAListingFetchesPagesAndStaysCoherent) {
  const Fid directory = CreateFiles("directory", 600);
  EXPECT_LT(CountLookupRequests(thread_, directory, 600), 80);

  EXPECT_OK(Run(second_, second_->Unlink(root_, directory, "599")));
  EXPECT_EQ(Run(first_, first_->Lookup(thread_, directory, "599")).code(), pb::NOT_FOUND);
  EXPECT_OK(Truncate(second_, Run(second_, second_->Lookup(root_, directory, "598"))->attributes.fid(), 7));
  EXPECT_EQ(Run(first_, first_->Lookup(thread_, directory, "598"))->attributes.size(), 7);
}

TEST_F(ScanTest, LookupSucceedsIfThePrefetchOfItsPageIsStuck) {
  const Fid directory = CreateFiles("directory", 10);
  EXPECT_OK(Run(first_, first_->ReadDirectory(thread_, directory, "", Client::Listing::kLazyPrefetch)));
  int dropped_count = 0;
  filter_ = [&](const sim::Message& message) {
    dropped_count += message.method == methods::kReadDirectory.id ? 1 : 0;
    return message.method != methods::kReadDirectory.id;
  };
  for (const char* name : {"0", "1", "2", "3"}) EXPECT_OK(Run(first_, first_->Lookup(thread_, directory, name)));
  filter_ = nullptr;
  EXPECT_GT(dropped_count, 0);
}

TEST_F(ScanTest, DirectoryThatAnotherClientChangesIsNotPrefetched) {
  const Fid directory = CreateFiles("directory", 101);
  EXPECT_OK(Run(first_, first_->Lookup(thread_, directory, "100")));
  EXPECT_OK(Run(second_, second_->Unlink(root_, directory, "100")));
  EXPECT_EQ(CountLookupRequests(thread_, directory, 100), 100);
}

TEST_F(ScanTest, ListingHasAttributesWhileTheThreadLooksUpWhatItLists) {
  std::vector<Fid> directories(20);
  for (size_t index = 0; index < directories.size(); ++index)
    directories[index] = CreateFiles(std::to_string(index), 5);
  EXPECT_FALSE(ListsAttributes(directories[0]));
  EXPECT_EQ(CountLookupRequests(thread_, directories[0], 5), 2);
  for (size_t index = 1; index < directories.size(); ++index) {
    EXPECT_EQ(ListsAttributes(directories[index]), index <= 16) << "index " << index;
  }
}

TEST_F(ScanTest, DirectoryIsQuietOnlyASecondAfterItsLastChange) {
  const Fid first_directory = CreateFiles("first", 5);
  const Fid directory = CreateFiles("second", 5);
  const auto is_quiet = [&] {
    EXPECT_TRUE(ListsAttributes(directory));
    return first_.process->Invoke([&] { return first_->IsWalkingQuietDirectory(thread_, directory); });
  };
  EXPECT_FALSE(ListsAttributes(first_directory));
  CountLookupRequests(thread_, first_directory, 5);
  EXPECT_FALSE(is_quiet());
  world_.RunFor(1500ms);
  EXPECT_TRUE(is_quiet());
}

TEST_F(ScanTest, FirstRequestOpensAllSessionsAndIdleOnesEnd) {
  first_.request_counts.clear();
  EXPECT_OK(Run(first_, first_->GetAttributes(root_, kRootFid)));
  world_.RunFor(1s);
  EXPECT_EQ(GetShardStatus(kFirstShard + 1).sessions(), 1);
  world_.RunFor(2 * first_options_.idle_session_timeout);
  for (const ShardId shard : {1, 2}) EXPECT_EQ(GetShardStatus(shard).sessions(), 0);
}

TEST_F(ScanTest, WriterKeepsGettingLeasesOnItsOwnFile) {
  const OpenedFile file = *Run(first_, first_->CreateFile(root_, kRootFid, "file", 0644));
  const Fid fid = file.attributes.fid();
  for (uint64_t offset = 0; offset < 3; ++offset) {
    EXPECT_OK(Run(first_, first_->Write(file.handle, offset, "x")));
    EXPECT_OK(Run(first_, first_->Flush(file.handle)));
    world_.RunFor(300ms);
    EXPECT_EQ(CountRequests(first_, first_->GetAttributes(root_, fid)), 1);
    EXPECT_EQ(CountRequests(first_, first_->GetAttributes(root_, fid)), 0);
  }
}

TEST_F(ScanTest, TwoNearbyReadsStartNoPrefetch) {
  const std::string content = MakeContent(2 * kMiB);
  const FileHandle handle = Open(first_, CreateFile(second_, "file", content), kReadAccess);
  first_.request_counts.clear();
  for (const uint64_t offset : {900 * kKiB, 800 * kKiB, 100 * kKiB, 200 * kKiB}) {
    EXPECT_TRUE(*Run(first_, first_->Read(handle, offset, 4 * kKiB)) == content.substr(offset, 4 * kKiB));
  }
  EXPECT_EQ(first_.request_counts[methods::kReadChunk.id], 4);
}

}  // namespace
}  // namespace firn
