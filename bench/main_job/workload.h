#pragma once

#include <atomic>
#include <optional>
#include <string_view>

#include "findings.h"
#include "model.h"
#include "mount_set.h"
#include "operation_mix.h"
#include "options.h"

namespace firn::campaign {

// The operation mix. Runs one random operation at a time and checks its answer against the model. Thread-safe.
class Workload {
 public:
  Workload(const Options& options, Model& model, MountSet& mounts, Findings& findings)
      : options_(options), model_(model), mounts_(mounts), findings_(findings) {}

  // Returns the operation that ran, or nothing if every mount is dead.
  std::optional<Operation> RunOperation(Random& random);

  uint64_t dataset_rename_count() const { return dataset_rename_count_; }
  uint64_t dataset_removal_count() const { return dataset_removal_count_; }

 private:
  struct Call {
    Mount mount;
    size_t directory_index;
    Random& random;
  };

  Operation RunStat(const Call& call);
  Operation RunCreate(const Call& call);
  Operation RunRename(const Call& call);
  Operation RunUnlink(const Call& call);

  std::optional<File> TakeFile(const Call& call, size_t directory_index, bool prefers_dataset_file);
  std::optional<File> TakeFileToRemove(const Call& call, size_t directory_index);

  // Records a nonzero `error_number` of a mutation. Returns true if the model must treat its outcome as unknown.
  bool RecordMutationError(const Call& call, Operation operation, const std::string& path, int error_number);
  void RecordFailedCall(const Call& call, int error_number);

  const Options& options_;
  Model& model_;
  MountSet& mounts_;
  Findings& findings_;
  const Clock::time_point start_time_ = Clock::now();
  std::atomic<uint64_t> dataset_rename_count_ = 0;
  std::atomic<uint64_t> dataset_removal_count_ = 0;
};

}  // namespace firn::campaign
