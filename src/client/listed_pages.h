#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "client/expiring_map.h"
#include "client/types.h"

namespace firn {

// The directory pages that were listed recently without their attributes. `ls -l`, `du` and `rm -r` go on to look up
// every name of a page, and `ls` and `find` none, so the lookups decide whether the attributes are worth one request.
class ListedPages {
 public:
  struct Page {
    std::string after_name;
    uint32_t entry_count = 0;
    uint32_t miss_count = 0;
  };

  void RecordPage(Fid directory, std::string_view after_name, const DirectoryPage& page) {
    if (page.entries.size() <= kMissesBeforePrefetch) return;
    directories_.Update(directory)[page.entries.back().name] = {std::string(after_name),
                                                                static_cast<uint32_t>(page.entries.size())};
  }

  // Counts a lookup that no lease covers. Returns the page of `name`, once, when its attributes should be fetched.
  std::optional<Page> RecordMiss(Fid directory, std::string_view name) {
    if (directories_.GetSize() == 0) return std::nullopt;
    directories_.EvictExpired(kMaxDirectoryCount);
    PagesByLastName* pages = directories_.Find(directory);
    if (pages == nullptr) return std::nullopt;
    const auto page = pages->lower_bound(name);
    if (page == pages->end() || name <= page->second.after_name) return std::nullopt;
    if (++page->second.miss_count < kMissesBeforePrefetch) return std::nullopt;
    Page result = std::move(pages->extract(page).mapped());
    directories_.Update(directory);  // The program is still working through this directory.
    return result;
  }

 private:
  using PagesByLastName = std::map<std::string, Page, std::less<>>;

  static constexpr uint32_t kMissesBeforePrefetch = 2;
  static constexpr size_t kMaxDirectoryCount = 256;
  static constexpr Duration kRetention = 10s;

  ExpiringMap<Fid, PagesByLastName> directories_{kMaxDirectoryCount, kRetention};
};

}  // namespace firn
