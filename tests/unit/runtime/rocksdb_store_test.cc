#include <list>

#include "common/coding.h"
#include "common/limits.h"
#include "disk_fixture.h"
#include "runtime/caching_store.h"
#include "sim/runtime/memory_store.h"

namespace firn {
namespace {

using Entries = sim::MemoryStore::Entries;

Entries ScanEntries(const KeyValueReader& reader, std::string_view begin = "", std::string_view end = "") {
  Entries entries;
  reader.Scan(begin, end,
              [&](std::string_view key, std::string_view value) { return entries.emplace(key, value).second; });
  return entries;
}

std::string MakeKey(uint64_t number) { return fmt::format("{:06}", number); }

// The parameter is StoreOptions::has_own_log.
class RocksDbStoreTest : public DiskFixture, public testing::WithParamInterface<bool> {
 protected:
  std::unique_ptr<KeyValueStore> Open(std::string path = "stores/1") {
    return *Await(disk->OpenStore(std::move(path), {GetParam()}));
  }

  void Put(std::string key, std::string value) {
    WriteBatch batch;
    batch.Put(std::move(key), std::move(value));
    store->Write(batch);
  }

  // The files of the open store are what a killed process leaves.
  Entries RecoverCopy() {
    const std::filesystem::path copy = directory.GetPath() / "copy";
    std::error_code error;
    for (int attempt = 0; attempt == 0 || (error && attempt < 100); ++attempt) {  // A compaction may remove a file.
      std::filesystem::remove_all(copy);
      std::filesystem::copy(directory.GetPath() / "stores/1", copy, error);
    }
    return ScanEntries(*Open("copy"));
  }

  std::unique_ptr<KeyValueStore> store = Open();
};

TEST_P(RocksDbStoreTest, MatchesTheSimulatedStore) {
  std::mt19937_64 random(1);
  const auto draw_key = [&] { return MakeKey(random() % 5000); };
  sim::MemoryStore expected;
  for (int round = 0; round < 200; ++round) {
    WriteBatch batch;
    for (int index = 0; index < 300; ++index) {
      const uint64_t choice = random() % 4000;
      const uint64_t begin = random() % 5000;
      if (choice < 40) {
        batch.DeleteRange(MakeKey(begin), MakeKey(begin + (choice == 0 ? 5000 : random() % 20)));
      } else if (choice < 500) {
        batch.Delete(draw_key());
      } else {
        batch.Put(draw_key(), std::string(random() % 20, static_cast<char>(round)));
      }
    }
    store->Write(batch);
    expected.Write(batch);
    if (round % 50 == 0) ASSERT_TRUE(Await(store->Sync()).ok());
    const std::string key = draw_key();
    const std::string end = std::max(key, draw_key());
    ASSERT_EQ(store->Get(key), expected.Get(key));
    ASSERT_EQ(ScanEntries(*store, key, end), ScanEntries(expected, key, end));
  }
  ASSERT_TRUE(Await(store->Sync()).ok());
  store.reset();
  EXPECT_EQ(ScanEntries(*Open()), expected.GetEntries());
}

TEST_P(RocksDbStoreTest, ReadsOfConsecutiveNumbersMatchTheSimulatedStore) {
  std::mt19937_64 random(1);
  const auto make_key = [](uint64_t number) {
    std::string key = "t";
    AppendBigEndian(key, number);
    return key;
  };
  sim::MemoryStore expected;
  for (uint64_t round = 0; round < 200; ++round) {
    // The numbers wrap around after the first rounds, and each round reaches keys that were never read.
    const uint64_t first_number = 50 * round - 500;
    WriteBatch batch;
    for (int index = 0; index < 100; ++index) {
      const std::string key = make_key(first_number + random() % 300) + (random() % 8 == 0 ? "suffix" : "");
      random() % 4 == 0 ? batch.Delete(key) : batch.Put(key, std::to_string(random()));
    }
    store->Write(batch);
    expected.Write(batch);
    if (round % 7 == 0) ASSERT_TRUE(Await(store->Sync()).ok());
    for (uint64_t index = 0; index < 100; ++index) {
      ASSERT_EQ(store->Get(make_key(first_number + index)), expected.Get(make_key(first_number + index)));
    }
  }
}

TEST(StoreCacheTest, SmallCacheMatchesTheSimulatedStore) {
  std::mt19937_64 random(1);
  const auto draw_key = [&] { return MakeKey(random() % 100); };
  sim::MemoryStore expected;
  // All changes stay in the write buffer, since the simulated store allows no second thread.
  const std::unique_ptr<KeyValueStore> store = AddStoreCache(std::make_unique<sim::MemoryStore>(), 8 * kKiB);
  for (int round = 0; round < 20'000; ++round) {
    WriteBatch batch;
    random() % 4 == 0 ? batch.Delete(draw_key())
                      : batch.Put(draw_key(), std::string(random() % 200, static_cast<char>(round)));
    store->Write(batch);
    expected.Write(batch);
    const std::string key = draw_key();
    ASSERT_EQ(store->Get(key), expected.Get(key));
  }
}

TEST_P(RocksDbStoreTest, SnapshotDoesNotChange) {
  Put("key", "old");
  const std::unique_ptr<KeyValueReader> snapshot = store->CreateSnapshot();
  Put("key", "new");
  Put("later", "");
  ASSERT_TRUE(Await(store->Sync()).ok());
  EXPECT_EQ(snapshot->Get("key"), "old");
  EXPECT_EQ(ScanEntries(*snapshot), (Entries{{"key", "old"}}));
}

TEST_P(RocksDbStoreTest, SyncedBatchSurvivesACrash) {
  Put("synced", "value");
  ASSERT_TRUE(Await(store->Sync()).ok());
  EXPECT_EQ(RecoverCopy(), (Entries{{"synced", "value"}}));
}

TEST_P(RocksDbStoreTest, SyncReportsAFailedFsync) {
  Put("key", "value");
  SetFault("fail_sync 5");
  EXPECT_EQ(Await(store->Sync()).code(), pb::IO_ERROR);
  // The pages may be lost, so a repeated Sync must not succeed.
  SetFault("");
  EXPECT_FALSE(Await(store->Sync()).ok());
}

TEST_P(RocksDbStoreTest, ServesWhileTheDiskIsFullAndSyncsAfterwards) {
  Put("before", "1");
  SetFault("available 0");
  std::optional<Status> sync_status;
  TaskScope tasks;
  tasks.Spawn(internal::StoreResult(store->Sync(), sync_status));
  loop.StartTimer(GetNow() + 300ms, [&] {
    Put("during", "2");
    EXPECT_EQ(ScanEntries(*store).size(), 2);
    EXPECT_FALSE(sync_status.has_value());
    SetFault("");
  });
  Await(tasks.WaitUntilAtMost(0));
  EXPECT_EQ(sync_status->ToString(), "OK");
  ASSERT_TRUE(Await(store->Sync()).ok());
  EXPECT_EQ(RecoverCopy(), (Entries{{"before", "1"}, {"during", "2"}}));
}

// The batches fill several memory tables and logs while syncs are in progress.
TEST_P(RocksDbStoreTest, RecoversAPrefixThatIncludesTheLastSync) {
  constexpr size_t kSyncedCount = 6000;
  std::list<std::optional<Status>> statuses;
  TaskScope tasks;
  for (size_t index = 0; index < kSyncedCount + 3000; ++index) {
    Put(MakeKey(index), std::string(1000, 'x'));
    if (index < kSyncedCount && (index + 1) % 500 == 0)
      tasks.Spawn(internal::StoreResult(store->Sync(), statuses.emplace_back()));
  }
  Await(tasks.WaitUntilAtMost(0));
  for (const std::optional<Status>& status : statuses) EXPECT_EQ(status->ToString(), "OK");
  store.reset();
  const Entries entries = ScanEntries(*Open());
  ASSERT_GE(entries.size(), kSyncedCount);
  EXPECT_EQ(entries.rbegin()->first, MakeKey(entries.size() - 1));
}

INSTANTIATE_TEST_SUITE_P(HasOwnLog, RocksDbStoreTest, testing::Bool());

}  // namespace
}  // namespace firn
