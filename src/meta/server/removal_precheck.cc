#include "meta/server/removal_precheck.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "cluster/meta_methods.h"
#include "common/partitions.h"
#include "meta/state/lease_keys.h"

namespace firn::meta {
namespace {

// Leaves the transaction its time.
constexpr Duration kReadTimeout = kRequestTimeout / 10;

}  // namespace

Task<Result<LeaderCore::Applied>> RemovalPrecheck::Run(pb::Command& command,
                                                       Task<Result<LeaderCore::Applied>> transaction) {
  pb::MutateCommand& mutate = *command.mutable_mutate();
  const Fid directory = mutate.steps(0).remove_entry().entry().fid();
  Fid& slot = refused_directories_[directory % refused_directories_.size()];
  if (slot == directory) {
    pb::PrepareRequest request;
    *request.mutable_caller() = mutate.caller();
    *request.add_steps() = mutate.steps(0);
    const Result<pb::CheckResults> results = co_await core_.GetRouter().Call(
        GetStepShard(mutate.steps(0)), methods::kCheckRemoval, request, GetNow() + 2 * kReadTimeout);
    if (results.ok() && results->error() == pb::NOT_EMPTY) {
      mutate.clear_steps();
      mutate.set_error(pb::NOT_EMPTY);
      co_return co_await core_.Propose(command, GetNow() + kRequestTimeout);
    }
  }
  Result<LeaderCore::Applied> applied = co_await transaction;
  if (applied.ok() && (applied->result.error() == pb::NOT_EMPTY || applied->result.error() == pb::WRONG_PARTITION))
    slot = directory;
  co_return applied;
}

Task<Result<pb::CheckResults>> RemovalPrecheck::CheckRemoval(const CallContext& /*context*/,
                                                             const pb::PrepareRequest& request) {
  if (request.steps().empty()) co_return Status(pb::INVALID_ARGUMENT, "the request has no step");
  pb::CheckResults results;
  if (co_await IsRefusedAsNotEmpty(request.caller(), request.steps(0).remove_entry())) results.set_error(pb::NOT_EMPTY);
  co_return results;
}

void RemovalPrecheck::HandleEffects(const Effects& effects) {
  for (Watch& watch : watches_) {
    for (const pb::Lease& changed : effects.changed_leases) {
      for (const pb::Lease& lease : watch.leases) watch.has_changed |= GetCommonBits(changed, lease) != 0;
    }
  }
}

// The name and the parent's permissions stay as they are from before the remote read until after it, so the refusal
// holds at the instant of that read. The read lease shows that this leader has missed no change.
Task<bool> RemovalPrecheck::IsRefusedAsNotEmpty(const pb::Credentials& caller, const pb::Step::RemoveEntry& step) {
  const TimePoint deadline = GetNow() + kReadTimeout;
  const std::array leases = {MakeNameLease(step.parent(), step.entry().name()),
                             MakeInodeLease(step.parent(), pb::LEASE_PERM)};
  // The abort of the previous attempt may still be on its way.
  while (const uint64_t intent =
             std::max(core_.GetIntents().FindOverlap(leases[0]), core_.GetIntents().FindOverlap(leases[1]))) {
    if (!(co_await core_.WaitForIntent(intent, deadline, /*has_waited=*/false)).ok()) co_return false;
  }
  pb::CheckResults results = CheckNameRemoval(core_.GetState(), caller, step);
  if (!core_.CanServeReads() || results.error() != pb::OK || core_.GetLateProposals().HasOverlap(leases))
    co_return false;
  const auto watch = watches_.insert(watches_.end(), Watch{.leases = leases});
  const absl::Cleanup end_watch = [&] { watches_.erase(watch); };
  for (const pb::Lease& lease : leases) co_await core_.WaitForRevocations(lease);

  const std::optional<pb::Attributes> partition = co_await FindUsedPartition(step.entry().fid(), deadline);
  if (!partition || watch->has_changed || !core_.CanServeReads()) co_return false;
  if (partition->uid() == caller.uid()) results.add_owned_fids(step.entry().fid());
  RecordError(results, pb::NOT_EMPTY, ErrorPrecedence::kInode);
  co_return GetFinalError(results) == pb::NOT_EMPTY;
}

Task<std::optional<pb::Attributes>> RemovalPrecheck::FindUsedPartition(Fid directory, TimePoint deadline) {
  const Result<pb::ReadDirectoryResponse> own_page = co_await ReadFirstName(directory, deadline);
  if (!own_page.ok()) co_return std::nullopt;
  if (!own_page->entries().empty()) co_return own_page->directory();
  if (!own_page->directory().has_partitions()) co_return std::nullopt;
  std::vector<Task<Result<pb::ReadDirectoryResponse>>> reads;
  for (const Fid partition : ListHiddenPartitions(directory, own_page->directory().partitions()))
    reads.push_back(ReadFirstName(partition, deadline));
  for (const Result<pb::ReadDirectoryResponse>& page : co_await WhenAll(std::move(reads))) {
    if (page.ok() && !page->entries().empty()) co_return page->directory();
  }
  co_return std::nullopt;
}

Task<Result<pb::ReadDirectoryResponse>> RemovalPrecheck::ReadFirstName(Fid partition, TimePoint deadline) {
  pb::ReadDirectoryRequest request;  // As the superuser.
  request.set_fid(partition);
  request.set_limit(1);
  co_return co_await core_.GetRouter().Call(GetShard(partition), methods::kReadDirectory, request, deadline);
}

}  // namespace firn::meta
