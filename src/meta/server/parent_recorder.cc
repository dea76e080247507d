#include "meta/server/parent_recorder.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include <spdlog/spdlog.h>

#include "common/partitions.h"
#include "meta/batch_size.h"
#include "meta/state/parents.h"

namespace firn::meta {
namespace {

// A page costs a replica about 1.3 ms of CPU time, which is under 2% of kBusyPageInterval.
constexpr int kPageSize = 64;
constexpr Duration kIdlePageInterval = 20ms;
constexpr Duration kBusyPageInterval = 80ms;
constexpr uint64_t kMinBusyEntryCount = 16;  // Log entries during one kIdlePageInterval.
constexpr Duration kRetryDelay = 500ms;

}  // namespace

ParentRecorder::ParentRecorder(LeaderContext& context) : context_(context) { tasks_.Spawn(Run()); }

Task<Result<pb::Empty>> ParentRecorder::RecordParents(const CallContext& /*context*/,
                                                      const pb::RecordParents& request) {
  FIRN_CO_RETURN_IF_ERROR(CheckBatchSize("names", request.names_size()));
  pb::RecordParents parents = request;
  parents.clear_cursor();
  FIRN_CO_RETURN_IF_ERROR(co_await Execute(std::move(parents)));
  co_return pb::Empty();
}

Task<> ParentRecorder::Run() {
  const ShardState& state = context_.GetState();
  while (HasUnrecordedParents(state)) {
    const uint64_t start_index = state.entry_index();
    co_await Sleep(kIdlePageInterval);
    if (state.entry_index() >= start_index + kMinBusyEntryCount) co_await Sleep(kBusyPageInterval - kIdlePageInterval);
    if (!(co_await RecordPage()).ok()) co_await Sleep(kRetryDelay);
    if (!HasUnrecordedParents(state))
      spdlog::info("shard {}: has recorded the directories of its names", state.shard());
  }
}

Task<Status> ParentRecorder::RecordPage() {
  FIRN_CO_RETURN_IF_ERROR(co_await context_.ConfirmLeadership());
  FIRN_CO_RETURN_IF_ERROR(context_.CheckHistory());
  const ShardState& state = context_.GetState();
  const std::string table = MakeKey(Table::kEntry);
  std::map<ShardId, pb::RecordParents> pages;
  pb::RecordParents& local_page = pages[state.shard()];
  local_page.set_cursor("");
  int entry_count = 0;
  state.Scan(std::max(table, state.header().parent_cursor()), GetPrefixEnd(table),
             [&](std::string_view key, std::string_view value) {
               if (entry_count++ == kPageSize) {
                 local_page.set_cursor(std::string(key));
                 return false;
               }
               const pb::DirectoryEntry entry = ShardState::DecodeEntry(key, value);
               if (entry.type() == S_IFDIR) return true;
               pb::RecordParents::Name& name = *pages[GetShard(entry.fid())].add_names();
               name.set_fid(entry.fid());
               name.set_parent(GetDirectoryFid(GetKeyInteger(key, 0)));
               return true;
             });
  for (const auto& [shard, page] : pages) {
    if (shard == state.shard()) continue;
    const Result<pb::Empty> response =
        co_await context_.GetRouter().Call(shard, methods::kRecordParents, page, GetNow() + kRequestTimeout);
    if (response.code() != pb::STALE) FIRN_CO_RETURN_IF_ERROR(response);  // STALE: the shard does not exist.
  }
  co_return co_await Execute(std::move(local_page));
}

Task<Status> ParentRecorder::Execute(pb::RecordParents parents) {
  pb::Command command;
  *command.mutable_record_parents() = std::move(parents);
  co_return (co_await context_.Execute(std::move(command))).status();
}

}  // namespace firn::meta
