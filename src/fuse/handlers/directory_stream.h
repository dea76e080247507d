#pragma once

#include <map>
#include <span>

#include "client/client.h"

namespace firn {

// Maps the numeric offsets of an open directory to a listing that is paged by name. The Nth entry that the stream has
// returned keeps offset N, and the first two are "." and "..". So reading on from any offset skips and repeats nothing,
// whatever is removed meanwhile. For that the stream keeps the names, without the prefix that each shares with the
// previous one, until it is rewound or closed.
class DirectoryStream {
 public:
  struct Entry : DirectoryPage::Entry {
    uint64_t offset = 0;
  };

  DirectoryStream(Client& client, Fid fid, pb::Credentials opener)
      : client_(client), fid_(fid), opener_(std::move(opener)) {}

  Fid GetFid() const { return fid_; }

  // The entries from `offset` to the end of their page, valid until the next call; empty at the end of the directory.
  // Offset 0 starts a new listing. The credentials are the opener's, not those of `reader`.
  Task<Result<std::span<const Entry>>> Read(uint64_t offset, Client::Listing listing, const Caller& reader);

  const pb::Credentials& GetOpener() const { return opener_.GetLoadedCredentials(); }
  // The successor fetches the current page again.
  void Transfer(auto& archive) { archive(records_, end_offset_, last_name_, is_complete_); }

 private:
  struct PageRecord {
    std::string after_name;
    std::string encoded_names;

    void Transfer(auto& archive) { archive(after_name, encoded_names); }
  };
  using PageRecords = std::map<uint64_t, PageRecord>;  // By the offset of the first name.

  void SetPage(uint64_t offset, std::vector<Entry> entries, uint64_t end_offset, Fid parent);
  Task<Result<DirectoryPage>> ReadPage(std::string after_name, Client::Listing listing, uint32_t limit);
  Task<Status> FetchNextPage(Client::Listing listing);
  // Fetches those entries of an earlier page that still exist.
  Task<Status> RefetchPage(const PageRecords::value_type& record, Client::Listing listing);

  Client& client_;
  const Fid fid_;
  Caller opener_;

  std::vector<Entry> page_;
  uint64_t page_begin_ = 0;
  uint64_t page_end_ = 0;

  PageRecords records_;
  uint64_t end_offset_ = 0;  // Follows the last recorded name.
  std::string last_name_;
  bool is_complete_ = false;
};

}  // namespace firn
