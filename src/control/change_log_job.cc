#include "control/change_log_job.h"

#include "cluster/change_log_methods.h"
#include "common/change_cursor.h"
#include "control/change_log_reader.h"
#include "control/task_slots.h"

namespace firn {
namespace {

Task<Result<pb::ChangeConsumers>> CallRegistry(ShardRouter& router, pb::ChangeLogCommand command) {
  Result<pb::ChangeConsumers> registry =
      co_await router.Call(kFirstShard, methods::kChangeConsumers, command, GetNow() + kJobOutageTimeout);
  if (registry.code() == pb::STALE)
    co_return Status(pb::INVALID_ARGUMENT, "The cursor is that of another consumer, or of an earlier registration");
  if (registry.code() == pb::NO_SPACE) co_return Status(pb::NO_SPACE, "There are too many consumers");
  co_return registry;
}

Task<Result<pb::ChangeConsumer>> FindConsumer(ShardRouter& router, pb::ChangeLogCommand command, std::string name) {
  const Result<pb::ChangeConsumers> registry = co_await CallRegistry(router, std::move(command));
  FIRN_CO_RETURN_IF_ERROR(registry);
  const auto consumer = std::ranges::find(registry->consumers(), name, &pb::ChangeConsumer::name);
  if (consumer == registry->consumers().end()) co_return pb::NOT_FOUND;
  co_return *consumer;
}

// The first cursor is taken once all shards log their changes, so that no record after it lacks an earlier one.
Task<Status> RegisterConsumer(ShardRouter& router, pb::ChangeConsumer request) {
  pb::ChangeLogCommand command;
  request.clear_cursor();
  request.mutable_cursor()->set_consumer_id(GetRandom());
  *command.mutable_add() = request;
  Result<pb::ChangeConsumer> consumer = co_await FindConsumer(router, command, request.name());
  if (!consumer.ok() || !consumer->cursor().sequences().empty()) co_return consumer.status();
  const auto ends = co_await ReadChangeLogEnds(router);
  FIRN_CO_RETURN_IF_ERROR(ends);
  for (const pb::ReadChangesResponse& end : *ends) consumer->mutable_cursor()->add_sequences(end.end_sequence());
  *command.mutable_activate() = *std::move(consumer);
  co_return (co_await CallRegistry(router, std::move(command))).status();
}

Task<Status> ReadChanges(ShardRouter& router, std::string name, JobOutput& output) {
  Result<pb::ChangeConsumer> consumer = co_await FindConsumer(router, {}, std::move(name));
  FIRN_CO_RETURN_IF_ERROR(consumer);
  if (consumer->cursor().sequences().empty())
    co_return Status(pb::INVALID_ARGUMENT, "Its registration was interrupted; repeat `firn changelog register`");
  while (true) {
    ChangeLogReader reader(router, *consumer->mutable_cursor(), output);
    const Status status = co_await reader.Run();
    if (status.code() != pb::STALE) co_return status;
    co_await Sleep(100ms);  // The shard may still be dropping records.
  }
}

// A repeat of the removal, after a lost reply, finds no consumer.
Task<Status> DeregisterConsumer(ShardRouter& router, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(co_await FindConsumer(router, {}, name));
  pb::ChangeLogCommand command;
  command.set_remove(std::move(name));
  const Status status = (co_await CallRegistry(router, std::move(command))).status();
  co_return status.code() == pb::NOT_FOUND ? Status() : status;
}

Task<Status> ListConsumers(ShardRouter& router, JobOutput& output) {
  const Result<pb::ChangeConsumers> registry = co_await CallRegistry(router, {});
  FIRN_CO_RETURN_IF_ERROR(registry);
  const auto ends = co_await ReadChangeLogEnds(router);
  FIRN_CO_RETURN_IF_ERROR(ends);
  for (const pb::ChangeConsumer& consumer : registry->consumers()) {
    pb::JobEvent event;
    pb::ChangeLogEvent::Consumer& report = *event.mutable_change_log()->mutable_consumer();
    report.set_name(consumer.name());
    report.set_limit_bytes(consumer.limit_bytes());
    report.set_is_registered(!consumer.cursor().sequences().empty());
    for (size_t index = 0; report.is_registered() && index < ends->size(); ++index) {
      const pb::ChangeLogState& log = (*ends)[index].state();
      const uint64_t position = GetSequence(consumer.cursor(), kFirstShard + index);
      if (position < log.dropped_sequence()) report.set_has_gap(true);
      const uint64_t first_sequence = std::min(std::max(position, log.dropped_sequence()), log.last_sequence());
      report.set_record_count(report.record_count() + log.last_sequence() - first_sequence);
    }
    output.AddEvent(event);
  }
  co_return Status();
}

Task<Status> RunSubcommand(ShardRouter& router, const pb::ChangeLogJob& job, JobOutput& output) {
  if (job.has_add()) co_return co_await RegisterConsumer(router, job.add());
  if (job.has_read()) co_return co_await ReadChanges(router, job.read(), output);
  if (job.has_lists_consumers()) co_return co_await ListConsumers(router, output);
  if (job.has_remove()) co_return co_await DeregisterConsumer(router, job.remove());
  pb::ChangeLogCommand command;
  if (job.has_clear()) *command.mutable_clear() = job.clear();
  co_return (co_await CallRegistry(router, std::move(command))).status();
}

}  // namespace

Task<> RunChangeLogJob(ShardRouter& router, pb::ChangeLogJob job, JobOutput& output) {
  const Status status = co_await RunSubcommand(router, job, output);
  if (status.ok()) co_return;
  output.AddError({}, status.code(), status.code() == pb::NOT_FOUND ? "There is no such consumer" : status.message());
}

}  // namespace firn
