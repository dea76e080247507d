#include "fuse/handlers/directory_stream.h"

#include <sys/stat.h>

#include <algorithm>

namespace firn {
namespace {

constexpr uint32_t kFirstPageSize = 256;
constexpr uint32_t kPageEntryCount = 1024;
constexpr uint64_t kFirstNameOffset = 2;

// Appends the length of the prefix that `name` shares with `previous_name`, the rest of it, and a NUL.
void EncodeName(std::string_view name, std::string_view previous_name, std::string& output) {
  const size_t shared_length = std::ranges::mismatch(name, previous_name).in1 - name.begin();
  output.append(1, static_cast<char>(shared_length)).append(name.substr(shared_length)).append(1, '\0');
}

std::vector<std::string> DecodeNames(std::string_view input, std::string name) {
  std::vector<std::string> names;
  while (!input.empty()) {
    const size_t end = input.find('\0', 1);
    name.replace(static_cast<uint8_t>(input.front()), std::string::npos, input.substr(1, end - 1));
    names.push_back(name);
    input.remove_prefix(end + 1);
  }
  return names;
}

}  // namespace

Task<Result<std::span<const DirectoryStream::Entry>>> DirectoryStream::Read(uint64_t offset, Client::Listing listing,
                                                                            const Caller& reader) {
  opener_.timeout = reader.timeout;
  opener_.thread_id = reader.thread_id;
  if (offset == 0 || records_.empty()) {
    records_.clear();
    last_name_.clear();
    end_offset_ = kFirstNameOffset;
    FIRN_CO_RETURN_IF_ERROR(co_await FetchNextPage(listing));
  }
  while (true) {
    if (offset >= page_begin_ && offset < page_end_) {
      const auto first = std::ranges::lower_bound(page_, offset, {}, &Entry::offset);
      if (first != page_.end()) co_return std::span<const Entry>(first, page_.end());
      offset = page_end_;
    } else if (offset < end_offset_) {
      const auto record = std::prev(records_.upper_bound(std::max(offset, kFirstNameOffset)));
      FIRN_CO_RETURN_IF_ERROR(co_await RefetchPage(*record, listing));
    } else if (is_complete_) {
      co_return std::span<const Entry>();
    } else {
      FIRN_CO_RETURN_IF_ERROR(co_await FetchNextPage(listing));
    }
  }
}

void DirectoryStream::SetPage(uint64_t offset, std::vector<Entry> entries, uint64_t end_offset, Fid parent) {
  page_ = std::move(entries);
  page_begin_ = offset == kFirstNameOffset ? 0 : offset;
  page_end_ = end_offset;
  if (page_begin_ != 0) return;
  page_.insert(page_.begin(),
               {{{.name = ".", .fid = fid_, .type = S_IFDIR}, 0}, {{.name = "..", .fid = parent, .type = S_IFDIR}, 1}});
}

Task<Result<DirectoryPage>> DirectoryStream::ReadPage(std::string after_name, Client::Listing listing, uint32_t limit) {
  Result<DirectoryPage> page = co_await client_.ReadDirectory(opener_, fid_, after_name, listing, limit);
  if (page.code() != pb::ACCESS_DENIED) co_return page;
  // Read permission counts only at the open. It gives the names, but not their attributes.
  Caller superuser;
  superuser.timeout = opener_.timeout;
  co_return co_await client_.ReadDirectory(superuser, fid_, after_name, Client::Listing::kNames, limit);
}

Task<Status> DirectoryStream::FetchNextPage(Client::Listing listing) {
  Result<DirectoryPage> page =
      co_await ReadPage(last_name_, listing, records_.empty() ? kFirstPageSize : kPageEntryCount);
  FIRN_CO_RETURN_IF_ERROR(page);
  const uint64_t offset = end_offset_;
  PageRecord& record = records_[offset] = {.after_name = last_name_};
  std::vector<Entry> entries;
  entries.reserve(page->entries.size());
  for (DirectoryPage::Entry& entry : page->entries) {
    EncodeName(entry.name, last_name_, record.encoded_names);
    last_name_ = entry.name;
    entries.push_back({std::move(entry), end_offset_++});
  }
  is_complete_ = page->is_last_page;
  SetPage(offset, std::move(entries), end_offset_, page->parent);
  co_return Status();
}

Task<Status> DirectoryStream::RefetchPage(const PageRecords::value_type& record, Client::Listing listing) {
  const uint64_t offset = record.first;
  std::string after_name = record.second.after_name;
  const std::vector<std::string> names = DecodeNames(record.second.encoded_names, after_name);
  std::vector<Entry> entries;
  while (true) {
    Result<DirectoryPage> page = co_await ReadPage(after_name, listing, kPageEntryCount);
    FIRN_CO_RETURN_IF_ERROR(page);
    for (DirectoryPage::Entry& entry : page->entries) {
      after_name = entry.name;
      const auto name = std::ranges::lower_bound(names, entry.name);
      if (name != names.end() && *name == entry.name)
        entries.push_back({std::move(entry), offset + (name - names.begin())});
    }
    if (page->is_last_page || names.empty() || after_name >= names.back()) {
      SetPage(offset, std::move(entries), offset + names.size(), page->parent);
      co_return Status();
    }
  }
}

}  // namespace firn
