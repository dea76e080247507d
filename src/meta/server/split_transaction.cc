// The transaction of TransactionCoordinator that splits a directory.
//
// The directory's own intent comes first. It fixes the names and the permissions, and its vote follows the revocation
// of every cached absence. The partitions' intents are out of order, so they wait for no other. The commit of the first
// intent is the decision, and a later leader that finds it undecided aborts it.
#include <fmt/format.h>

#include "meta/server/transaction_coordinator.h"
#include "meta/state/change_log.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

// The directory stays locked for this long if a shard fails during the split.
constexpr Duration kPartitionVoteTimeout = 1s;

}  // namespace

Task<Status> TransactionCoordinator::SplitDirectory(Fid directory, pb::PartitionRange range) {
  const std::vector<Fid> partitions = ListHiddenPartitions(directory, range);
  // A shard that is down must not delay the calls in the directory.
  std::vector<Task<Status>> probes;
  probes.reserve(partitions.size());
  for (const Fid partition : partitions)
    probes.push_back(CheckShardServes(core_, GetShard(partition), GetNow() + kRequestTimeout / 2));
  for (const Status& status : co_await WhenAll(std::move(probes))) FIRN_CO_RETURN_IF_ERROR(status);

  const UndecidedTransaction transaction(*this);
  pb::Command own_prepare;
  *own_prepare.mutable_prepare()->mutable_transaction() = transaction.GetId();
  pb::Step::SplitDirectory& split = *own_prepare.mutable_prepare()->add_steps()->mutable_split_directory();
  split.set_fid(directory);
  *split.mutable_layout()->mutable_partitions() = std::move(range);
  const Result<pb::PrepareResponse> own_vote = co_await PrepareIntent(core_, own_prepare);
  FIRN_CO_RETURN_IF_ERROR(own_vote);

  const uint64_t own_index = own_vote->intent().index();
  pb::Decision decision;
  *decision.mutable_transaction() = transaction.GetId();
  Status status = own_vote->check_results().error();
  if (status.ok()) status = co_await PreparePartitions(own_index, decision);
  co_await FinishParallelCommit(own_index, std::move(decision), /*commit=*/status.ok());
  co_return status;
}

Task<Status> TransactionCoordinator::PreparePartitions(uint64_t own_index, pb::Decision& decision) {
  const pb::Step::SplitDirectory& split = core_.GetIntents().GetIntents().at(own_index).steps(0).split_directory();
  pb::PrepareRequest prepare;
  *prepare.mutable_transaction() = decision.transaction();
  prepare.set_no_wait(true);
  prepare.set_logs_changes(IsChangeLogEnabled(core_.GetState()));
  pb::Step::CreatePartition& creation = *prepare.add_steps()->mutable_create_partition() =
      MakePartitionTemplate(*core_.GetState().GetSharedInode(split.fid()), split.layout());
  std::vector<Task<Result<pb::PrepareResponse>>> requests;
  for (const Fid partition : ListHiddenPartitions(split.fid(), split.layout().partitions())) {
    creation.mutable_inode()->mutable_attributes()->set_fid(partition);
    requests.push_back(RequestVote(GetShard(partition), prepare, kNoDeadline, GetNow() + kPartitionVoteTimeout));
  }
  Status status;
  for (const Result<pb::PrepareResponse>& vote : co_await WhenAll(std::move(requests))) {
    if (!vote.ok()) {
      status = {pb::UNAVAILABLE, fmt::format("a partition was not created: {}", vote.status().ToString())};
      continue;
    }
    core_.GetSnapshots().HandleMessage(*vote);
    *decision.add_intents() = vote->intent();
    if (vote->check_results().error() != pb::OK)
      status = {pb::IO_ERROR, fmt::format("shard {} already has a partition of it", vote->intent().shard())};
  }
  co_return status;
}

}  // namespace firn::meta
