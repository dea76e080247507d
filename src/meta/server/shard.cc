#include "meta/server/shard.h"

#include <spdlog/spdlog.h>

#include "meta/membership/failed_replica.h"
#include "meta/state/record_counts.h"
#include "raft/applied_state.h"

namespace firn::meta {
namespace {

class RecordCountVerifier final : public raft::CheckpointVerifier {
 public:
  explicit RecordCountVerifier(const ShardState& state)
      : shard_(state.shard()), header_(state.header().SerializeAsString()) {}

  void AddRecord(std::string_view key, std::string_view value) override { CountRecord(key, value, counts_); }
  Status Verify() const override { return VerifyRecordCounts(shard_, header_, counts_); }

 private:
  const ShardId shard_;
  const std::string header_;
  pb::RecordCounts counts_;
};

}  // namespace

Task<Result<std::unique_ptr<HostedReplica>>> Shard::Start(const Environment& environment, Network& network,
                                                          ShardRouter& router, raft::Host& host,
                                                          raft::ReplicaOptions options) {
  const ShardId id = options.group;
  Result<std::unique_ptr<KeyValueStore>> store = co_await environment.disk->OpenStore(
      GetStorePath(id), {.has_own_log = false, .is_rebuildable = options.is_redundant});
  FIRN_CO_RETURN_IF_ERROR(store);
  const Result<raft::AppliedState> applied = raft::LoadAppliedState(**store);
  FIRN_CO_RETURN_IF_ERROR(applied);
  std::unique_ptr<Shard> shard;
  RunRecordingFailure(environment, id, applied->position.index,
                      [&] { shard = std::make_unique<Shard>(environment, network, router, id, std::move(*store)); });
  FIRN_CO_RETURN_IF_ERROR(shard->CheckFormatVersion());

  options.store = shard->store_.get();
  options.state_machine = shard.get();
  Result<std::unique_ptr<raft::Replica>> replica = co_await host.StartReplica(std::move(options));
  FIRN_CO_RETURN_IF_ERROR(replica);
  shard->replica_ = std::move(*replica);
  // Only now is the store whole: the replica may have discarded a partly installed checkpoint.
  shard->Reload();
  co_return std::unique_ptr<HostedReplica>(std::move(shard));
}

Shard::Shard(const Environment& environment, Network& network, ShardRouter& router, ShardId id,
             std::unique_ptr<KeyValueStore> store)
    : environment_(environment),
      network_(network),
      router_(router),
      store_(std::move(store)),
      state_machine_(id, *store_) {}

Status Shard::CheckFormatVersion() const {
  const ShardState& state = state_machine_.GetState();
  if (state.header().format_version() == kShardFormatVersion)
    return CheckCommandVersionIsSupported(state.header().command_version(), fmt::format("shard {}", state.shard()));
  return {pb::NOT_SUPPORTED, fmt::format("shard {} has format version {}; this program reads version {}", state.shard(),
                                         state.header().format_version(), kShardFormatVersion)};
}

Result<Leader*> Shard::GetLeader() {
  if (leader_) return leader_.get();
  return Status(pb::NOT_LEADER, {}, replica_->GetLeaderHint());
}

void Shard::Apply(uint64_t index, std::string_view command_bytes, WriteBatch& batch) {
  auto command = ParseStored<pb::Command>(command_bytes);
  if (const Status status = CheckCommandVersionIsSupported(command.version(), "a log entry"); !status.ok())
    AbortProcess(status.message());
  ShardStateMachine::Outcome outcome;
  RunRecordingFailure(environment_, state_machine_.GetState().shard(), index,
                      [&] { outcome = state_machine_.Apply(index, command, batch); });
  if (leader_) unpublished_entry_ = {index, std::move(command), std::move(outcome)};
}

void Shard::PublishOutcome() {
  auto [index, command, outcome] = std::move(unpublished_entry_);
  if (outcome.is_reloaded) {
    leader_.reset();
    return StartLeading(leading_term_);
  }
  leader_->core.HandleApplied(index, command, outcome);
  if (command.has_recovery()) return;  // The other services start again after it.
  if (!outcome.effects.changed_actions.empty()) leader_->coordinator->HandleEffects(outcome.effects);
  if (command.has_classes()) leader_->class_resolver.HandleApplied(command.classes());
  leader_->locks.HandleApplied(command, outcome.effects);
  leader_->splitter.HandleApplied(command);
  leader_->mutations.GetRemovals().HandleEffects(outcome.effects);
  leader_->tiering.HandleEffects(outcome.effects);
  leader_->orphans.HandleEffects(outcome.effects);
  leader_->undelete_marker.HandleEffects(outcome.effects);
  leader_->layouts.HandleEffects(outcome.effects);
  leader_->chunks.HandleEffects(outcome.effects);
  leader_->usage.HandleEffects(outcome.effects);
  leader_->usage_aggregator.HandleEffects(outcome.effects);
  leader_->projects.HandleEffects(outcome.effects);
}

void Shard::Reload() {
  RunRecordingFailure(environment_, state_machine_.GetState().shard(), replica_->GetAppliedIndex(),
                      [this] { state_machine_.Reload(); });
  if (const Status status = CheckFormatVersion(); !status.ok()) AbortProcess(status.message());
}

std::shared_ptr<raft::CheckpointVerifier> Shard::CreateVerifier() const {
  return std::make_shared<RecordCountVerifier>(state_machine_.GetState());
}

void Shard::StartLeading(uint64_t term) {
  spdlog::info("shard {}: leading in term {}", state_machine_.GetState().shard(), term);
  leading_term_ = term;
  leader_ = std::make_unique<Leader>(ShardResources{environment_, network_, router_, *replica_, state_machine_,
                                                    is_short_of_space, is_reserve_exhausted},
                                     term);
}

void Shard::StopLeading() {
  spdlog::info("shard {}: no longer leading", state_machine_.GetState().shard());
  leader_.reset();
}

}  // namespace firn::meta
