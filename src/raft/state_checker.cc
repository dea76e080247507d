#include "raft/state_checker.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "raft/applied_state.h"
#include "raft/methods.h"
#include "rpc/progress_report.h"

namespace firn::raft {
namespace {

// Steps are ClusterConfig::meta_scrub_interval / kStepsPerInterval apart.
constexpr int kStepsPerInterval = 60;
// The pause after a pass is at least this many times its duration.
constexpr int kPauseFactor = 4;
constexpr uint64_t kMaxRangeBytes = 16 * kMiB;

constexpr Duration kCallTimeout = 1s;
constexpr Duration kDigestTimeout = 20s;  // For a voter that lags, or has a slow disk.
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;

bool AreEqual(const pb::StateDigest& left, const pb::StateDigest& right) {
  return !left.is_unreadable() && !right.is_unreadable() && left.hash() == right.hash();
}

size_t CountEqual(const std::map<NodeId, pb::StateDigest>& digests, const pb::StateDigest& digest) {
  return std::ranges::count_if(digests, [&digest](const auto& entry) { return AreEqual(entry.second, digest); });
}

}  // namespace

// A worker thread fills it.
struct StateChecker::Range {
  bool AddRecord(std::string_view key, std::string_view value) {
    if (key < kFirstStateMachineKey) return true;
    hash = ComputeHash(value, ComputeHash(key, hash));
    byte_count += key.size() + value.size();
    if (byte_count >= byte_limit) end_key = std::string(key) + '\0';
    return end_key.empty();
  }

  uint64_t byte_limit = 0;
  uint64_t byte_count = 0;
  uint64_t hash = 0;
  std::string end_key;  // Empty if the range is the last.
};

StateChecker::StateChecker(const Environment& environment, Network& network, const ReplicaOptions& options,
                           Replica& replica, Proposer propose)
    : config_(environment.config),
      node_(environment.node),
      group_(options.group),
      network_(network),
      store_(*options.store),
      replica_(replica),
      propose_(std::move(propose)) {
  if (config_.meta_scrub_interval > 0s) first_request_.Spawn(RequestFirstPass());
}

void StateChecker::StartLeading() {
  if (config_.meta_scrub_interval > 0s) passes_.Spawn(RunPasses());
}

Task<> StateChecker::RunPasses() {
  while (true) {
    const TimePoint start_time = GetNow();
    is_pass_requested_ = false;
    while (!co_await RunStep()) co_await Sleep(config_.meta_scrub_interval / kStepsPerInterval);
    if (is_pass_requested_) continue;
    const Duration pause = std::max(config_.meta_scrub_interval, kPauseFactor * (GetNow() - start_time));
    co_await pass_requested_.Wait(AddTimeout(GetNow(), pause));
  }
}

Task<bool> StateChecker::RunStep() {
  pb::StateCheck check;
  check.set_id(GetRandom());
  check.set_begin_key(disputed_key_.value_or(cursor_));
  check.set_byte_limit(std::min(kMaxRangeBytes, config_.raft_retained_bytes));
  if (!propose_(check).ok()) co_return false;
  const uint64_t previous_pass_count = pass_count_;
  while (check_id_ != check.id()) co_await check_started_.Wait();
  co_await check_.WaitUntilAtMost(0);
  co_return pass_count_ > previous_pass_count;
}

// A store is most likely to have been damaged while its process was down.
Task<> StateChecker::RequestFirstPass() {
  pb::StateDigestRequest request;
  request.set_group(group_);
  while (true) {
    co_await Sleep(kMaxPollInterval);
    const pb::ReplicaStatus status = replica_.GetStatus();
    if (pass_count_ > 0 || status.is_leader()) co_return;
    if (!status.is_current() || status.leader() == 0 || status.leader() == node_) continue;
    if ((co_await CallNode(network_, {status.leader(), group_}, methods::kGetStateDigest, request, kCallTimeout)).ok())
      co_return;
  }
}

Result<pb::StateDigest> StateChecker::HandleRequest(const pb::StateDigestRequest& request) {
  if (request.index() == 0) {
    if (passes_.GetTaskCount() == 0) return pb::NOT_LEADER;
    is_pass_requested_ = true;
    pass_requested_.NotifyAll();
    return pb::StateDigest();
  }
  if (request.check_id() != check_id_) return replica_.GetAppliedIndex() < request.index() ? pb::BUSY : pb::NOT_FOUND;
  if (!digest_) return pb::BUSY;
  return *digest_;
}

void StateChecker::HandleEntry(uint64_t index, const pb::StateCheck& check) {
  if (is_diverged_) return;
  check_.CancelAll();
  check_id_ = check.id();
  digest_.reset();
  check_.Spawn(RunCheck(index, check));
  check_started_.NotifyAll();
}

Task<> StateChecker::RunCheck(uint64_t index, pb::StateCheck check) {
  const pb::Membership membership = replica_.GetMembership();
  const auto range = std::make_shared<Range>(Range{.byte_limit = check.byte_limit()});
  std::unique_ptr<KeyValueReader> snapshot = store_.CreateSnapshot();
  const Status status = co_await snapshot->ScrubInBackground(
      check.begin_key(),
      [range](std::string_view key, std::string_view value) { return range->AddRecord(key, value); });
  snapshot.reset();
  scrubbed_bytes_ += range->byte_count;
  if (!status.ok() && !IsDisputed()) spdlog::error("shard {}: the scrub has failed: {}", group_, status.ToString());
  digest_.emplace().set_is_unreadable(!status.ok());
  digest_->set_hash(status.ok() ? range->hash : 0);

  pb::StateDigestRequest request;
  request.set_group(group_);
  request.set_index(index);
  request.set_check_id(check.id());
  const size_t majority = membership.voters_size() / 2 + 1;
  Digests digests;
  if (GetMemberRole(membership, node_) == MemberRole::kVoter) digests[node_] = *digest_;
  TaskScope calls;
  for (const NodeId voter : membership.voters()) {
    if (voter != node_) calls.Spawn(CollectDigest(voter, request, majority, digests));
  }
  // The leader also waits for a slow voter, whose check the next one would otherwise cancel.
  co_await calls.WaitUntilAtMost(0);
  if (is_diverged_) co_return;
  CountEqual(digests, *digest_) >= majority ? RecordVerification(check, *range) : RecordDispute(check, digests);
}

Task<> StateChecker::CollectDigest(NodeId node, pb::StateDigestRequest request, size_t majority, Digests& digests) {
  const TimePoint deadline = GetNow() + kDigestTimeout;
  Result<pb::StateDigest> digest = pb::BUSY;
  for (Duration delay = kMinPollInterval; digest.code() == pb::BUSY && GetNow() < deadline;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await Sleep(delay);
    digest = co_await CallNode(network_, {node, group_}, methods::kGetStateDigest, request, kCallTimeout);
  }
  if (!digest.ok()) co_return;
  digests[node] = *digest;
  if (is_diverged_ || AreEqual(*digest, *digest_) || CountEqual(digests, *digest) < majority) co_return;
  spdlog::error("shard {}: this replica differs from a majority at index {}, and is rebuilt", group_, request.index());
  is_diverged_ = true;
  replica_.SetSuspended(true);
}

void StateChecker::RecordVerification(const pb::StateCheck& check, const Range& range) {
  cursor_ = range.end_key;
  if (cursor_.empty()) ++pass_count_;
  if (!IsDisputed() || *disputed_key_ < check.begin_key() || (!cursor_.empty() && *disputed_key_ >= cursor_)) return;
  spdlog::info("shard {}: a majority has confirmed this replica's state", group_);
  disputed_key_.reset();
  dissenting_nodes_.clear();
  intact_voters_.clear();
}

// Too few answers, or only those of corrupt stores, say nothing about this replica.
void StateChecker::RecordDispute(const pb::StateCheck& check, const Digests& digests) {
  std::set<NodeId> nodes;
  intact_voters_.clear();
  for (const auto& [node, digest] : digests) {
    if (digest.is_unreadable() || AreEqual(digest, *digest_)) continue;
    (digest_->is_unreadable() ? intact_voters_ : nodes).insert(node);
  }
  if (nodes.empty() && !digest_->is_unreadable()) return;
  if (!IsDisputed()) {
    spdlog::error("shard {}: this replica {}, and no majority decides; deletions of data are on hold", group_,
                  nodes.empty() ? "is corrupt" : fmt::format("differs from that of node {}", fmt::join(nodes, ", ")));
  }
  disputed_key_ = check.begin_key();
  dissenting_nodes_.merge(nodes);
}

void StateChecker::FillStatus(pb::ReplicaStatus& status) const {
  status.set_is_diverged(is_diverged_);
  status.set_is_disputed(IsDisputed());
  status.set_bytes_scrubbed(scrubbed_bytes_);
  status.set_scrub_passes_completed(pass_count_);
  if (is_diverged_) status.set_is_current(false);
}

}  // namespace firn::raft
