#include "sim/mount/name_history.h"

#include <cstring>

#include <absl/container/flat_hash_set.h>

#include "sim/cluster/violation.h"
#include "sim/runtime/scheduler.h"

namespace firn::sim {
namespace {

using enum NameCall::Kind;

// For each path, the call that has created its inode.
using Names = std::array<const NameCall*, kContestedPaths.size()>;

bool IsDirectory(const NameCall* creation) { return creation->kind == kMakeDirectory; }

int CheckType(const NameCall* creation, bool expects_directory) {
  if (IsDirectory(creation) == expects_directory) return 0;
  return expects_directory ? ENOTDIR : EISDIR;
}

// Returns the errno that a local disk gives.
int ApplyCall(const NameCall& call, Names& names) {
  const NameCall*& inode = names[call.path];
  if (call.kind == kCreate || call.kind == kMakeDirectory) {
    if (inode != nullptr) return EEXIST;
    inode = &call;
    return 0;
  }
  if (inode == nullptr) return ENOENT;
  if (call.kind == kStat) return inode->inode == call.inode || inode->error_number == ETIMEDOUT ? 0 : ESTALE;
  if (call.kind == kUnlink || call.kind == kRemoveDirectory) {
    const int error_number = CheckType(inode, call.kind == kRemoveDirectory);
    if (error_number == 0) inode = nullptr;
    return error_number;
  }
  const NameCall*& target = names[call.target];
  if (target != nullptr && call.kind == kRenameNoReplace) return EEXIST;
  if (const int error_number = target != nullptr ? CheckType(target, IsDirectory(inode)) : 0) return error_number;
  target = std::exchange(inode, nullptr);
  return 0;
}

class Search {
 public:
  explicit Search(const std::deque<std::vector<NameCall>>& calls) : calls_(calls) {}

  void Run() {
    Visit({std::vector<size_t>(calls_.size()), Names()});
    while (!pending_states_.empty()) {
      const State state = std::move(pending_states_.back());
      pending_states_.pop_back();
      const NameCall* first_to_end = FindFirstToEnd(state);
      if (first_to_end == nullptr) return;
      if (latest_obstacle_ == nullptr || first_to_end->end_time > latest_obstacle_->end_time)
        latest_obstacle_ = first_to_end;
      Expand(state, first_to_end->end_time);
    }
    ReportViolation("no order of the calls on names explains {}", latest_obstacle_->ToString());
  }

 private:
  // How many calls of each thread have taken effect, and their result.
  using State = std::pair<std::vector<size_t>, Names>;

  const NameCall* FindNextCall(const State& state, size_t thread) const {
    return state.first[thread] < calls_[thread].size() ? &calls_[thread][state.first[thread]] : nullptr;
  }

  const NameCall* FindFirstToEnd(const State& state) const {
    const NameCall* first = nullptr;
    for (size_t thread = 0; thread < calls_.size(); ++thread) {
      const NameCall* call = FindNextCall(state, thread);
      if (call != nullptr && (first == nullptr || call->end_time < first->end_time)) first = call;
    }
    return first;
  }

  void Expand(const State& state, TimePoint latest_start) {
    std::vector<State> successors;
    for (size_t thread = 0; thread < calls_.size(); ++thread) {
      const NameCall* call = FindNextCall(state, thread);
      if (call == nullptr || call->start_time > latest_start) continue;
      State skipped = state;
      ++skipped.first[thread];
      State applied = skipped;
      const int error_number = ApplyCall(*call, applied.second);
      // No other order is better for a call without an effect.
      if (call->error_number == EAGAIN || (error_number == call->error_number && applied == skipped))
        return Visit(std::move(skipped));
      if (error_number == call->error_number || call->error_number == ETIMEDOUT) successors.push_back(applied);
      if (call->error_number == ETIMEDOUT) successors.push_back(skipped);
    }
    for (State& successor : successors) Visit(std::move(successor));
  }

  void Visit(State state) {
    if (visited_states_.insert(state).second) pending_states_.push_back(std::move(state));
  }

  const std::deque<std::vector<NameCall>>& calls_;
  absl::flat_hash_set<State> visited_states_;
  std::vector<State> pending_states_;
  const NameCall* latest_obstacle_ = nullptr;
};

}  // namespace

std::string NameCall::Describe() const {
  constexpr std::array kNames = {"stat", "create", "mkdir", "unlink", "rmdir", "rename", "rename_noreplace"};
  return fmt::format("{} {}{} by thread {}", kNames.at(static_cast<size_t>(kind)), kContestedPaths.at(path),
                     kind >= kRename ? fmt::format(" {}", kContestedPaths.at(target)) : "", thread);
}

std::string NameCall::ToString() const {
  return fmt::format("{} from {} to {} us: {} {:#x}", Describe(), (start_time - kStartTime) / 1us,
                     (end_time - kStartTime) / 1us, error_number == 0 ? "OK" : strerrorname_np(error_number), inode);
}

void CheckNameHistory(const std::deque<std::vector<NameCall>>& calls_by_thread) { Search(calls_by_thread).Run(); }

}  // namespace firn::sim
