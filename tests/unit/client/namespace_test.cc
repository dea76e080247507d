#include <sys/stat.h>

#include <set>

#include "unit/client/client_fixture.h"

namespace firn {
namespace {

using NamespaceTest = ClientTest;

TEST_F(NamespaceTest, EachCallOfTheMainJobSendsOneRequest) {
  const Fid directory = CreateDirectory(first_, "directory", 2);
  CreateFile(second_, "old", "", directory);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, directory, "old")), 1);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(root_, directory, "old")), 0);
  EXPECT_EQ(CountRequests(first_, first_->Rename(root_, directory, "old", directory, "new")), 1);
  EXPECT_EQ(CountRequests(first_, first_->Unlink(root_, directory, "new")), 1);
  const FileHandle handle = Run(first_, first_->CreateFile(root_, directory, "file", 0644))->handle;
  EXPECT_EQ(CountRequests(first_, first_->Close(handle)), 0);
}

TEST_F(NamespaceTest, ChangeIsVisibleOnAClientThatCachedTheOldState) {
  const Fid directory = CreateDirectory(first_, "directory", 2);
  const Fid fid = CreateFile(first_, "file");
  EXPECT_OK(Run(second_, second_->Lookup(root_, kRootFid, "file")));
  EXPECT_OK(Truncate(first_, fid, 7));
  EXPECT_EQ(Run(second_, second_->Lookup(root_, kRootFid, "file"))->attributes.size(), 7);
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "file", directory, "moved")));
  EXPECT_EQ(Run(second_, second_->Lookup(root_, kRootFid, "file")).code(), pb::NOT_FOUND);
  EXPECT_EQ(Run(second_, second_->LookupPath(root_, "directory/moved"))->attributes.fid(), fid);
}

TEST_F(NamespaceTest, AbsentNameIsCachedOnlyAfterRepeatedLookups) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(Run(first_, first_->Lookup(root_, kRootFid, "absent")).code(), pb::NOT_FOUND);
  }
  EXPECT_EQ(first_.request_counts[methods::kLookup.id], 3);
  CreateFile(second_, "absent");
  EXPECT_OK(Run(first_, first_->Lookup(root_, kRootFid, "absent")));
}

TEST_F(NamespaceTest, MutationWithOutdatedHintActsOnTheCurrentEntry) {
  CreateFile(first_, "source");
  CreateFile(first_, "victim");
  for (const char* name : {"source", "victim"}) {
    EXPECT_OK(Run(second_, second_->Unlink(root_, kRootFid, name)));
    CreateFile(second_, name, name);
  }
  CreateFile(second_, "target");
  EXPECT_EQ(Run(first_, first_->Rename(root_, kRootFid, "source", kRootFid, "target", true)).code(),
            pb::ALREADY_EXISTS);
  EXPECT_OK(Run(first_, first_->Rename(root_, kRootFid, "source", kRootFid, "target")));
  EXPECT_OK(Run(first_, first_->Unlink(root_, kRootFid, "victim")));
  const DirectoryPage page = *Run(second_, second_->ReadDirectory(root_, kRootFid, ""));
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_EQ(ReadFile(second_, page.entries[0].fid), "source");
}

TEST_F(NamespaceTest, UnlinkAndRemoveDirectoryCheckTheType) {
  CreateFile(first_, "file");
  CreateDirectory(first_, "directory", 2);
  EXPECT_EQ(Run(first_, first_->Unlink(root_, kRootFid, "directory")).code(), pb::IS_DIRECTORY);
  EXPECT_EQ(Run(first_, first_->RemoveDirectory(root_, kRootFid, "file")).code(), pb::NOT_DIRECTORY);
  EXPECT_OK(Run(first_, first_->RemoveDirectory(root_, kRootFid, "directory")));
}

TEST_F(NamespaceTest, CachedNameNeedsSearchPermission) {
  const Fid directory = CreateDirectory(first_, "private", 2, 0705);
  CreateFile(first_, "file", "", directory);
  EXPECT_EQ(Run(first_, first_->Lookup(root_, directory, "file"))->name_expiry, TimePoint());
  const Caller member(1000, 1000, [] { return std::vector<uint32_t>{0}; });
  const Caller other(1000, 1000, [] { return std::vector<uint32_t>{5}; });
  EXPECT_EQ(Run(first_, first_->Lookup(member, directory, "file")).code(), pb::ACCESS_DENIED);
  EXPECT_EQ(CountRequests(first_, first_->Lookup(other, directory, "file")), 0);
}

TEST_F(NamespaceTest, GroupsAreNotLoadedWhenTheyCannotMatter) {
  const Fid directory = CreateDirectory(first_, "shared", 2, 0777);
  EXPECT_OK(Run(first_, first_->GetAttributes(root_, directory)));
  const Caller user(1000, 1000, [] { return std::vector<uint32_t>{0}; });
  EXPECT_OK(Run(first_, first_->CreateNode(user, directory, "file", 0644)));
  EXPECT_OK(Run(first_, first_->Lookup(user, directory, "file")));
  EXPECT_FALSE(user.HasLoadedGroups());
}

TEST_F(NamespaceTest, TopLevelsAreSpreadAndDeepDirectoriesMostlyStay) {
  const auto count_moved = [&](Fid parent) {
    int count = 0;
    for (int index = 0; index < 40; ++index) {
      const Fid fid = Run(first_, first_->CreateDirectory(root_, parent, std::to_string(index), 0755))->fid();
      count += GetShard(fid) != GetShard(parent);
    }
    return count;
  };
  EXPECT_EQ(count_moved(kRootFid), 20);
  EXPECT_EQ(count_moved(Run(first_, first_->LookupPath(root_, "0"))->attributes.fid()), 20);
  EXPECT_EQ(count_moved(Run(first_, first_->LookupPath(root_, "0/0"))->attributes.fid()), 20);
  EXPECT_LE(count_moved(Run(first_, first_->LookupPath(root_, "0/0/0"))->attributes.fid()), 5);
}

// A mount fetches the directories of a path in one request, and its lookups then hit the cache.
TEST_F(NamespaceTest, TopLevelsAreSpreadAfterAPrefetchOfTheirPath) {
  const Fid top = CreateDirectory(second_, "a", kFirstShard);
  const Fid parent = Run(second_, second_->CreateDirectory(root_, top, "b", 0755, kFirstShard))->fid();
  const std::vector<std::string> names = {"a", "b"};
  Run(first_, first_->PrefetchPath(kRootFid, names, kNoDeadline));
  int moved_count = 0;
  for (int index = 0; index < 40; ++index) {
    const Fid fid = Run(first_, first_->CreateDirectory(root_, parent, std::to_string(index), 0755))->fid();
    moved_count += GetShard(fid) != GetShard(parent);
  }
  EXPECT_EQ(moved_count, 20);
}

TEST_F(NamespaceTest, DeepSiblingsOfDifferentThreadsAreSpread) {
  Fid parent = kRootFid;
  for (int depth = 0; depth < 5; ++depth)
    parent = Run(first_, first_->CreateDirectory(root_, parent, "d", 0755))->fid();
  int moved_count = 0;
  Caller caller = root_;
  for (caller.thread_id = 1; caller.thread_id <= 41; ++caller.thread_id) {
    const Fid fid = Run(first_, first_->CreateDirectory(caller, parent, std::to_string(caller.thread_id), 0755))->fid();
    moved_count += caller.thread_id > 1 && GetShard(fid) != GetShard(parent);
  }
  EXPECT_EQ(moved_count, 20);
}

TEST_F(NamespaceTest, RemoveBatchHandlesEntriesOfAnyShard) {
  for (int index = 0; index < 300; ++index) CreateFile(first_, std::to_string(index));
  CreateDirectory(first_, "remote", 2);
  CreateFile(first_, "child", "", CreateDirectory(first_, "~full", 2));
  const DirectoryPage page = *Run(first_, first_->ReadDirectory(root_, kRootFid, "", Client::Listing::kAttributes));
  std::vector<pb::DirectoryEntry> entries;
  for (const DirectoryPage::Entry& entry : page.entries) {
    EXPECT_EQ(entry.attributes.fid(), entry.fid);
    entries.emplace_back().set_name(entry.name);
    entries.back().set_fid(entry.fid);
    entries.back().set_type(entry.type);
  }
  const std::vector<Status> results = Run(first_, first_->RemoveBatch(root_, kRootFid, entries));
  EXPECT_EQ(std::ranges::count_if(results, &Status::ok), 301);
  EXPECT_EQ(results.back().code(), pb::NOT_EMPTY);
}

TEST_F(NamespaceTest, FidOfUnknownShardIsStale) {
  EXPECT_EQ(Run(first_, first_->GetAttributes(root_, MakeFid(99, 1))).code(), pb::STALE);
}

}  // namespace
}  // namespace firn
