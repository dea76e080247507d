#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/types.h"
#include "common/result.h"

namespace firn::sim {

enum class OperationKind {
  kCreate,
  kMakeDirectory,
  kLink,
  kUndelete,  // Of any deleted file of `parent`; the call sets `name`.
  kUnlink,
  kRemoveDirectory,
  kRename,
  kChangeMode,
  kLookup,
  kStat,
  kList,
  kWrite,  // This and the next two open the file, transfer the data and close it.
  kAppend,
  kRead,
  kTruncate,
  kArchive,
  kRelease,
  kRestore,
  kCancel,
};
inline constexpr size_t kOperationKindCount = static_cast<size_t>(OperationKind::kCancel) + 1;

inline bool IsNamespaceChange(OperationKind kind) { return kind <= OperationKind::kChangeMode; }
inline bool IsNamespaceCall(OperationKind kind) { return kind <= OperationKind::kList; }
inline bool IsHsmRequest(OperationKind kind) { return kind >= OperationKind::kArchive; }
inline bool IsContentChange(OperationKind kind) {
  return kind == OperationKind::kWrite || kind == OperationKind::kAppend || kind == OperationKind::kTruncate;
}

// True for an error that comes from a fault and says nothing about the namespace.
bool IsFaultError(ErrorCode code);

// One call of an application, with its answer. Times are true times.
struct Operation {
  OperationKind kind = OperationKind::kLookup;
  Fid parent = 0;
  std::string name;  // For kList, the name after which the page starts.
  Fid target_parent = 0;
  std::string target_name;
  bool no_replace = false;
  bool is_unprivileged = false;  // Only for kLookup: the caller is neither the owner nor in the group.
  Fid fid = 0;  // For kUnlink, the FID that the name must have, or 0. Also the result of a creation or a lookup.
  uint32_t mode = 0;
  ShardId shard = 0;
  uint64_t offset = 0;              // For kTruncate, the size.
  uint64_t limit = 0;               // Of bytes or entries.
  uint64_t read_size = 0;           // If nonzero, a read makes consecutive calls of this size.
  std::string data;                 // Written or read.
  pb::DeletionId deletion;          // What an undelete has chosen; unset if it found nothing.
  bool is_error_explained = false;  // By UndeleteModel or an overtaken write, so it says nothing about the namespace.

  uint32_t id = 0;  // Sent as the caller's gid, which links a request on the network to its operation.
  int client = 0;   // Changes when a client process restarts.
  TimePoint start;
  TimePoint end = kNoDeadline;
  ErrorCode code = pb::TIMED_OUT;  // Stays so if the client dies or the call is cancelled.
  std::optional<pb::Attributes> attributes;
  DirectoryPage page;
  bool was_opened = false;
  TimePoint call_start;  // Of the latest open, transfer or close.
  Duration longest_call{};
  bool was_client_faulty = false;        // Paused or cut off.
  bool was_client_reconnecting = false;  // Also set if it was faulty.

  // When a coherent write itself returned, before the close.
  TimePoint written_at = kNoDeadline;
  TimePoint write_start = kNoDeadline;
  bool precedes_other_changes = false;    // As its commit says.
  bool is_visible_before_close = false;   // No fault can hide the client's buffer.
  bool may_miss_buffered_writes = false;  // A lookup whose attributes have no lease.
  // When a shard applied the change. It is known even if no answer arrives.
  std::optional<TimePoint> applied_at;

  void EndCall(TimePoint now) { longest_call = std::max(longest_call, now - std::exchange(call_start, now)); }
  bool HasEnded() const { return end != kNoDeadline; }
  // The time from which every call must see the change that was applied at `apply_time`.
  TimePoint GetVisibleTime(TimePoint apply_time, Duration lease_duration) const;
  std::string ToString() const;
};

// Operation N is at index N - 1.
using History = std::deque<Operation>;

// The writes of the same client to the same file that `reader` may have seen before their commit. After a failed close
// they may stay in the client's buffer.
std::vector<const Operation*> FindOwnUncommittedWrites(const Operation& reader, const History& history);
// The writes of other clients that a pb::BufferReport may have shown to `reader`.
std::vector<const Operation*> FindForeignUncommittedWrites(const Operation& reader, const History& history);

std::string FormatFid(Fid fid);

}  // namespace firn::sim
