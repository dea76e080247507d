#include "client/partition_reader.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "client/path_reader.h"
#include "common/partitions.h"
#include "common/transient_errors.h"

namespace firn {
namespace {

constexpr int kMaxCollectionCount = 3;
// A partition's share of a page varies, and the page ends with the first share that runs out.
constexpr uint32_t kMinPartitionPageSize = 16;
constexpr Duration kPartitionPrefetchTimeout = 1s;

// The result ends where the first incomplete page does.
void MergePages(std::vector<Result<DirectoryPage>> partition_pages, uint32_t limit, DirectoryPage& page) {
  std::optional<std::string> last_name;
  if (!page.is_last_page) last_name = page.entries.back().name;
  for (Result<DirectoryPage>& other : partition_pages) {
    if (!other->is_last_page && (!last_name || other->entries.back().name < *last_name))
      last_name = other->entries.back().name;
    std::ranges::move(other->entries, std::back_inserter(page.entries));
  }
  std::erase_if(page.entries, [&](const DirectoryPage::Entry& entry) { return last_name && entry.name > *last_name; });
  std::ranges::sort(page.entries, {}, &DirectoryPage::Entry::name);
  page.is_last_page = !last_name && page.entries.size() <= limit;
  if (page.entries.size() > limit) page.entries.resize(limit);
}

}  // namespace

// Each change of a partition's link count by 1 adds 1 to its version. So the link counts differ by as much as the
// versions only if all changes in between were additions, or all were removals.
bool PartitionReader::IsMonotonic(const Counts& earlier, const Counts& later) {
  return std::cmp_equal(std::abs(later.link_count - earlier.link_count), later.version - earlier.version);
}

// The latest times are those of some moment of the reads. A sum of link counts need not be, unless no partition has
// changed its version since an earlier collection, or the count has moved in one direction from an earlier collection
// to a later one. Those two also show any rename between partitions of which the sum has only one half.
Task<Status> PartitionReader::MergeAttributes(InodeInfo& inode, TimePoint deadline) {
  if (MergeCachedAttributes(inode)) co_return Status();
  inode.name_expiry = {};  // Its lease may be revoked during the reads.
  const Fid fid = inode.attributes.fid();
  std::optional<Counts> counts_before_previous;
  pb::Attributes previous_total;
  for (int count = 0; count < kMaxCollectionCount; ++count) {
    std::optional<Counts> earlier_counts;
    if (const Counts* stored_counts = counts_.Find(fid)) earlier_counts = *stored_counts;
    Result<pb::Attributes> total = co_await CollectAttributes(fid, inode.attributes.partitions(), deadline);
    FIRN_CO_RETURN_IF_ERROR(total);
    if (MergeCachedAttributes(inode)) co_return Status();
    const Counts counts = counts_.Update(fid) = {total->partition_version(), total->link_count()};
    if (counts.version == earlier_counts.value_or(Counts()).version) {
      inode.attributes = *std::move(total);
      co_return Status();
    }
    if (counts_before_previous && IsMonotonic(*counts_before_previous, counts)) {
      inode.attributes = std::move(previous_total);
      co_return Status();
    }
    counts_before_previous = earlier_counts;
    previous_total = *std::move(total);
  }
  pb::Mutation snapshot;
  snapshot.mutable_update_directory()->set_fid(fid);
  *snapshot.mutable_partitions() = inode.attributes.partitions();
  Result<pb::MutateResponse> response = co_await sessions_.Mutate(Caller(), std::move(snapshot), deadline);
  if (IsTransient(response.code())) co_return Status(pb::UNAVAILABLE, response.status().message());
  FIRN_CO_RETURN_IF_ERROR(response);
  inode.attributes = std::move(*response->mutable_attributes());
  co_return Status();
}

bool PartitionReader::MergeCachedAttributes(InodeInfo& inode) {
  if (!inode.attributes.has_partitions()) return true;
  inode.attributes_expiry = {};
  const pb::PartitionRange& range = inode.attributes.partitions();
  pb::Attributes total;
  TimePoint expiry = kNoDeadline;
  for (ShardId shard = range.first_shard(); shard <= GetLastShard(range); ++shard) {
    const Fid partition = GetPartitionFid(inode.attributes.fid(), shard);
    std::optional<InodeInfo> cached = sessions_.GetCache(partition).FindInode(partition);
    if (!cached) return false;
    expiry = std::min(expiry, cached->attributes_expiry);
    MergePartitionAttributes(std::move(cached->attributes), total);
  }
  inode.attributes = std::move(total);
  inode.attributes_expiry = expiry;
  return true;
}

void PartitionReader::PrefetchAttributes(const pb::Attributes& directory) {
  const auto is_leased = [this](Fid fid) { return sessions_.GetCache(fid).FindAttributes(fid) != nullptr; };
  if (!directory.has_partitions() || !is_leased(directory.fid())) return;
  for (const Fid partition : ListHiddenPartitions(directory.fid(), directory.partitions())) {
    if (!is_leased(partition) && prefetched_partitions_.insert(partition).second)
      tasks_.Spawn(PrefetchPartition(partition));
  }
}

Task<> PartitionReader::PrefetchPartition(Fid partition) {
  std::ignore = co_await FetchPathDirectories(sessions_, partition, /*names=*/{}, GetNow() + kPartitionPrefetchTimeout);
  prefetched_partitions_.erase(partition);
}

Task<Result<pb::Attributes>> PartitionReader::CollectAttributes(Fid fid, const pb::PartitionRange& range,
                                                                TimePoint deadline) {
  std::vector<Task<Result<InodeInfo>>> reads;
  for (ShardId shard = range.first_shard(); shard <= GetLastShard(range); ++shard)
    reads.push_back(reader_.GetInode(GetPartitionFid(fid, shard), kAttributeLeases, deadline));
  pb::Attributes total;
  for (Result<InodeInfo>& partition : co_await WhenAll(std::move(reads))) {
    if (!partition.ok() && partition.code() != pb::STALE) co_return partition.status();
    if (!partition.ok() || !IsSameRange(partition->attributes.partitions(), range)) co_return pb::WRONG_PARTITION;
    MergePartitionAttributes(std::move(partition->attributes), total);
  }
  co_return total;
}

Task<Result<DirectoryPage>> PartitionReader::ReadDirectory(const Caller& caller, Fid fid, std::string_view after_name,
                                                           Client::Listing listing, uint32_t limit,
                                                           TimePoint deadline) {
  Result<DirectoryPage> page = co_await reader_.ReadDirectory(caller, fid, after_name, listing, limit, deadline);
  FIRN_CO_RETURN_IF_ERROR(page);
  if (const uint32_t partition_count = page->partitions.count(); partition_count != 0) {
    const uint32_t share = std::min(limit, limit / partition_count + kMinPartitionPageSize);
    std::vector<Task<Result<DirectoryPage>>> reads;
    for (const Fid partition : ListHiddenPartitions(fid, page->partitions))
      reads.push_back(reader_.ReadDirectory(caller, partition, after_name, listing, share, deadline));
    std::vector<Result<DirectoryPage>> partition_pages = co_await WhenAll(std::move(reads));
    for (const Result<DirectoryPage>& partition_page : partition_pages) FIRN_CO_RETURN_IF_ERROR(partition_page);
    MergePages(std::move(partition_pages), std::max<uint32_t>(limit, 1), *page);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await MergeListedAttributes(*page, listing, deadline));
  co_return page;
}

Task<Status> PartitionReader::MergeListedAttributes(DirectoryPage& page, Client::Listing listing, TimePoint deadline) {
  for (DirectoryPage::Entry& entry : page.entries) {
    if (!entry.attributes.has_partitions()) continue;
    InodeInfo inode{.attributes = std::exchange(entry.attributes, {})};
    if (listing != Client::Listing::kAttributes) continue;
    const Status status = co_await MergeAttributes(inode, deadline);
    if (status.code() == pb::WRONG_PARTITION) continue;
    FIRN_CO_RETURN_IF_ERROR(status);
    entry.attributes = std::move(inode.attributes);
  }
  co_return Status();
}

}  // namespace firn
