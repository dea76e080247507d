#include "meta/state/change_consumers.h"

#include "common/change_cursor.h"
#include "meta/state/change_log.h"

namespace firn::meta {
namespace {

ErrorCode AddConsumer(const pb::ChangeConsumer& request, pb::ChangeConsumers& registry) {
  auto& consumers = *registry.mutable_consumers();
  const auto found = std::ranges::find(consumers, request.name(), &pb::ChangeConsumer::name);
  if (found == consumers.end() && consumers.size() == kMaxChangeConsumerCount) return pb::NO_SPACE;
  pb::ChangeConsumer& consumer = found != consumers.end() ? *found : (*consumers.Add() = request);
  if (request.limit_bytes() != 0) consumer.set_limit_bytes(request.limit_bytes());
  if (consumer.limit_bytes() == 0) consumer.set_limit_bytes(kDefaultChangeLogLimit);
  return pb::OK;
}

ErrorCode ChangeRegistry(const pb::ChangeLogCommand& command, pb::ChangeConsumers& registry) {
  if (command.has_add()) return AddConsumer(command.add(), registry);
  const pb::ChangeConsumer& request = command.has_activate() ? command.activate() : command.clear();
  auto& consumers = *registry.mutable_consumers();
  const auto consumer =
      std::ranges::find(consumers, command.has_remove() ? command.remove() : request.name(), &pb::ChangeConsumer::name);
  if (consumer == consumers.end()) return pb::NOT_FOUND;
  if (command.has_remove()) {
    consumers.erase(consumer);
    return pb::OK;
  }
  pb::ChangeCursor& cursor = *consumer->mutable_cursor();
  if (cursor.consumer_id() != request.cursor().consumer_id()) return pb::STALE;
  if (command.has_activate() && !cursor.sequences().empty()) return pb::OK;
  for (int index = 0; index < request.cursor().sequences_size(); ++index)
    AdvanceCursor(cursor, kFirstShard + index, request.cursor().sequences(index));
  return pb::OK;
}

}  // namespace

pb::ChangeConsumers ReadChangeConsumers(const ShardState& state) {
  return state.GetRecord<pb::ChangeConsumers>(MakeKey(Table::kChangeConsumers)).value_or(pb::ChangeConsumers());
}

ErrorCode ApplyChangeLogCommand(ShardState& state, const pb::ChangeLogCommand& command) {
  if (command.has_settings()) {
    ConfigureChangeLog(state, command.settings());
  } else if (command.has_trim_to_bytes()) {
    TrimChangeLog(state, command.trim_to_bytes());
  } else {
    pb::ChangeConsumers registry = ReadChangeConsumers(state);
    if (const ErrorCode error = ChangeRegistry(command, registry); error != pb::OK) return error;
    registry.set_version(state.entry_index());
    state.Put(MakeKey(Table::kChangeConsumers), registry.SerializeAsString());
    state.mutable_header();
  }
  return pb::OK;
}

pb::ChangeLogSettings GetChangeLogSettings(const pb::ChangeConsumers& registry, ShardId shard) {
  pb::ChangeLogSettings settings;
  settings.set_version(registry.version());
  settings.set_is_enabled(!registry.consumers().empty());
  if (settings.is_enabled()) settings.set_cleared_sequence(UINT64_MAX);
  for (const pb::ChangeConsumer& consumer : registry.consumers()) {
    settings.set_limit_bytes(std::max(settings.limit_bytes(), consumer.limit_bytes()));
    settings.set_cleared_sequence(std::min(settings.cleared_sequence(), GetSequence(consumer.cursor(), shard)));
  }
  return settings;
}

}  // namespace firn::meta
