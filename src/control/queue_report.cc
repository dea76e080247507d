#include "control/queue_report.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "admin/path_resolver.h"
#include "cluster/hsm_methods.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kLookupsInFlight = 128;
constexpr size_t kDirectoriesPerBatch = 8192;

// Serialized, because the queues can hold millions.
struct Request {
  std::tuple<int /*priority*/, int64_t /*request time*/, Fid> order;
  std::string status;
};

int GetPriority(const pb::HsmFileStatus& status) {
  if (status.mover() != 0) return 0;
  if (status.has_blocked_reader()) return 1;
  return status.action() == pb::ACTION_RESTORE ? 2 : 3;
}

class QueueReport {
 public:
  QueueReport(Client& client, const ClusterConfig& config, Caller caller, JobOutput& output)
      : client_(client), config_(config), caller_(std::move(caller)), output_(output) {}

  Task<> Run() {
    TaskScope scans;
    for (ShardId shard = kFirstShard; client_.GetRouter().HasShard(shard); ++shard) scans.Spawn(CollectRequests(shard));
    co_await scans.WaitUntilAtMost(0);
    co_await ResolveDirectories();
    std::ranges::sort(requests_, {}, &Request::order);
    for (size_t begin = 0; begin < requests_.size(); begin += kLookupsInFlight) {
      co_await output_.WaitForSpace();
      co_await ReportPage(begin, std::min(requests_.size(), begin + kLookupsInFlight));
    }
  }

 private:
  struct Directory {
    std::optional<std::string> path;  // With a final slash, or empty for the root.
    bool is_listable = false;         // By the caller, as are all its ancestors.
  };

  Task<> CollectRequests(ShardId shard) {
    pb::GetHsmStatusRequest request;
    while (true) {
      const auto page =
          co_await client_.GetRouter().Call(shard, methods::kGetHsmStatus, request, GetNow() + kRequestTimeout);
      if (!page.ok()) output_.AddError({}, page.code(), fmt::format("shard {} does not answer", shard));
      if (!page.ok() || page->files().empty()) co_return;
      const int64_t now_ms = ToMilliseconds(GetNow().time_since_epoch());
      for (const pb::HsmFileStatus& status : page->files()) {
        const int64_t request_time_ms = now_ms - static_cast<int64_t>(status.age_ms());
        requests_.push_back({{GetPriority(status), request_time_ms, status.fid()}, status.SerializeAsString()});
        request.set_after_fid(status.fid());
        directories_.try_emplace(status.name_hint().parent());
      }
    }
  }

  Task<> ReportPage(size_t begin, size_t end) {
    std::vector<Task<std::optional<pb::QueueEntry>>> entries;
    for (size_t index = begin; index < end; ++index) {
      pb::QueueEntry entry;
      entry.mutable_status()->ParseFromString(requests_[index].status);
      if (entry.status().mover() == 0) entry.set_position(++last_position_);
      const auto mover = std::ranges::find(config_.nodes, entry.status().mover(), &NodeConfig::id);
      if (mover != config_.nodes.end()) entry.set_mover_name(mover->name);
      Directory directory = directories_.at(entry.status().name_hint().parent());
      entries.push_back(AddPath(std::move(entry), std::move(directory)));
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
    const bool is_own = IsSuperuser(caller_.GetCredentials()) || entry.status().uid() == caller_.GetCredentials().uid();
    if (!is_own && !directory.is_listable) co_return std::nullopt;
    const pb::HsmFile hint = entry.status().name_hint();
    entry.mutable_status()->clear_name_hint();
    // The hint follows renames, also those by other users into directories that the caller cannot list.
    const bool may_see_name = directory.is_listable || co_await IsOwner(entry.status().fid());
    if (directory.path && may_see_name) {
      const Result<InodeInfo> inode = co_await client_.LookupForTraversal(superuser_, hint.parent(), hint.name());
      if (inode.ok() && inode->attributes.fid() == entry.status().fid()) entry.set_path(*directory.path + hint.name());
    }
    if (!is_own && entry.path().empty()) co_return std::nullopt;
    co_return entry;
  }

  Task<bool> IsOwner(Fid fid) {
    const Result<InodeInfo> inode = co_await client_.GetAttributes(superuser_, fid);
    co_return inode.ok() && IsOwnerOrSuperuser(caller_.GetCredentials(), inode->attributes);
  }

  // Large batches share the listings of common ancestors.
  Task<> ResolveDirectories() {
    for (auto next = directories_.begin(); next != directories_.end();) {
      std::vector<Fid> fids;
      for (; next != directories_.end() && fids.size() < kDirectoriesPerBatch; ++next) fids.push_back(next->first);
      for (const auto& [fid, file] : co_await ResolvePaths(client_.GetRouter(), std::move(fids))) {
        if (file.paths.empty()) continue;
        const ResolvedPath& path = file.paths.front();
        directories_[fid] = {path.path.empty() ? "" : path.path + '/',
                             std::ranges::all_of(path.chain, [this](const pb::Attributes& directory) {
                               return caller_.HasAccess(directory, kReadAccess | kExecuteAccess);
                             })};
      }
    }
  }

  Client& client_;
  const ClusterConfig& config_;
  const Caller caller_;
  const Caller superuser_{pb::Credentials()};
  JobOutput& output_;
  std::vector<Request> requests_;
  uint64_t last_position_ = 0;
  std::map<Fid, Directory> directories_;
};

}  // namespace

Task<> ReportQueue(Client& client, const ClusterConfig& config, Caller caller, JobOutput& output) {
  QueueReport report(client, config, std::move(caller), output);
  co_await report.Run();
}

}  // namespace firn
