#pragma once

#include <optional>
#include <set>

#include "client/expiring_map.h"
#include "client/namespace_reader.h"

namespace firn {

// The reads that combine all partitions of a split directory. They add no request for a whole directory.
class PartitionReader {
 public:
  PartitionReader(SessionPool& sessions, NamespaceReader& reader) : sessions_(sessions), reader_(reader) {}

  // Replaces the attributes in `inode`, which are those of a split directory's own partition, by the directory's.
  // Fails with WRONG_PARTITION if the directory has been removed meanwhile.
  Task<Status> MergeAttributes(InodeInfo& inode, TimePoint deadline);
  // The same for any inode, and from the leases alone. If it returns false, only the permissions are current.
  bool MergeCachedAttributes(InodeInfo& inode);
  // If `directory` is split and its own partition's attributes are leased, asks for the others' in the background.
  // Without them a kernel cannot cache the directory's permissions.
  void PrefetchAttributes(const pb::Attributes& directory);

  // As NamespaceReader::ReadDirectory. A page of a split directory can have fewer entries than `limit`.
  Task<Result<DirectoryPage>> ReadDirectory(const Caller& caller, Fid fid, std::string_view after_name,
                                            Client::Listing listing, uint32_t limit, TimePoint deadline);

 private:
  static constexpr size_t kMaxVersionCount = 1024;
  static constexpr Duration kVersionRetention = 10min;

  // Sums over the partitions.
  struct Counts {
    uint64_t version = 0;
    int64_t link_count = 0;
  };

  static bool IsMonotonic(const Counts& earlier, const Counts& later);
  // Reads the partitions at different times.
  Task<Result<pb::Attributes>> CollectAttributes(Fid fid, const pb::PartitionRange& range, TimePoint deadline);
  Task<> PrefetchPartition(Fid partition);
  Task<Status> MergeListedAttributes(DirectoryPage& page, Client::Listing listing, TimePoint deadline);

  SessionPool& sessions_;
  NamespaceReader& reader_;
  ExpiringMap<Fid, Counts> counts_{kMaxVersionCount, kVersionRetention};  // Of the last CollectAttributes.
  std::set<Fid> prefetched_partitions_;                                   // With a request in flight.
  TaskScope tasks_;
};

}  // namespace firn
