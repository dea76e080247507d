#include "client/scan_detector.h"

#include <sys/stat.h>

#include <algorithm>

namespace firn {
namespace {

constexpr uint32_t kMinWalkLookupCount = 2;
constexpr uint32_t kListingsPerConfirmation = 16;
constexpr uint32_t kMaxConfirmationCount = 4;

// A page costs the shard about as much as this many lookup requests.
constexpr uint32_t kMissesPerPage = 12;
// A slower thread would use little of a page before its leases expire.
constexpr Duration kMaxMissInterval = 20ms;
constexpr Duration kRescanDelay = 1s;

// The pages are read from the start of the directory, so in a larger one they rarely have the names that are needed.
constexpr uint32_t kMaxPageCount = 32;
constexpr Duration kAbandonedScanDelay = 1min;

}  // namespace

bool ScanDetector::UsesListedAttributes(uint32_t thread_id) {
  const Walk* walk = walks_.Find(thread_id);
  return walk != nullptr && walk->remaining_listing_count > 0;
}

void ScanDetector::RecordListing(uint32_t thread_id, Fid directory, const DirectoryPage& page, bool is_quiet) {
  const auto is_file = [](const DirectoryPage::Entry& entry) { return !S_ISDIR(entry.type); };
  if (thread_id == 0 || std::ranges::count_if(page.entries, is_file) < kMinWalkLookupCount) return;
  Walk& walk = walks_.Update(thread_id);
  walk.directory = directory;
  walk.lookup_count = 0;
  walk.is_quiet = is_quiet;
  if (walk.remaining_listing_count > 0) --walk.remaining_listing_count;
}

bool ScanDetector::IsWalkingQuietDirectory(uint32_t thread_id, Fid directory) {
  const Walk* walk = walks_.Find(thread_id);
  return walk != nullptr && walk->directory == directory && walk->is_quiet;
}

void ScanDetector::RecordFileLookup(uint32_t thread_id, Fid directory) {
  Walk* walk = walks_.Find(thread_id);
  if (walk == nullptr || walk->directory != directory || ++walk->lookup_count != kMinWalkLookupCount) return;
  walk->confirmation_count = std::min(walk->confirmation_count + 1, kMaxConfirmationCount);
  walk->remaining_listing_count = kListingsPerConfirmation * walk->confirmation_count;
}

std::optional<std::string> ScanDetector::RecordFileMiss(uint32_t thread_id, Fid directory) {
  if (thread_id == 0) return std::nullopt;
  const TimePoint now = GetNow();
  Scan& scan = scans_.Update(thread_id);
  if (scan.directory != directory) scan = {.directory = directory};
  if (now < scan.resume_time) return std::nullopt;
  // Between the misses of a partly fetched directory there are lookups that the cache answers.
  const Duration max_interval = scan.page_count == 0 ? kMaxMissInterval : kRescanDelay;
  if (std::exchange(scan.last_miss_time, now) + max_interval < now)
    scan = {.directory = directory, .last_miss_time = now};
  if (++scan.miss_count < kMissesPerPage) return std::nullopt;
  scan.miss_count = 0;
  return scan.after_name;
}

void ScanDetector::RecordFetchedPage(uint32_t thread_id, Fid directory, const DirectoryPage* page) {
  Scan* scan = scans_.Find(thread_id);
  if (scan == nullptr || scan->directory != directory) return;
  const bool is_complete = page != nullptr && page->is_last_page;
  if (is_complete || page == nullptr || page->entries.empty() || ++scan->page_count == kMaxPageCount) {
    *scan = {.directory = directory, .resume_time = GetNow() + (is_complete ? kRescanDelay : kAbandonedScanDelay)};
  } else {
    scan->after_name = page->entries.back().name;
    scan->resume_time = {};
  }
}

}  // namespace firn
