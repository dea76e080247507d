// Measures the CPU time of a shard's inventory indexes and of an archive node's digests, on real stores.
//
// Usage: inventory_bench [FILE_COUNT]
// Each file is an imported stub with two copies, and also has one chunk record.
#include <ctime>
#include <random>

#include <absl/strings/numbers.h>

#include "archive/catalog.h"
#include "archive/imported_volume.h"
#include "cluster/chunk_placement.h"
#include "meta/state/inode_encoding.h"
#include "meta/state/shard_state.h"
#include "runtime/local_disk.h"
#include "runtime/system_loop.h"
#include "support/temporary_directory.h"

namespace firn::meta {
namespace {

constexpr uint64_t kFilesPerEntry = 512;
constexpr uint64_t kFileSize = 4096;

// `run` returns the number of records that it has handled.
void Measure(std::string_view name, FunctionRef<uint64_t()> run) {
  const auto get_seconds = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  };
  const double start_seconds = get_seconds();
  const uint64_t record_count = run();
  const double seconds = get_seconds() - start_seconds;
  fmt::print("{:<44} {:>9} records {:>8.3f} s {:>6.2f} us each\n", name, record_count, seconds,
             seconds * 1e6 / static_cast<double>(record_count));
}

class InventoryBenchmark {
 public:
  InventoryBenchmark(KeyValueStore& store, Catalog& catalog) : state_(kFirstShard, store), catalog_(catalog) {}

  void Run(uint64_t file_count) {
    const uint64_t entry_count = std::max<uint64_t>(file_count / 2 / kFilesPerEntry, 1);
    AddFiles("without the index", entry_count);
    Measure("list all chunks, as each node did", [this] { return ListChunks({0}).first; });
    Measure("build the indexes", [this] {
      uint64_t record_count = 0;
      for (; !state_.header().is_inventory_indexed(); record_count += kFilesPerEntry)
        Apply([this] { state_.mutable_inventory().IndexRecords(kFilesPerEntry); });
      return record_count;
    });
    AddFiles("with the index", entry_count);
    for (const uint32_t node_count : {3, 20, 200}) ListChunksForAllNodes(node_count);
    Measure("compute the catalog's digests", [this] {
      uint64_t record_count = 0;
      for (uint64_t range = 0; range < GetDigestRange(UINT64_MAX);) {
        const Catalog::Recomputation result = catalog_.RecomputeDigests(range, GetDigestRange(UINT64_MAX), 1024);
        FIRN_CHECK(result.changed_count == 0);
        range = result.next_range;
        record_count += result.record_count;
      }
      return record_count;
    });
    Measure("compare the digests", [this] { return CompareDigests(); });
  }

 private:
  void Apply(FunctionRef<void()> change) {
    state_.BeginEntry(++entry_index_, 0, pb::CommandVersion_MAX);
    change();
    WriteBatch batch;
    state_.FinishEntry(batch);
  }

  void AddFiles(std::string_view condition, uint64_t entry_count) {
    const auto for_each_entry = [&](FunctionRef<void(Fid)> add_file, FunctionRef<void()> finish_entry) {
      for (uint64_t entry = 0; entry < entry_count; ++entry) {
        Apply([&] {
          for (uint64_t index = 0; index < kFilesPerEntry; ++index)
            add_file(MakeFid(kFirstShard, 1 + file_count_ + entry * kFilesPerEntry + index));
        });
        finish_entry();
      }
      return entry_count * kFilesPerEntry;
    };
    pb::Import::File file;
    file.set_size(kFileSize);
    for (const NodeId node : {1, 2}) {
      pb::ArchiveLocation& location = *file.add_locations();
      location.set_node(node);
      location.set_volume(MakeImportedVolumeId(node, 1, /*is_synthetic=*/false));
    }
    const auto add_stub = [&](Fid fid) {
      for (pb::ArchiveLocation& location : *file.mutable_locations()) location.set_offset(fid % kGiB * kFileSize);
      state_.PutEncodedInode(fid, EncodeImportedStub(file, kRootFid, 0));
    };
    const auto add_chunk = [this](Fid fid) { state_.AddChunkReferences({fid, 1, random_()}, 1); };
    std::vector<CatalogEntry> copies;
    const auto add_copy = [&](Fid fid) {
      pb::CopyRecord& record = copies.emplace_back(CatalogEntry{.id = {.fid = fid}}).record;
      record.set_volume(file.locations(0).volume());
      record.set_offset(fid % kGiB * kFileSize);
      record.set_size(kFileSize);
    };
    Measure(fmt::format("add stubs {}", condition), [&] { return for_each_entry(add_stub, [] {}); });
    Measure(fmt::format("add chunks {}", condition), [&] { return for_each_entry(add_chunk, [] {}); });
    file_count_ += for_each_entry(add_copy, [&] { catalog_.PutCopies(std::exchange(copies, {})); });
  }

  // Returns the numbers of the records that were read, and of the chunks that were listed.
  std::pair<uint64_t, uint64_t> ListChunks(const std::vector<uint32_t>& groups) const {
    std::pair<uint64_t, uint64_t> counts;
    pb::ListGroupChunksRequest request;
    request.mutable_groups()->Add(groups.begin(), groups.end());
    do {
      const pb::ListGroupChunksResponse page = ListGroupChunks(state_, request, 2048);
      counts = {counts.first + page.scanned_count(), counts.second + page.chunks_size()};
      request.set_cursor(page.cursor());
    } while (!request.cursor().empty());
    return counts;
  }

  void ListChunksForAllNodes(uint32_t node_count) {
    std::vector<std::vector<uint32_t>> node_groups(node_count);
    for (uint32_t group = 0; group < kPlacementGroupCount; ++group) {
      const uint64_t first_node = random_() % node_count;
      for (uint64_t replica = 0; replica < 3; ++replica)
        node_groups[(first_node + replica) % node_count].push_back(group);
    }
    Measure(fmt::format("list the chunks of {} nodes", node_count), [&] {
      uint64_t record_count = 0;
      uint64_t chunk_count = 0;
      for (const std::vector<uint32_t>& groups : node_groups) {
        const auto [read_count, listed_count] = ListChunks(groups);
        record_count += read_count;
        chunk_count += listed_count;
      }
      FIRN_CHECK(chunk_count == 3 * file_count_);
      return record_count;
    });
  }

  uint64_t CompareDigests() const {
    uint64_t range_count = 0;
    uint64_t range = 0;
    do {
      const pb::ListDigestsResponse page = ListDigests(state_, range, 1024);
      const auto own_digests = catalog_.ListDigests(range, UINT64_MAX, 1024);
      for (const auto& entry : page.entries())
        FIRN_CHECK(own_digests.at(entry.range()).sum == entry.digest().holders(0).sum());
      range_count += page.entries_size();
      range = page.next_range();
    } while (range != 0);
    return range_count;
  }

  ShardState state_;
  Catalog& catalog_;
  std::mt19937_64 random_{1};
  uint64_t entry_index_ = 0;
  uint64_t file_count_ = 0;
};

}  // namespace
}  // namespace firn::meta

int main(int argc, char** argv) {
  using namespace firn;
  uint64_t file_count = 4'000'000;
  if (argc > 1 && !absl::SimpleAtoi(argv[1], &file_count)) {
    fmt::print(stderr, "FILE_COUNT must be an integer, got {}\n", argv[1]);
    return 2;
  }
  SystemLoop loop;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = CreateLocalDisk(directory.GetPath(), 512 * kMiB);
  const std::unique_ptr<KeyValueStore> store = *loop.RunUntilComplete(disk->OpenStore("store", {.has_own_log = false}));
  const std::unique_ptr<Catalog> catalog = *loop.RunUntilComplete(Catalog::Open(*disk));
  meta::InventoryBenchmark(*store, *catalog).Run(file_count);
}
