#include "meta/coordinator/claim_service.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "cluster/hsm_methods.h"
#include "meta/batch_size.h"
#include "meta/coordinator/execute.h"
#include "meta/coordinator/object_descriptions.h"
#include "meta/state/layout.h"

namespace firn::meta::hsm {
namespace {

constexpr size_t kLoadPageSize = 512;
constexpr Duration kLoadPageInterval = 100us;
constexpr int kClaimedExtentCount = 128;  // A mover fetches the rest of a longer layout by range.
constexpr size_t kMinReportedDemandCount = 32;
constexpr Duration kMinReportInterval = 10ms;
constexpr Duration kMaxReportInterval = 1s;
constexpr Duration kTimerResolution = 100ms;
constexpr Duration kMaxCompletionDuration = 1s;  // Below the timeout of a mover's call.
// Each step of a swap logs and decodes all range lengths of its file, so those with more than this run one at a time.
constexpr int kMaxConcurrentLengthCount = 1 << 14;
constexpr Duration kMaxClaimDuration = 2s;  // The same.

}  // namespace

ClaimService::ClaimService(LeaderContext& context) : context_(context), waiters_(context, index_) {
  tasks_.Spawn(LoadActions());
  tasks_.Spawn(RunTimers());
  tasks_.Spawn(ReportDemand());
}

void ClaimService::RefreshAction(Fid fid) {
  const std::optional<pb::Action> action = GetAction(context_.GetState(), fid);
  index_.Update(fid, action ? &*action : nullptr, GetNow());
  waiters_.HandleActionChange(fid);
  index_changed_.NotifyAll();
}

size_t ClaimService::AdmitRestores(size_t max_count, pb::Overtaking overtaking) {
  const size_t count = index_.AdmitRestores(GetNow(), max_count, overtaking);
  if (count > 0) index_changed_.NotifyAll();
  return count;
}

Task<Result<pb::ClaimResponse>> ClaimService::ClaimRestores(NodeId mover, const pb::ClaimRestoresRequest& request) {
  pb::ClaimCommand claim;
  index_.TakeRestores(request, claim);
  Result<pb::ClaimResponse> response = co_await ExecuteClaim(mover, std::move(claim));
  const std::optional<uint64_t> next_offset = index_.FindNextOffset(request.volume(), request.begin_offset());
  if (response.ok() && next_offset) response->set_next_offset(*next_offset);
  co_return response;
}

Task<Result<pb::ClaimResponse>> ClaimService::ClaimArchives(NodeId mover, const pb::ClaimArchivesRequest& request) {
  const TimePoint deadline = GetNow() + kMaxClaimDuration;
  pb::ClaimCommand claim;
  index_.TakeArchives(request, claim);
  Result<pb::ClaimResponse> response = co_await ExecuteClaim(mover, std::move(claim));
  FIRN_CO_RETURN_IF_ERROR(response);
  co_await DescribeClaims(context_, *response, deadline);
  // If the content has changed since the entry, the attempt has ended and its completion will be ignored.
  const auto add_layouts = [&] {
    for (pb::Claim& granted : *response->mutable_claims()) {
      const std::optional<pb::Inode> inode = context_.GetState().GetInode(granted.attempt().fid());
      if (!inode) continue;
      // Without a layout the mover calls GetClaimedLayout, whose error fails only this attempt.
      Result<pb::Layout> layout = ReadLayout(context_.GetState(), *inode, 0, kClaimedExtentCount);
      if (layout.ok()) *granted.mutable_archive()->mutable_layout() = *std::move(layout);
    }
  };
  // A missing extent would be archived as a hole.
  co_await context_.ConfirmReads(add_layouts);
  co_return response;
}

Task<Result<pb::AttemptList>> ClaimService::Renew(const pb::AttemptList& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("attempts", request.attempts_size()));
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  const TimePoint now = GetNow();
  pb::AttemptList response;
  for (const pb::ObjectId& attempt : request.attempts()) {
    if (index_.Renew(attempt, now)) {
      if (index_.HasBlockedReader(attempt.fid())) *response.add_attempts_with_blocked_reader() = attempt;
    } else if (!IsAttemptRunning(context_.GetState(), attempt)) {  // The index may still be loading.
      *response.add_attempts() = attempt;
    }
  }
  co_return response;
}

Task<Result<pb::Empty>> ClaimService::Complete(pb::CompletionList request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("completions", request.completions_size(), kMaxCompletionsPerEntry));
  // An archive that began before the second archive node was added is repeated. Nothing else would add its second copy.
  for (pb::Completion& completion : *request.mutable_completions()) {
    if (completion.archived().locations_size() == 1 && context_.GetRouter().GetMap().archive_nodes_size() > 1)
      completion.set_error(pb::CANCELED);
  }
  const TimePoint deadline = GetNow() + kMaxCompletionDuration;
  const bool is_large = std::ranges::any_of(request.completions(), [](const pb::Completion& completion) {
    return completion.restored().ranges().lengths_size() > kMaxConcurrentLengthCount;
  });
  while (is_large && std::exchange(is_large_swap_running_, true)) {
    if (!co_await large_swap_ended_.Wait(deadline))
      co_return Status(pb::UNAVAILABLE, "the swap of another restored file has not ended yet");
  }
  const absl::Cleanup end_swap = [this, is_large] {
    if (!is_large) return;
    is_large_swap_running_ = false;
    large_swap_ended_.NotifyAll();
  };
  while (true) {
    pb::HsmCommand command;
    *command.mutable_complete() = request;
    command.set_restore_grace_ms(ToMilliseconds(context_.GetConfig().restore_grace_time));
    FIRN_CO_RETURN_IF_ERROR(co_await ExecuteCommand(context_, std::move(command)));
    // The swap of a file with many extents takes several entries.
    auto& completions = *request.mutable_completions();
    const auto has_ended = [&](const pb::Completion& completion) {
      return !completion.has_restored() || !IsAttemptRunning(context_.GetState(), completion.attempt());
    };
    completions.erase(std::remove_if(completions.begin(), completions.end(), has_ended), completions.end());
    if (completions.empty()) break;
    if (GetNow() >= deadline) co_return Status(pb::UNAVAILABLE, "the swap of a restored file has not ended yet");
  }
  co_return pb::Empty();
}

Task<Result<pb::Layout>> ClaimService::GetClaimedLayout(const pb::GetClaimedLayoutRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  const ShardState& state = context_.GetState();
  if (!IsAttemptRunning(state, request.attempt())) co_return Status(pb::CANCELED, "the attempt has ended");
  Result<pb::Layout> layout = pb::CORRUPTED;
  const auto read_layout = [&] {
    if (const std::optional<pb::Inode> inode = state.GetInode(request.attempt().fid()))
      layout = ReadLayout(state, *inode, request.offset(), kClaimedExtentCount);
  };
  co_await context_.ConfirmReads(read_layout);
  co_return layout;
}

Task<Result<pb::ClaimResponse>> ClaimService::ExecuteClaim(NodeId mover, pb::ClaimCommand taken) {
  std::vector<pb::HsmCommand> commands;
  for (const pb::ClaimCommand::Item& item : taken.items()) {
    if (commands.empty() || commands.back().claim().items_size() == kMaxClaimsPerEntry) {
      commands.emplace_back().mutable_claim()->set_mover(mover);
    }
    *commands.back().mutable_claim()->add_items() = item;
  }
  std::vector<Task<Result<pb::HsmResult>>> executions;
  executions.reserve(commands.size());
  for (pb::HsmCommand& command : commands) executions.push_back(ExecuteCommand(context_, std::move(command)));
  std::vector<Result<pb::HsmResult>> results = co_await WhenAll(std::move(executions));

  pb::ClaimResponse response;
  for (Result<pb::HsmResult>& result : results) {
    if (!result.ok()) continue;
    for (pb::Claim& claim : *result->mutable_claims()) *response.add_claims() = std::move(claim);
  }
  if (response.claims_size() < taken.items_size()) {
    for (const pb::ClaimCommand::Item& item : taken.items()) RefreshAction(item.fid());
    if (response.claims().empty()) FIRN_CO_RETURN_IF_ERROR(results.front());
  }
  co_return response;
}

// Loads in pages, so that a long queue delays neither the failover nor the requests after it.
Task<> ClaimService::LoadActions() {
  std::string cursor = MakeKey(Table::kAction);
  const std::string end = GetPrefixEnd(cursor);
  const pb::ShardCounters& counters = context_.GetState().header().counters();
  size_t loaded_count = counters.actions_queued() + counters.actions_running() > 0 ? kLoadPageSize : 0;
  while (loaded_count == kLoadPageSize) {
    co_await Sleep(kLoadPageInterval);
    loaded_count = 0;
    const std::string begin = cursor;
    context_.GetState().Scan(begin, end, [&](std::string_view key, std::string_view value) {
      const auto action = ParseStored<pb::Action>(value);
      index_.Update(GetKeyInteger(key, 0), &action, GetNow());
      cursor.assign(key).push_back('\0');
      return ++loaded_count < kLoadPageSize;
    });
    index_changed_.NotifyAll();
  }
  is_index_complete_ = true;
}

Task<> ClaimService::RunTimers() {
  while (true) {
    while (index_.GetNextTimer() == kNoDeadline) co_await index_changed_.Wait();
    co_await Sleep(kTimerResolution);
    while (index_.GetNextTimer() <= GetNow()) {
      pb::CompletionList expirations;
      for (pb::ObjectId& attempt : index_.HandleTimers(GetNow(), kMaxCompletionsPerEntry)) {
        pb::Completion& completion = *expirations.add_completions();
        *completion.mutable_attempt() = std::move(attempt);
        completion.set_error(pb::CANCELED);
      }
      index_changed_.NotifyAll();
      // After a failure the timers fire again.
      if (!expirations.completions().empty()) std::ignore = co_await Complete(std::move(expirations));
    }
  }
}

Task<> ClaimService::ReportDemand() {
  const size_t limit = std::max<size_t>(kMinReportedDemandCount, 2 * context_.GetConfig().archive_drive_count);
  const auto get_version = [this] { return index_.GetDemandVersion() + recalls_.GetVersion(); };
  uint64_t reported_version = 0;
  TimePoint next_report_time = kNoDeadline;
  while (true) {
    while (get_version() == reported_version && GetNow() < next_report_time) {
      co_await index_changed_.Wait(next_report_time);
    }
    reported_version = get_version();
    pb::DemandReport report;
    report.set_shard(context_.GetState().shard());
    index_.ListDemands(GetNow(), limit, report);
    // A report that fails is repeated if it has demands, and otherwise the scheduler's copy expires.
    next_report_time = report.demands().empty() ? kNoDeadline : GetNow() + kMaxReportInterval;
    pb::DemandReport online_report;
    if (recalls_.IsEnabled()) {
      online_report.set_shard(report.shard());
      const auto is_online = [this](NodeId node, uint64_t volume) { return recalls_.IsOnline(node, volume); };
      index_.ListOnlineDemands(GetNow(), limit, RecallTracker::kMaxDemandCount, is_online, online_report);
    }
    std::ignore = co_await context_.GetRouter().Call(kSchedulerShard, methods::kReportDemand,
                                                     recalls_.IsEnabled() ? online_report : report,
                                                     GetNow() + kMaxReportInterval);
    co_await FailUnreadableRestores(report);
    co_await Sleep(kMinReportInterval);
  }
}

// A removed node never returns, so a restore that has no other copy left would wait forever.
Task<> ClaimService::FailUnreadableRestores(const pb::DemandReport& report) {
  const auto is_removed = [this](const pb::Volume& volume) {
    const pb::MapNode* node = FindNode(context_.GetRouter().GetMap(), volume.node());
    return node != nullptr && node->state() == pb::NODE_REMOVED;
  };
  pb::HsmCommand command;
  for (const pb::Demand& demand : report.demands()) {
    if (demand.volumes().empty() || !std::ranges::all_of(demand.volumes(), is_removed)) continue;
    index_.ListRestores(demand, kMaxCompletionsPerEntry, *command.mutable_policy()->mutable_unreadable_restores());
  }
  // After a failure, the next report has the same demands.
  if (!command.policy().unreadable_restores().empty())
    std::ignore = co_await ExecuteCommand(context_, std::move(command));
}

}  // namespace firn::meta::hsm
