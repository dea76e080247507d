#include "raft/append_fast_path.h"

#include <utility>

#include "raft/methods.h"

namespace firn::raft {
namespace {

// The follower's reactor is woken for this much, or by the next heartbeat. It applies all but the first entry of a
// batch with the code and data in the CPU's caches.
constexpr uint64_t kReclaimEntryCount = 16;
constexpr uint64_t kReclaimBytes = 64 * kKiB;
// Beyond these, requests are dropped, so a follower that is stuck or applies too slowly stops acknowledging.
constexpr uint64_t kMaxArrivalCount = 1024;
constexpr uint64_t kMaxArrivalBytes = 16 * kMiB;

}  // namespace

AppendFastPath::AppendFastPath(const Reactor& log_reactor, WriteAheadLog& wal, Function<void(GroupId)> request_reclaim)
    : wal_(wal), request_reclaim_(std::move(request_reclaim)), server_(*log_reactor.network) {
  log_reactor.loop->Post([this, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired()) return;
    server_.RegisterOneWay(methods::kDeliverRaftMessages,
                           [this](const CallContext& context, pb::RaftMessageBatch& batch) {
                             for (pb::RaftMessage& message : *batch.mutable_messages()) {
                               const GroupId group = message.group();
                               if (Receive(context.node, message)) request_reclaim_(group);
                             }
                             wal_.StartWriting();
                           });
  });
}

void AppendFastPath::AddGroup(GroupId group) {
  const std::lock_guard lock(mutex_);
  groups_.try_emplace(group);
}

void AppendFastPath::RemoveGroup(GroupId group) {
  const std::lock_guard lock(mutex_);
  groups_.erase(group);
}

void AppendFastPath::Delegate(GroupId group_id, AppendDelegation delegation) {
  const std::lock_guard lock(mutex_);
  if (Group& group = groups_.at(group_id); group.arrivals.empty()) group.delegation = std::move(delegation);
}

std::vector<AppendFastPath::Arrival> AppendFastPath::Reclaim(GroupId group) {
  const std::lock_guard lock(mutex_);
  return std::exchange(groups_.at(group), {}).arrivals;
}

bool AppendFastPath::Receive(NodeId sender, pb::RaftMessage& message) {
  const std::lock_guard lock(mutex_);
  const auto found = groups_.find(message.group());
  if (found == groups_.end()) return false;
  Group& group = found->second;
  if (group.arrivals.size() >= kMaxArrivalCount || group.byte_count >= kMaxArrivalBytes) return false;
  const bool is_written = group.delegation && TryWrite(*group.delegation, sender, message);
  if (!is_written) group.delegation.reset();
  group.entry_count += message.append_request().entries_size();
  for (const pb::LogEntry& entry : message.append_request().entries()) group.byte_count += entry.command().size();
  group.arrivals.push_back({sender, std::move(message), GetNow(), is_written});
  const bool needs_reclaim =
      !is_written || group.entry_count >= kReclaimEntryCount || group.byte_count >= kReclaimBytes;
  return needs_reclaim && !std::exchange(group.is_reclaim_requested, true);
}

bool AppendFastPath::TryWrite(AppendDelegation& delegation, NodeId sender, const pb::RaftMessage& message) {
  const pb::AppendRequest& request = message.append_request();
  const LogPosition previous{request.previous_term(), request.previous_index()};
  if (sender != delegation.acknowledgement.destination || message.term() != delegation.acknowledgement.message.term() ||
      previous != delegation.last || request.entries().empty() || wal_.IsFull()) {
    return false;
  }
  pb::WalRecord record = MakeWalRecord(message.group(), message.term(), previous);
  *record.mutable_entries() = request.entries();
  delegation.last = {request.entries().rbegin()->term(), previous.index + request.entries_size()};
  OutgoingMessage acknowledgement = delegation.acknowledgement;
  pb::AppendResponse& response = *acknowledgement.message.mutable_append_response();
  response.set_send_time(request.send_time());
  response.set_matched_index(delegation.last.index);
  response.set_durable_index(delegation.last.index);
  wal_.Append(std::move(record), std::move(acknowledgement));
  return true;
}

}  // namespace firn::raft
