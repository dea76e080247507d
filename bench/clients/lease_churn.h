#pragma once

#include <deque>
#include <string>
#include <vector>

#include "client_group.h"

namespace firn::load {

// Counts are totals over all groups.
struct ChurnOptions {
  uint64_t files_per_round = 100'000;
  uint64_t round_count = 2;
  uint64_t live_file_count = 20'000;
  uint64_t reader_count = 2;
};

// One client creates a file, others open it and so cache its layout, and yet another unlinks it once
// `live_file_count` newer files exist. The clients stay connected throughout.
class LeaseChurn {
 public:
  LeaseChurn(const ChurnOptions& options, ClientGroup& group) : options_(options), group_(group) {}

  Task<> Prepare();
  Task<> RunRound();
  // Repeats the opens of the live files. A client that counted as slow has got no lease from the first.
  Task<> ReopenLiveFiles();
  Task<> UnlinkLiveFiles();

 private:
  struct File {
    Fid parent = 0;
    std::string name;
    Fid fid = 0;
    std::vector<Client*> readers;
  };

  Task<> CycleFile();
  Task<> OpenByReaders(const File& file);
  Task<> UnlinkOldestFile();

  const ChurnOptions& options_;
  ClientGroup& group_;
  std::vector<Fid> directories_;
  std::deque<File> live_files_;
};

}  // namespace firn::load
