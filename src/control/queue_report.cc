#include "control/queue_report.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "admin/path_resolver.h"
#include "cluster/hsm_methods.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kLookupsInFlight = 128;
// Large batches share the listings of common ancestors.
constexpr size_t kEntriesPerBatch = 8192;
constexpr size_t kMaxCachedDirectoryCount = 65536;

// One section of all shards' queues, the oldest request first. Holds one page of each shard.
class SectionReader {
 public:
  SectionReader(ShardRouter& router, pb::QueueSection section, std::set<ShardId>& silent_shards)
      : router_(router), silent_shards_(silent_shards) {
    for (ShardId shard = kFirstShard; router.HasShard(shard); ++shard) {
      if (!silent_shards.contains(shard)) streams_[shard].request.set_section(section);
    }
  }

  // The next requests. Empty at the end.
  Task<std::vector<pb::HsmFileStatus>> ReadRequests() {
    TaskScope calls;
    for (auto& [shard, stream] : streams_) {
      if (stream.files.empty()) calls.Spawn(ReadPage(shard, stream));
    }
    co_await calls.WaitUntilAtMost(0);
    std::erase_if(streams_, [](const auto& item) { return item.second.files.empty(); });
    std::vector<pb::HsmFileStatus> requests;
    while (!streams_.empty()) {
      auto& files = std::ranges::min_element(streams_, {}, [](const auto& item) {
                      return item.second.files.front().first;
                    })->second.files;
      requests.push_back(std::move(files.front().second));
      files.pop_front();
      if (files.empty()) break;
    }
    co_return requests;
  }

 private:
  struct Stream {
    pb::ListActionsRequest request;
    bool is_at_end = false;
    std::deque<std::pair<TimePoint /*request time*/, pb::HsmFileStatus>> files;
  };

  Task<> ReadPage(ShardId shard, Stream& stream) {
    while (stream.files.empty() && !stream.is_at_end) {
      Result<pb::ListActionsResponse> page =
          co_await router_.Call(shard, methods::kListActions, stream.request, GetNow() + kRequestTimeout);
      if (!page.ok()) {
        silent_shards_.insert(shard);
        co_return;
      }
      stream.is_at_end = !page->has_cursor();
      *stream.request.mutable_after() = page->cursor();
      for (pb::HsmFileStatus& status : *page->mutable_files()) {
        const TimePoint request_time = GetNow() - std::chrono::milliseconds(status.age_ms());
        stream.files.emplace_back(request_time, std::move(status));
      }
    }
  }

  ShardRouter& router_;
  std::set<ShardId>& silent_shards_;
  std::map<ShardId, Stream> streams_;
};

bool MatchesFilters(const pb::QueueJobOptions& options, const pb::HsmFileStatus& status) {
  return (!options.has_uid() || status.uid() == options.uid()) &&
         (!options.has_action() || status.action() == options.action()) &&
         (!options.has_state() || GetQueueState(status) == options.state()) &&
         (!options.has_volume() ||
          std::ranges::count(status.locations(), options.volume(), &pb::ArchiveLocation::volume) > 0);
}

class QueueReport {
 public:
  QueueReport(Client& client, const ClusterConfig& config, Caller caller, pb::QueueJobOptions options,
              JobOutput& output)
      : client_(client), config_(config), caller_(std::move(caller)), options_(std::move(options)), output_(output) {}

  Task<> Run() {
    for (const pb::QueueSection section :
         {pb::QUEUE_RUNNING, pb::QUEUE_BLOCKED_READERS, pb::QUEUE_RESTORES, pb::QUEUE_ARCHIVES}) {
      co_await ReadSection(section);
      co_await ReportBatch();
      if (options_.has_state() && options_.state() == pb::QUEUE_STATE_RUNNING) break;
    }
    for (auto& [key, total] : totals_) {
      pb::JobEvent event;
      *event.mutable_queue_total() = std::move(total);
      output_.AddEvent(event);
    }
    for (const ShardId shard : silent_shards_)
      output_.AddError({}, pb::UNAVAILABLE, fmt::format("shard {} does not answer", shard));
  }

 private:
  struct Directory {
    std::optional<std::string> path;  // With a final slash, or empty for the root.
    bool is_listable = false;         // By the caller, as are all its ancestors.
  };

  Task<> ReadSection(pb::QueueSection section) {
    SectionReader reader(client_.GetRouter(), section, silent_shards_);
    while (true) {
      std::vector<pb::HsmFileStatus> requests = co_await reader.ReadRequests();
      if (requests.empty()) co_return;
      for (pb::HsmFileStatus& status : requests) {
        if (early_fids_.contains(status.fid())) continue;
        if (section < pb::QUEUE_RESTORES) early_fids_.insert(status.fid());
        AddRequest(std::move(status));
      }
      if (batch_.size() >= kEntriesPerBatch) co_await ReportBatch();
    }
  }

  void AddRequest(pb::HsmFileStatus status) {
    output_.AddDoneCount(1);
    const uint64_t position = status.mover() == 0 ? ++last_position_ : 0;
    if (!MatchesFilters(options_, status)) return;
    if (options_.is_summary()) return AddToTotals(status);
    pb::QueueEntry& entry = batch_.emplace_back();
    entry.set_position(position);
    const auto mover = std::ranges::find(config_.nodes, status.mover(), &NodeConfig::id);
    if (mover != config_.nodes.end()) entry.set_mover_name(mover->name);
    *entry.mutable_status() = std::move(status);
  }

  void AddToTotals(const pb::HsmFileStatus& status) {
    if (!IsOwn(status)) return;
    pb::QueueTotal& total = totals_[{status.uid(), status.action(), GetQueueState(status)}];
    total.set_uid(status.uid());
    total.set_action(status.action());
    total.set_state(GetQueueState(status));
    total.set_request_count(total.request_count() + 1);
    total.set_byte_count(total.byte_count() + status.size());
    total.set_max_age_ms(std::max(total.max_age_ms(), status.age_ms()));
  }

  bool IsOwn(const pb::HsmFileStatus& status) const {
    return IsSuperuser(caller_.GetLoadedCredentials()) || status.uid() == caller_.GetLoadedCredentials().uid();
  }

  Task<> ReportBatch() {
    co_await ResolveDirectories();
    for (size_t begin = 0; begin < batch_.size(); begin += kLookupsInFlight) {
      co_await output_.WaitForSpace();
      co_await ReportPage(begin, std::min(batch_.size(), begin + kLookupsInFlight));
    }
    batch_.clear();
  }

  Task<> ReportPage(size_t begin, size_t end) {
    std::vector<Task<std::optional<pb::QueueEntry>>> entries;
    for (size_t index = begin; index < end; ++index) {
      Directory directory = directories_.at(batch_[index].status().name_hint().parent());
      entries.push_back(AddPath(std::move(batch_[index]), std::move(directory)));
    }
    for (std::optional<pb::QueueEntry>& entry : co_await WhenAll(std::move(entries))) {
      if (!entry) continue;
      pb::JobEvent event;
      *event.mutable_queue_entry() = *std::move(entry);
      output_.AddEvent(event);
    }
  }

  // Has no value if the caller may not see the request.
  Task<std::optional<pb::QueueEntry>> AddPath(pb::QueueEntry entry, Directory directory) {
    const bool is_own = IsOwn(entry.status());
    if (!is_own && !directory.is_listable) co_return std::nullopt;
    const pb::HsmFile hint = entry.status().name_hint();
    entry.mutable_status()->clear_name_hint();
    // The hint follows renames, also those by other users into directories that the caller cannot list.
    const bool may_see_name = directory.is_listable || co_await IsOwner(entry.status().fid());
    if (directory.path && may_see_name && co_await IsCurrentName(hint, entry.status().fid()))
      entry.set_path(*directory.path + hint.name());
    if (!is_own && entry.path().empty()) co_return std::nullopt;
    co_return entry;
  }

  // The file's shard has confirmed most names. A lookup of each would fill the mount's cache and take a lease.
  Task<bool> IsCurrentName(const pb::HsmFile& hint, Fid fid) {
    if (hint.fid() == fid) co_return true;
    const Result<InodeInfo> inode = co_await client_.LookupForTraversal(superuser_, hint.parent(), hint.name());
    co_return inode.ok() && inode->attributes.fid() == fid;
  }

  Task<bool> IsOwner(Fid fid) {
    const Result<InodeInfo> inode = co_await client_.GetAttributes(superuser_, fid);
    co_return inode.ok() && IsOwnerOrSuperuser(caller_.GetCredentials(), inode->attributes);
  }

  Task<> ResolveDirectories() {
    if (directories_.size() > kMaxCachedDirectoryCount) directories_.clear();
    std::vector<Fid> fids;
    for (const pb::QueueEntry& entry : batch_) {
      const Fid parent = entry.status().name_hint().parent();
      if (directories_.try_emplace(parent).second) fids.push_back(parent);
    }
    if (fids.empty()) co_return;
    for (const auto& [fid, file] : co_await ResolvePaths(client_.GetRouter(), std::move(fids))) {
      if (file.paths.empty()) continue;
      const ResolvedPath& path = file.paths.front();
      directories_[fid] = {path.path.empty() ? "" : path.path + '/',
                           std::ranges::all_of(path.chain, [this](const pb::Attributes& directory) {
                             return caller_.HasAccess(directory, kReadAccess | kExecuteAccess);
                           })};
    }
  }

  Client& client_;
  const ClusterConfig& config_;
  const Caller caller_;
  const Caller superuser_{pb::Credentials()};
  const pb::QueueJobOptions options_;
  JobOutput& output_;
  std::set<ShardId> silent_shards_;
  std::set<Fid> early_fids_;  // Running or with a blocked reader, so the later sections have them again.
  uint64_t last_position_ = 0;
  std::vector<pb::QueueEntry> batch_;
  std::map<Fid, Directory> directories_;
  std::map<std::tuple<uint32_t /*uid*/, pb::ActionKind, pb::QueueState>, pb::QueueTotal> totals_;
};

}  // namespace

pb::QueueState GetQueueState(const pb::HsmFileStatus& status) {
  if (status.mover() != 0) return pb::QUEUE_STATE_RUNNING;
  return status.is_waiting_for_space() ? pb::QUEUE_STATE_WAITING_FOR_SPACE : pb::QUEUE_STATE_QUEUED;
}

Task<> ReportQueue(Client& client, const ClusterConfig& config, Caller caller, pb::QueueJobOptions options,
                   JobOutput& output) {
  QueueReport report(client, config, std::move(caller), std::move(options), output);
  co_await report.Run();
}

}  // namespace firn
