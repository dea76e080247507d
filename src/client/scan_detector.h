#pragma once

#include <optional>
#include <string>

#include "client/expiring_map.h"
#include "client/types.h"

namespace firn {

// Recognizes threads that look up one file after another, so that the attributes can be fetched in pages. Thread 0 is
// an unknown one, and is never recognized. See journal/ordinary-programs.md.
class ScanDetector {
 public:
  // A shard answers nothing else while it reads a page.
  static constexpr uint32_t kPageEntryCount = 256;

  // ---- Tree walks. `du`, `ls -l` and `rm -r` look up the files that they list, and `find` and `ls` do not.

  // Whether the thread has lately looked up the files that it listed. A cache above the client may hide those lookups,
  // so the answer lasts for a number of listings, which grows each time that it is confirmed.
  bool UsesListedAttributes(uint32_t thread_id);
  // `is_quiet` if the page came with attributes, and the directory has not changed lately.
  void RecordListing(uint32_t thread_id, Fid directory, const DirectoryPage& page, bool is_quiet);
  // Whether the thread's last listing of files was of `directory`, and quiet.
  bool IsWalkingQuietDirectory(uint32_t thread_id, Fid directory);
  // For any lookup of a name that is not a directory.
  void RecordFileLookup(uint32_t thread_id, Fid directory);

  // ---- Scans without a listing, by a program that knows the names.

  // For a lookup request that has found a file. Returns the name after which a page is to be fetched, if one is due.
  std::optional<std::string> RecordFileMiss(uint32_t thread_id, Fid directory);
  // No further page is due until RecordFetchedPage.
  void BeginFetch(uint32_t thread_id) { scans_.Update(thread_id).resume_time = kNoDeadline; }
  // `page` is null if the request for it has failed.
  void RecordFetchedPage(uint32_t thread_id, Fid directory, const DirectoryPage* page);

 private:
  struct Walk {
    Fid directory = 0;
    uint32_t lookup_count = 0;  // In `directory`.
    bool is_quiet = false;
    uint32_t confirmation_count = 0;
    uint32_t remaining_listing_count = 0;
  };
  struct Scan {
    Fid directory = 0;
    uint32_t miss_count = 0;  // Since the last page.
    uint32_t page_count = 0;
    std::string after_name;
    TimePoint last_miss_time;
    TimePoint resume_time;
  };

  static constexpr size_t kMaxThreadCount = 256;

  ExpiringMap<uint32_t, Walk> walks_{kMaxThreadCount, 10s};
  ExpiringMap<uint32_t, Scan> scans_{kMaxThreadCount, 10s};
};

}  // namespace firn
