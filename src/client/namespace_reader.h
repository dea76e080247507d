#pragma once

#include "client/client.h"
#include "client/directory_placement.h"
#include "client/listed_pages.h"
#include "client/scan_detector.h"
#include "client/session_pool.h"

namespace firn {

// Reads of the namespace, from the lease caches where possible. The contracts are those of Client, except that
// attributes do not include uncommitted writes.
class NamespaceReader {
 public:
  NamespaceReader(SessionPool& sessions, DirectoryPlacement& placement) : sessions_(sessions), placement_(placement) {}

  // `directory_bits` are the leases whose fields must be current if the name is a directory.
  Task<Result<InodeInfo>> Lookup(const Caller& caller, Fid parent, std::string_view name, uint32_t directory_bits,
                                 TimePoint deadline);
  std::optional<InodeInfo> FindCachedEntry(const Caller& caller, Fid parent, std::string_view name);

  // Asks the shard and takes no lease. The entry's fid is 0 if the name is absent.
  Task<Result<pb::DirectoryEntry>> FetchEntry(const Caller& caller, Fid parent, std::string_view name,
                                              TimePoint deadline);

  Task<Result<InodeInfo>> GetInode(Fid fid, uint32_t required_bits, TimePoint deadline,
                                   bool prefers_brief_lease = false);
  Task<Result<std::string>> ReadSymlink(Fid fid, TimePoint deadline);
  Task<Result<std::shared_ptr<const LayoutWindow>>> GetLayout(Fid fid, uint64_t offset, TimePoint deadline);

  // Always asks the shard.
  Task<Result<pb::GetInodeResponse>> FetchInode(Fid fid, uint32_t lease_bits, std::optional<uint64_t> layout_offset,
                                                TimePoint deadline, bool prefers_brief_lease = false);

  Task<Result<DirectoryPage>> ReadDirectory(const Caller& caller, Fid fid, std::string_view after_name,
                                            Client::Listing listing, uint32_t limit, TimePoint deadline);

  // With `is_for_observer`, the result is InodeInfo::name_expiry.
  TimePoint GetNameExpiry(Fid parent, std::string_view name, Fid fid, bool is_for_observer = true);

  bool IsWalkingQuietDirectory(const Caller& caller, Fid fid) {
    return scans_.IsWalkingQuietDirectory(caller.thread_id, fid);
  }

  void CancelPrefetches() { prefetches_.CancelAll(); }

 private:
  struct ResolvedName {
    Fid fid = 0;  // 0 if the name is absent.
    uint32_t type = 0;
    bool is_contended = false;
  };

  // Nothing if leases do not cover the name.
  std::optional<Result<ResolvedName>> ResolveCachedName(const Caller& caller, Fid parent, std::string_view name);
  // Whether the page of a name is worth fetching although the name is `cached`.
  bool LacksAttributes(Fid parent, const Result<ResolvedName>& cached);
  // Sets the options with which Lookup asks for `name`.
  void ChooseLeases(const Caller& caller, Fid parent, std::string_view name, uint32_t directory_bits,
                    pb::LookupRequest& request);
  // `request` has the options. `name` must not be too long.
  Task<Result<pb::LookupResponse>> SendLookup(const Caller& caller, Fid parent, std::string_view name,
                                              pb::LookupRequest& request, TimePoint deadline);
  Task<Result<InodeInfo>> FetchTraversedDirectory(Fid fid, TimePoint deadline);
  Task<Status> FetchMissingAttributes(DirectoryPage& page, TimePoint deadline);
  void PrefetchRemoteSubdirectories(Fid parent, const DirectoryPage& page);
  Task<> PrefetchInode(Fid fid);
  // Follows a lookup request that has found a file.
  void PrefetchForScan(const Caller& caller, Fid directory);
  Task<> PrefetchPage(Caller caller, Fid directory, std::string after_name);

  SessionPool& sessions_;
  DirectoryPlacement& placement_;
  ListedPages listed_pages_;
  ScanDetector scans_;
  TaskScope prefetches_;
};

}  // namespace firn
