#include "raft/state_checker.h"

#include <algorithm>
#include <memory>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "raft/applied_state.h"
#include "raft/checkpoint.h"
#include "raft/methods.h"
#include "rpc/progress_report.h"

namespace firn::raft {
namespace {

// The steps of a regular pass are ClusterConfig::meta_scrub_interval / kStepsPerInterval apart.
constexpr int kStepsPerInterval = 60;
// The pause after a regular pass is at least this many times its duration.
constexpr int kPauseFactor = 4;
// The same for a step that only an unverified replica waits for.
constexpr int kStepPauseFactor = 2;
constexpr uint64_t kMaxRangeBytes = 16 * kMiB;
// A copy stays this far ahead of the ranges that are confirmed for it.
constexpr uint64_t kCopyLeadBytes = 2 * kMaxRangeBytes;

constexpr Duration kCallTimeout = 1s;
constexpr Duration kDigestTimeout = 20s;  // For a voter that lags, or has a slow disk.
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
// Long enough to fetch the caller's digest first. The caller may withhold its own in turn.
constexpr Duration kMaxWithholdingDuration = kMaxPollInterval + 2 * kCallTimeout;
// After a step that no majority has confirmed.
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kDisputedRetryDelay = 2s;

// A replica that is slower than a majority skips checks, and asks for their ranges again.
constexpr int kMaxScanCount = 2;
constexpr size_t kMaxKeptCheckCount = 64;

bool AreEqual(const pb::StateDigest& left, const pb::StateDigest& right) {
  return !left.is_unreadable() && !right.is_unreadable() && left.hash() == right.hash() &&
         left.outcome_hash() == right.outcome_hash();
}

size_t CountEqual(const std::map<NodeId, pb::StateDigest>& digests, const pb::StateDigest& digest) {
  return std::ranges::count_if(digests, [&digest](const auto& entry) { return AreEqual(entry.second, digest); });
}

// The digest that more than half of `voter_count` voters have, or null.
const pb::StateDigest* FindMajorityDigest(const std::map<NodeId, pb::StateDigest>& digests, size_t voter_count) {
  for (const auto& [node, digest] : digests) {
    if (CountEqual(digests, digest) > voter_count / 2) return &digest;
  }
  return nullptr;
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
      state_machine_(*options.state_machine),
      replica_(replica),
      propose_(std::move(propose)),
      dispute_(LoadDispute(store_)),
      unconfirmed_copies_(LoadUnconfirmedCopies(store_)) {
  own_verification_->is_complete = config_.meta_scrub_interval == 0s && !dispute_;
  tasks_.Spawn(RequestPasses());
}

void StateChecker::StartLeading() { passes_.Spawn(RunPasses()); }

void StateChecker::StopLeading() {
  passes_.CancelAll();
  awaited_verifications_.clear();
  verifications_by_node_.clear();
}

std::shared_ptr<Verification> StateChecker::StartVerification() {
  auto verification =
      std::make_shared<Verification>(Verification{.start_index = replica_.GetAppliedIndex(), .has_copy_ended = false});
  awaited_verifications_.push_back(verification);
  work_added_.NotifyAll();
  return verification;
}

void StateChecker::RequestCheck() {
  is_check_requested_ = true;
  work_added_.NotifyAll();
}

Task<> StateChecker::RecordUnconfirmedCopy(NodeId node) {
  unconfirmed_copies_.insert(node);
  *verification_without_copies_ = {.start_index = replica_.GetAppliedIndex()};
  StoreUnconfirmedCopies(store_, unconfirmed_copies_);
  return SyncStore(store_);
}

void StateChecker::ForgetUnconfirmedCopies() {
  if (!std::exchange(unconfirmed_copies_, {}).empty()) StoreUnconfirmedCopies(store_, {});
}

StateChecker::Digests StateChecker::RemoveCopies(Digests digests) const {
  for (const NodeId node : unconfirmed_copies_) digests.erase(node);
  return digests;
}

Task<> StateChecker::RunPasses() {
  const Duration interval = config_.meta_scrub_interval;
  TimePoint pass_start_time = GetNow();
  for (TimePoint regular_step_time = interval > 0s ? GetNow() : kNoDeadline;;) {
    const std::shared_ptr<Verification> verification = SelectVerification();
    const bool is_check_requested = std::exchange(is_check_requested_, false);
    if (!verification && !is_check_requested && GetNow() < regular_step_time) {
      TimePoint deadline = regular_step_time;
      if (!awaited_verifications_.empty()) deadline = std::min(deadline, GetNow() + kMinPollInterval);
      if (!unconfirmed_copies_.empty()) deadline = std::min(deadline, GetNow() + kMaxPollInterval);
      co_await work_added_.Wait(deadline);
      continue;
    }
    const TimePoint start_time = GetNow();
    pass_start_time = std::min(pass_start_time, start_time);
    const bool is_confirmed = co_await RunStep(verification ? verification->cursor : cursor_);
    if (interval > 0s && is_confirmed && cursor_.empty()) {
      pass_start_time = regular_step_time =
          AddTimeout(GetNow(), std::max(interval, kPauseFactor * (GetNow() - pass_start_time)));
    } else if (interval > 0s) {
      regular_step_time = AddTimeout(GetNow(), interval / kStepsPerInterval);
    }
    if (!is_confirmed || is_check_requested) {
      co_await Sleep(IsDisputed() ? kDisputedRetryDelay : kRetryDelay);
    } else if (verification && awaited_verifications_.empty()) {
      co_await work_added_.Wait(GetNow() + kStepPauseFactor * (GetNow() - start_time));
    }
  }
}

std::shared_ptr<Verification> StateChecker::SelectVerification() {
  std::erase_if(awaited_verifications_, [](const auto& entry) { return entry.expired() || entry.lock()->is_complete; });
  std::erase_if(verifications_by_node_, [](const auto& entry) { return entry.second->is_complete; });
  std::vector<std::shared_ptr<Verification>> candidates;
  if (!IsVerified()) candidates.push_back(own_verification_);
  if (!unconfirmed_copies_.empty() && replica_.AreAllVotersCurrent()) {
    const pb::Membership membership = replica_.GetMembership();
    const auto is_original = [this](NodeId voter) { return !unconfirmed_copies_.contains(voter); };
    if (std::ranges::count_if(membership.voters(), is_original) > membership.voters_size() / 2)
      candidates.push_back(verification_without_copies_);
  }
  for (const auto& awaited : awaited_verifications_) {
    const std::shared_ptr<Verification> verification = awaited.lock();
    if (verification->has_copy_ended || verification->copied_bytes >= verification->confirmed_bytes + kCopyLeadBytes)
      candidates.push_back(verification);
  }
  for (const auto& [node, verification] : verifications_by_node_) candidates.push_back(verification);
  return candidates.empty() ? nullptr : candidates[++step_count_ % candidates.size()];
}

Task<bool> StateChecker::RunStep(std::string begin_key) {
  pb::StateCheck entry;
  entry.set_id(GetRandom());
  entry.set_begin_key(std::move(begin_key));
  entry.set_byte_limit(std::min(kMaxRangeBytes, config_.raft_retained_bytes));
  if (!propose_(entry).ok()) co_return false;
  std::shared_ptr<Check> check;
  while (!(check = FindCheck(entry.id())) || !check->has_ended) co_await check_ended_.Wait();
  co_return check->is_confirmed;
}

// A store is most likely to have been damaged while its process was down.
Task<> StateChecker::RequestPasses() {
  pb::StateDigestRequest request;
  request.set_group(group_);
  for (Duration delay = kRetryDelay;;) {
    while (IsVerified()) co_await check_ended_.Wait();
    request.set_begin_key(own_verification_->cursor);
    co_await Sleep(delay);
    const pb::ReplicaStatus status = replica_.GetStatus();
    const bool is_advancing = IsVerified() || scan_count_ > 0 || request.begin_key() != own_verification_->cursor;
    if (is_advancing || !status.is_current() || status.leader() == 0 || status.leader() == node_) continue;
    const bool is_accepted =
        (co_await CallNode(network_, {status.leader(), group_}, methods::kGetStateDigest, request, kCallTimeout)).ok();
    delay = is_accepted ? kDisputedRetryDelay : kRetryDelay;
  }
}

Result<pb::StateDigest> StateChecker::HandleRequest(NodeId caller, const pb::StateDigestRequest& request) {
  if (request.index() == 0) {
    if (!IsLeading()) return pb::NOT_LEADER;
    verifications_by_node_[caller] = std::make_shared<Verification>(
        Verification{.start_index = replica_.GetAppliedIndex(), .cursor = request.begin_key()});
    work_added_.NotifyAll();
    return pb::StateDigest();
  }
  if (const std::shared_ptr<Check> check = FindCheck(request.check_id())) {
    bool is_released = !check->is_withheld || check->agreeing_nodes.contains(caller);
    if (!is_released && !check->has_ended)
      is_released =
          GetNow() >= check->release_times.try_emplace(caller, GetNow() + kMaxWithholdingDuration).first->second;
    if (check->digest && is_released) return *check->digest;
    return check->has_ended ? pb::NOT_FOUND : pb::BUSY;
  }
  // A replica that needs a checkpoint must not delay the checks for which that checkpoint waits.
  return replica_.GetAppliedIndex() < request.index() && replica_.GetStatus().is_current() ? pb::BUSY : pb::NOT_FOUND;
}

std::shared_ptr<StateChecker::Check> StateChecker::FindCheck(uint64_t id) const {
  const auto check = std::ranges::find(checks_, id, &Check::id);
  return check == checks_.end() ? nullptr : *check;
}

void StateChecker::HandleEntry(uint64_t index, const pb::StateCheck& check) {
  if (checks_.size() == kMaxKeptCheckCount) checks_.pop_front();
  checks_.push_back(std::make_shared<Check>(Check{.id = check.id()}));
  check_tasks_.Spawn(RunCheck(index, check, checks_.back()));
}

Task<> StateChecker::RunCheck(uint64_t index, pb::StateCheck entry, std::shared_ptr<Check> check) {
  const absl::Cleanup end_check = [&] {
    check->has_ended = true;
    check_ended_.NotifyAll();
  };
  if (is_diverged_ || scan_count_ == kMaxScanCount) co_return;
  const pb::Membership membership = replica_.GetMembership();
  pb::StateDigest digest;
  digest.set_outcome_hash(state_machine_.GetOutcomeHash());
  const auto range = std::make_shared<Range>(Range{.byte_limit = entry.byte_limit()});
  std::unique_ptr<KeyValueReader> snapshot = store_.CreateSnapshot();
  ++scan_count_;
  const Status status = co_await snapshot->ScrubInBackground(
      entry.begin_key(),
      [range](std::string_view key, std::string_view value) { return range->AddRecord(key, value); });
  --scan_count_;
  snapshot.reset();
  scrubbed_bytes_ += range->byte_count;
  if (!status.ok() && !IsDisputed()) spdlog::error("shard {}: the scrub has failed: {}", group_, status.ToString());
  digest.set_is_unreadable(!status.ok());
  digest.set_hash(status.ok() ? range->hash : 0);
  check->digest = digest;
  check->is_withheld = !unconfirmed_copies_.empty();

  pb::StateDigestRequest request;
  request.set_group(group_);
  request.set_index(index);
  request.set_check_id(entry.id());
  Digests digests = co_await CollectDigests(request, membership, digest);
  if (is_diverged_) co_return;
  Digests original_digests = RemoveCopies(digests);
  const bool needs_copies = FindMajorityDigest(original_digests, membership.voters_size()) == nullptr;
  check->is_withheld &= needs_copies;
  // A copy stands in for a silent voter, but decides nothing in this replica's favor against one that differs.
  const auto differs = [&](const auto& item) { return !item.second.is_unreadable() && !AreEqual(item.second, digest); };
  const bool is_contradicted = IsDisputed() || std::ranges::any_of(original_digests, differs);
  if (is_contradicted && CountEqual(digests, digest) > CountEqual(original_digests, digest))
    digests = std::move(original_digests);
  const pb::StateDigest* majority_digest = FindMajorityDigest(digests, membership.voters_size());
  if (majority_digest == nullptr) {
    RecordDispute(digest, digests);
  } else if (AreEqual(*majority_digest, digest)) {
    check->is_confirmed = true;
    for (const auto& [node, other_digest] : digests) check->agreeing_nodes.insert(node);
    RecordConfirmation(index, entry.begin_key(), *range, needs_copies);
  } else {
    spdlog::error("shard {}: this replica differs from a majority at index {}, and is rebuilt", group_, index);
    is_diverged_ = true;
    replica_.SetSuspended(true);
  }
}

Task<StateChecker::Digests> StateChecker::CollectDigests(pb::StateDigestRequest request, pb::Membership membership,
                                                         pb::StateDigest own_digest) {
  Digests digests;
  if (GetMemberRole(membership, node_) == MemberRole::kVoter) digests[node_] = std::move(own_digest);
  TaskScope calls;
  for (const NodeId voter : membership.voters()) {
    if (voter != node_) calls.Spawn(FetchDigest(voter, request, digests));
  }
  while (calls.GetTaskCount() > 0 && FindMajorityDigest(RemoveCopies(digests), membership.voters_size()) == nullptr)
    co_await calls.WaitUntilAtMost(calls.GetTaskCount() - 1);
  co_return digests;
}

Task<> StateChecker::FetchDigest(NodeId node, pb::StateDigestRequest request, Digests& digests) {
  const TimePoint deadline = GetNow() + kDigestTimeout;
  Result<pb::StateDigest> digest = pb::BUSY;
  for (Duration delay = kMinPollInterval; digest.code() == pb::BUSY && GetNow() < deadline;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await Sleep(delay);
    digest = co_await CallNode(network_, {node, group_}, methods::kGetStateDigest, request, kCallTimeout);
  }
  if (digest.ok()) digests[node] = *digest;
}

void StateChecker::RecordConfirmation(uint64_t index, const std::string& begin_key, const Range& range,
                                      bool needs_copies) {
  const std::string& end_key = range.end_key;
  cursor_ = end_key;
  if (end_key.empty()) ++pass_count_;
  const auto advance = [&](Verification& verification) {
    if (index <= verification.start_index || begin_key > verification.cursor) return;
    if (end_key > verification.cursor) {
      verification.cursor = end_key;
      verification.confirmed_bytes += range.byte_count;
    }
    verification.is_complete |= end_key.empty();
  };
  advance(*own_verification_);
  if (!needs_copies) advance(*verification_without_copies_);
  if (verification_without_copies_->is_complete) ForgetUnconfirmedCopies();
  for (const auto& [node, verification] : verifications_by_node_) advance(*verification);
  for (const auto& awaited : awaited_verifications_) {
    if (const std::shared_ptr<Verification> verification = awaited.lock()) advance(*verification);
  }
  if (!IsDisputed() || !IsVerified()) return;
  spdlog::info("shard {}: a majority has confirmed this replica's state", group_);
  dispute_.reset();
  intact_voters_.clear();
  StoreDispute(store_, dispute_);
}

// Too few answers, or only those of corrupt stores, say nothing about this replica.
void StateChecker::RecordDispute(const pb::StateDigest& own_digest, const Digests& digests) {
  std::set<NodeId> nodes;
  intact_voters_.clear();
  for (const auto& [node, digest] : digests) {
    if (digest.is_unreadable() || AreEqual(digest, own_digest)) continue;
    (own_digest.is_unreadable() ? intact_voters_ : nodes).insert(node);
  }
  if (nodes.empty() && !own_digest.is_unreadable()) return;
  if (IsDisputed()) {
    nodes.insert(dispute_->dissenting_nodes().begin(), dispute_->dissenting_nodes().end());
    if (std::cmp_equal(nodes.size(), dispute_->dissenting_nodes_size())) return;
  } else {
    spdlog::error("shard {}: this replica {}, and no majority decides; deletions of data are on hold", group_,
                  nodes.empty() ? "is corrupt" : fmt::format("differs from that of node {}", fmt::join(nodes, ", ")));
    *own_verification_ = {.start_index = replica_.GetAppliedIndex()};
  }
  dispute_.emplace().mutable_dissenting_nodes()->Assign(nodes.begin(), nodes.end());
  // A corrupt store may fail a write, and is found again after a restart.
  if (own_digest.is_unreadable()) return;
  StoreDispute(store_, dispute_);
  tasks_.Spawn(SyncStore(store_));
}

void StateChecker::FillStatus(pb::ReplicaStatus& status) const {
  status.set_is_diverged(is_diverged_);
  status.set_is_disputed(IsDisputed());
  status.set_bytes_scrubbed(scrubbed_bytes_);
  status.set_scrub_passes_completed(pass_count_);
  if (is_diverged_) status.set_is_current(false);
}

}  // namespace firn::raft
