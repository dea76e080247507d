#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "client_group.h"
#include "synthetic_namespace.h"

namespace firn::load {

// Counts and rates are totals over all groups.
struct MixOptions {
  std::vector<double> rates{1000};
  double step_seconds = 10;
  double start_time = 0;  // Of the first step, in seconds since the Unix epoch; 0 starts after the setup.
  uint64_t first_directory = 0;
  uint64_t directory_count = 1000;
  double zipf_exponent = 0.99;
  double cross_directory_share = 0.25;
  double uniform_share = 0;
  uint64_t restore_count = 0;
  uint64_t max_calls_per_client = 8;
  bool walks_paths = false;
};

// The main job on one group of clients. All groups share the directories, but only one group changes a given file.
// An operation takes its files out of the model until it has returned, so each call has exactly one right answer,
// whichever of the group's clients made the earlier ones.
class MixedLoad {
 public:
  // The files that are restored, renamed and removed come from the start of each directory of small files. The rest
  // never change, so every group may check them.
  static constexpr uint64_t kMutableFilesPerDirectory = SyntheticNamespace::kFilesPerDirectory / 2;

  MixedLoad(const MixOptions& options, const SyntheticNamespace& tree, ClientGroup& group);

  // Prepares the directories, runs the steps, and then verifies and removes every file of the model.
  Task<> Run();

 private:
  struct File {
    Fid parent = 0;
    std::string name;
    Fid fid = 0;
    std::optional<uint64_t> imported_index;
  };
  struct Directory {
    uint64_t index = 0;  // In the synthetic namespace.
    Fid fid = 0;
    std::vector<File> scratch_files;
    std::vector<File> restored_files;
    std::deque<std::string> removed_names;
  };

  Task<> PrepareDirectory(Directory& directory);
  Task<> AddRestoredFile(uint64_t restore_index);
  Task<> RunRestores();
  Task<> WaitForRestore(Fid fid, uint64_t action_id);
  Task<> VerifyAndRemove(File file);
  Task<> VerifyRemovedNames(Directory& directory);

  Task<> RunStep(Step& step, TimePoint start_time);
  Task<> RunArrival(Step& step, TimePoint start_time, TimePoint arrival_time);
  // These two return the operation that ran, which is a create if there was no file to rename or unlink.
  Task<campaign::Operation> RunZipfOperation(Client& client, campaign::Operation operation);
  Task<campaign::Operation> RunUniformOperation(Client& client, campaign::Operation operation);
  Task<> RunStat(Client& client, Directory& directory);
  Task<> RunCreate(Client& client, Fid parent, std::vector<File>& files);
  // These two return whether the call succeeded. A file whose call has failed leaves the model.
  Task<bool> RunRename(Client& client, File& file, Fid target_parent, std::string target_name);
  Task<bool> RunUnlink(Client& client, const File& file);

  Task<> CheckFile(Client& client, const File& file);
  Task<> CheckAbsence(Client& client, Fid parent, std::string name);
  // Returns the FID, or 0 after an error.
  Task<Fid> CheckImportedFile(Client& client, Fid start, std::string path, uint64_t file_index);

  Directory& PickDirectory() { return directories_[zipf_(group_.random())]; }
  uint64_t PickImmutableFile(uint64_t begin, uint64_t end);
  std::optional<File> TakeFile(std::vector<File>& files);
  std::optional<File> TakeFile(Directory& directory, bool prefers_restored_file);
  std::optional<File> TakeFileToRemove(Directory& directory);
  static void PutFile(Directory& directory, File file);
  static void AddRemovedName(Directory& directory, std::string name);
  bool Draw(double probability) { return campaign::DrawWithProbability(probability, group_.random()); }

  const MixOptions& options_;
  const SyntheticNamespace& tree_;
  ClientGroup& group_;
  Report& report_ = group_.report();
  std::discrete_distribution<size_t> zipf_;
  std::vector<Directory> directories_;
  std::vector<File> uniform_files_;  // Created outside the Zipf directories.
  std::vector<pb::HsmFile> restore_requests_;
  TimePoint load_start_time_;
  uint64_t restored_removal_count_ = 0;
};

}  // namespace firn::load
