#include "client/deleted_name_reader.h"

#include <map>

#include "cluster/meta_methods.h"
#include "common/limits.h"
#include "io/task_scope.h"

namespace firn {

DeletedNameReader::DeletedNameReader(ShardRouter& router, const std::vector<Fid>& directories,
                                     const pb::ListDeletedRequest& filter)
    : router_(router) {
  for (const Fid directory : directories) {
    for (ShardId shard = kFirstShard; shard <= router.GetMap().open_shard_count(); ++shard) {
      streams_.push_back({.shard = shard, .request = filter});
      streams_.back().request.set_parent(directory);
    }
  }
}

Task<Result<std::vector<DeletedNameReader::Generations>>> DeletedNameReader::ReadNext() {
  std::vector<Task<Status>> refills;
  for (Stream& stream : streams_) {
    if (stream.names.empty() && !stream.has_ended) refills.push_back(RefillStream(stream));
  }
  for (const Status& status : co_await WhenAll(std::move(refills))) FIRN_CO_RETURN_IF_ERROR(status);

  // A name is complete once every stream has passed it.
  const std::string* last_name = nullptr;
  for (const Stream& stream : streams_) {
    const std::string& position = stream.request.after_name();
    if (!stream.has_ended && (last_name == nullptr || position < *last_name)) last_name = &position;
  }
  std::map<std::string, Generations> names;
  for (Stream& stream : streams_) {
    while (!stream.names.empty() && (last_name == nullptr || stream.names.front().id().name() <= *last_name)) {
      Generations& generations = names[stream.names.front().id().name()];
      generations.push_back(std::move(stream.names.front()));
      stream.names.pop_front();
    }
  }
  std::vector<Generations> page;
  page.reserve(names.size());
  for (auto& [name, generations] : names) page.push_back(std::move(generations));
  co_return page;
}

Task<Status> DeletedNameReader::RefillStream(Stream& stream) {
  while (stream.names.empty() && !stream.has_ended) {
    Result<pb::ListDeletedResponse> response =
        co_await router_.Call(stream.shard, methods::kListDeleted, stream.request, GetNow() + kRequestTimeout);
    FIRN_CO_RETURN_IF_ERROR(response);
    for (pb::DeletedName& name : *response->mutable_names()) stream.names.push_back(std::move(name));
    if (response->has_gap()) stream.gap = response->gap();
    stream.has_ended = response->last_name().empty();
    stream.request.set_after_name(response->last_name());
  }
  co_return Status();
}

std::vector<pb::DeletedName> DeletedNameReader::ListGaps() const {
  std::vector<pb::DeletedName> gaps;
  for (const Stream& stream : streams_) {
    if (stream.gap.has_id()) gaps.push_back(stream.gap);
  }
  return gaps;
}

std::partial_ordering CompareByLog(const pb::DeletedName& first, const pb::DeletedName& second) {
  if (GetShard(first.id().fid()) == GetShard(second.id().fid()))
    return first.id().sequence() <=> second.id().sequence();
  if (first.id().parent() == second.id().parent() && first.name_sequence() != 0 && second.name_sequence() != 0)
    return first.name_sequence() <=> second.name_sequence();
  return std::partial_ordering::unordered;
}

bool IsOlder(const pb::DeletedName& first, const pb::DeletedName& second) {
  const std::partial_ordering order = CompareByLog(first, second);
  return order == std::partial_ordering::unordered ? first.time() < second.time() : order < 0;
}

}  // namespace firn
