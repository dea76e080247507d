#include "fuse/handlers/directory_stream.h"

#include <sys/stat.h>

namespace firn {
namespace {

constexpr uint32_t kFirstPageSize = 256;
constexpr uint32_t kPageEntryCount = 1024;

}  // namespace

Task<Result<std::span<const DirectoryPage::Entry>>> DirectoryStream::Read(uint64_t offset, Client::Listing listing,
                                                                          Duration timeout) {
  opener_.timeout = timeout;
  if (offset == 0 || page_starts_.empty()) {
    page_ = {};
    page_offset_ = 0;
    page_starts_ = {{0, ""}};
  }
  if (offset < page_offset_) {
    FIRN_CO_RETURN_IF_ERROR(co_await FetchPage(std::prev(page_starts_.upper_bound(offset))->first, listing));
  }
  while (offset >= page_offset_ + page_.entries.size() && !page_.is_last_page) {
    FIRN_CO_RETURN_IF_ERROR(co_await FetchPage(page_offset_ + page_.entries.size(), listing));
  }
  const std::span<const DirectoryPage::Entry> entries(page_.entries);
  co_return entries.subspan(std::min<uint64_t>(offset - page_offset_, entries.size()));
}

Task<Status> DirectoryStream::FetchPage(uint64_t offset, Client::Listing listing) {
  const std::string after_name = page_starts_.at(offset);
  Result<DirectoryPage> page = co_await client_.ReadDirectory(opener_, fid_, after_name, listing,
                                                              offset == 0 ? kFirstPageSize : kPageEntryCount);
  FIRN_CO_RETURN_IF_ERROR(page);
  page_ = std::move(*page);
  page_offset_ = offset;
  const std::string last_name = page_.entries.empty() ? after_name : page_.entries.back().name;
  if (offset == 0) {
    page_.entries.insert(page_.entries.begin(), {{.name = ".", .fid = fid_, .type = S_IFDIR},
                                                 {.name = "..", .fid = page_.parent, .type = S_IFDIR}});
  }
  page_starts_[offset + page_.entries.size()] = last_name;
  co_return Status();
}

}  // namespace firn
