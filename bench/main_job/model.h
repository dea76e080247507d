#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "dataset.h"
#include "options.h"

namespace firn::campaign {

enum FileKind : uint8_t {
  kScratchFile,  // Always resident.
  kDatasetFile,  // Archived, released and then restored under load.
};

struct File {
  size_t directory_index = 0;
  std::string name;
  FileKind kind = kScratchFile;
  uint64_t size = 0;
  uint64_t content_seed = 0;
  uint64_t inode_number = 0;       // 0 until a stat has returned it.
  bool may_be_incomplete = false;  // Its create failed, so any of its bytes may be missing.
};

// A failed call that was applied entirely or not at all. The name `witness` exists in exactly one of the two cases.
struct UnknownOutcome {
  File witness;
  std::vector<File> files_if_witness_exists;
  std::vector<File> files_otherwise;
};

struct ModelContent {
  std::vector<File> files;
  std::vector<File> removed_files;  // Only their directories and names are set.
};

// The namespace as acknowledged calls have left it. An operation takes its files out of the model and puts them back
// when it has returned, so no two calls in flight share a name and each has exactly one right answer. A removed name
// is never used again. Thread-safe.
class Model {
 public:
  explicit Model(const Options& options);

  const std::string& root() const { return root_; }
  size_t directory_count() const { return directories_.size(); }
  const std::string& GetDirectoryPath(size_t index) const { return directories_[index].path; }
  std::string GetPath(const File& file) const { return GetDirectoryPath(file.directory_index) + '/' + file.name; }

  // Draws from the Zipf distribution.
  size_t PickDirectory(Random& random) const;
  std::string MakeUniqueName() { return MakeFileName(next_serial_number_.fetch_add(host_count_)); }
  File MakeFile(size_t directory_index, FileKind kind, uint64_t size, Random& random);

  std::optional<File> TakeFile(size_t directory_index, FileKind kind, Random& random);
  void PutFile(File file);

  void AddRemovedName(const File& file);
  // A recently removed name, which is the likeliest to be cached; an unused one if the directory has none.
  std::string PickAbsentName(size_t directory_index, Random& random);

  // Empties the model, but for its unknown outcomes.
  ModelContent TakeContent();

  void AddUnknownOutcome(UnknownOutcome outcome);

  // These two need the load to have ended.
  std::vector<UnknownOutcome> TakeUnknownOutcomes() { return std::exchange(unknown_outcomes_, {}); }
  std::map<std::string, File> ListFiles(size_t directory_index) const;

 private:
  struct Directory {
    std::string path;
    std::mutex mutex;
    std::array<std::vector<File>, 2> files_by_kind;
    std::deque<std::string> removed_names;
  };

  std::string root_;
  std::vector<Directory> directories_;
  std::vector<double> cumulative_weights_;
  const size_t host_count_;
  std::atomic<uint64_t> next_serial_number_;  // Modulo host_count_, it is the index of this host.
  std::mutex unknown_outcomes_mutex_;
  std::vector<UnknownOutcome> unknown_outcomes_;
};

}  // namespace firn::campaign
