#pragma once

#include <map>
#include <span>

#include "client/client.h"

namespace firn {

// Maps the numeric offsets of an open directory to a listing that is paged by name. Entry N of the listing has offset
// N, and the first two are "." and "..". Reading on from any offset of the current page skips nothing, whatever is
// removed meanwhile.
class DirectoryStream {
 public:
  DirectoryStream(Client& client, Fid fid, pb::Credentials opener)
      : client_(client), fid_(fid), opener_(std::move(opener)) {}

  Fid GetFid() const { return fid_; }

  // The entries from `offset` to the end of their page, valid until the next call; empty at the end of the directory.
  // Offset 0 starts a new listing.
  Task<Result<std::span<const DirectoryPage::Entry>>> Read(uint64_t offset, Client::Listing listing, Duration timeout);

 private:
  Task<Status> FetchPage(uint64_t offset, Client::Listing listing);

  Client& client_;
  const Fid fid_;
  Caller opener_;
  DirectoryPage page_;
  uint64_t page_offset_ = 0;
  std::map<uint64_t, std::string> page_starts_;  // For the offset of each page so far, the name before it.
};

}  // namespace firn
