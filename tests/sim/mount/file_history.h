#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "common/function.h"
#include "sim/runtime/sim_lock.h"

namespace firn::sim {

class KernelModel;

// The versions of one inode's mode and content. Its changes do not overlap, so a read must show a version from the last
// change that had ended at its start to the last that had begun at its end.
class FileHistory {
 public:
  // The content consists of blocks, each of which a write fills with one stamp.
  static constexpr uint64_t kBlockSize = 1024;
  static constexpr uint64_t kMaxBlockCount = 12;

  struct Version {
    mode_t mode = 0;
    std::vector<uint32_t> stamps;  // 0 for a hole.
    const KernelModel* writer = nullptr;
    Duration announcement_deadline{};  // The servers' uptime by which every mount has dropped earlier versions.
  };

  FileHistory(std::string path, mode_t mode) : path_(std::move(path)), versions_{{mode}} {}

  const std::string& GetPath() const { return path_; }
  bool IsDirectory() const { return S_ISDIR(versions_.front().mode); }
  static std::string MakeBlock(uint32_t stamp);

  // The caller holds `change_lock` from before BeginChange until after EndChange, and edits the returned version.
  Version& BeginChange() { return versions_.emplace_back(Version(versions_.back())); }
  void EndChange(const KernelModel* writer, Duration announcement_deadline);

  // Each check needs the result of this from before its call.
  size_t GetCompletedIndex() const { return completed_index_; }
  // The same for a read of `block` that sends no request, at the servers' `uptime`.
  size_t GetAnnouncedIndex(const KernelModel* reader, uint64_t block, Duration uptime) const;
  bool HasChangedSince(size_t first_index) const { return first_index + 1 < versions_.size(); }
  void CheckStatus(size_t first_index, std::string_view call, mode_t mode, uint64_t size) const;
  void CheckBlock(size_t first_index, std::string_view call, uint64_t block, std::string_view data) const;

  SimLock change_lock;

 private:
  bool HasVersion(size_t first_index, FunctionRef<bool(const Version&)> matches) const;

  std::string path_;
  std::vector<Version> versions_;
  size_t completed_index_ = 0;
};

}  // namespace firn::sim
