#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>

#include <absl/container/flat_hash_set.h>

#include "admin/link_check.h"
#include "admin/usage_report.h"
#include "cluster/meta_methods.h"
#include "common/checksum.h"
#include "common/escape.h"
#include "common/partitions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kMaxCachedDirectoryCount = 1 << 20;
constexpr size_t kMaxConcurrentAncestorWalks = 16;
constexpr int kLoopConfirmationCount = 3;
constexpr int kCounterConfirmationCount = 3;

constexpr auto kCounterNames = std::to_array({"files", "directories", "orphans", "actions"});
using Counts = std::array<int64_t, kCounterNames.size()>;

// What a shard says that it has.
struct Counters {
  Counts counts{};
  std::optional<std::map<Account, Usage>> usage;  // Unset during the shard's first count.

  bool operator==(const Counters&) const = default;
};

std::string FormatUsage(const Usage& usage) {
  return fmt::format("{} files, {} bytes and {} resident bytes", usage.files, static_cast<__int128>(usage.bytes),
                     usage.resident_bytes);
}

// What a scan of one shard has counted.
struct Tally {
  Counts counts{};
  std::map<Account, Usage> usage;
  uint64_t digest = 0;  // Of the inodes, to tell an idle shard from one whose changes cancel out.

  void AddPage(const pb::ScanShardResponse& page) {
    auto& [files, directories, orphans, actions] = counts;
    for (const auto& record : page.inodes()) {
      const pb::Attributes& inode = record.attributes();
      if (inode.is_partition()) continue;
      int64_t& linked_count = S_ISDIR(inode.mode()) ? directories : files;
      ++(inode.link_count() == 0 ? orphans : linked_count);
      if (inode.action() != pb::ACTION_NONE) ++actions;
      const Charge charge = GetCharge(inode, record.resident_bytes(), record.is_charged_orphan());
      if (charge.usage != Usage())
        charge.owner.ForEachAccount([&](const Account& account) { usage[account] += charge.usage; });
      digest = ComputeHash(inode.SerializeAsString(), digest);
    }
  }

  bool operator==(const Tally&) const = default;
};

class NamespaceCheck {
 public:
  explicit NamespaceCheck(FsckContext& context) : context_(context) {}

  Task<> Run() {
    std::vector<Task<bool>> reads;
    for (ShardId shard : context_.GetShards()) reads.push_back(ReadCounters(shard, counters_[shard]));
    if (std::ranges::count(co_await WhenAll(std::move(reads)), false) != 0) co_return;
    for (const auto& [shard, counters] : counters_)
      estimated_inode_count_ += std::max<int64_t>(0, counters.counts[0] + counters.counts[1]);

    links_.emplace(context_, estimated_inode_count_);
    const auto visit = [this](ShardId shard, const pb::ScanShardResponse& page) { return VisitPage(shard, page); };
    if (!co_await ScanShards(context_, context_.GetShards(), visit)) co_return;

    TaskScope checks;
    checks.Spawn(links_->ReportFaults());
    for (ShardId shard : context_.GetShards()) checks.Spawn(CheckCounters(shard));
    co_await checks.WaitUntilAtMost(0);
  }

 private:
  Task<bool> ReadCounters(ShardId shard, Counters& result) {
    const Result<pb::ShardStatus> status = co_await context_.CallShard(shard, methods::kGetShardStatus, pb::Empty());
    Result<ShardUsage> usage = status.ok() ? pb::UNAVAILABLE : status.code();
    if (status.ok()) usage = co_await FetchShardUsage(context_.GetRouter(), shard);
    if (!usage.ok()) {
      AddScanError(context_, shard, usage.status());
      co_return false;
    }
    if (!usage->counted_percent) result.usage = std::move(usage->accounts);
    const pb::ShardCounters& counters = status->counters();
    result.counts = {counters.files(), counters.directories(), counters.orphans(),
                     counters.actions_queued() + counters.actions_running()};
    co_return true;
  }

  Task<Status> VisitPage(ShardId shard, const pb::ScanShardResponse& page) {
    pb::FsckReport& report = context_.GetReport();
    const auto is_counted = [](const auto& record) { return !record.attributes().is_partition(); };
    report.set_scanned_inodes(report.scanned_inodes() + std::ranges::count_if(page.inodes(), is_counted));
    report.set_leaked_temporary_files(report.leaked_temporary_files() + page.leaked_temporary_files());
    for (const auto& record : page.inodes()) {
      for (const std::string& error : record.errors()) {
        context_.AddError(fmt::format("inode {:#x}: {}", record.attributes().fid(), error), record.attributes().fid());
      }
    }
    tallies_[shard].AddPage(page);
    links_->AddPage(page);
    record_count_ += page.inodes_size() + page.entries_size();
    if (context_.GetOptions().on_progress) context_.GetOptions().on_progress(record_count_, 2 * estimated_inode_count_);

    Status failure;
    TaskScope walks;
    Fid previous_parent = 0;
    for (const auto& record : page.entries()) {
      if (record.is_misplaced()) {
        context_.AddError(fmt::format("\"{}\" is in the wrong partition of directory {:#x}",
                                      EscapeName(record.entry().name()), GetDirectoryFid(record.parent())));
      }
      if (std::exchange(previous_parent, record.parent()) == record.parent()) continue;
      co_await walks.WaitUntilAtMost(kMaxConcurrentAncestorWalks - 1);
      if (!failure.ok()) break;
      walks.Spawn(CheckReachability(record.parent(), failure));
    }
    co_await walks.WaitUntilAtMost(0);
    co_return failure;
  }

  // An empty directory needs no walk: LinkCheck shows that it has a name, and this check covers that name's directory.
  Task<> CheckReachability(Fid directory, Status& failure) {
    // Concurrent renames can make one walk see a loop, but they change the ctimes that the next one sees.
    Ancestors first_loop;
    for (int round = 0; round < kLoopConfirmationCount; ++round) {
      Result<Ancestors> loop = co_await WalkAncestors(directory);
      if (!loop.ok()) failure = loop.status();
      if (!loop.ok() || loop->empty() || (round > 0 && *loop != first_loop)) co_return;
      first_loop = *std::move(loop);
    }
    context_.AddError(fmt::format("directory {:#x} is unreachable: its ancestors form a loop", directory));
  }

  using Ancestors = std::map<Fid, WallTime>;

  // Returns the visited directories with their ctimes if they end in a loop, and otherwise none.
  Task<Result<Ancestors>> WalkAncestors(Fid fid) {
    Ancestors ancestors;
    while (fid != kRootFid && !checked_directories_.contains(fid)) {
      if (ancestors.contains(fid)) co_return ancestors;
      const Result<std::optional<pb::Attributes>> inode = co_await ReadInode(context_, fid);
      FIRN_CO_RETURN_IF_ERROR(inode);
      if (!*inode || !S_ISDIR((*inode)->mode())) {
        links_->AddSuspect(fid);
        break;
      }
      ancestors[fid] = (*inode)->ctime();
      fid = (*inode)->parent();
    }
    if (checked_directories_.size() >= kMaxCachedDirectoryCount) checked_directories_.clear();
    for (const auto& [ancestor, ctime] : ancestors) checked_directories_.insert(ancestor);
    co_return Ancestors();
  }

  static Task<Status> AddToTally(Tally& tally, const pb::ScanShardResponse& page) {
    tally.AddPage(page);
    co_return Status();
  }

  // The counters can be compared with a scan only while the shard is idle.
  Task<> CheckCounters(ShardId shard) {
    const Counters& counters = counters_[shard];
    const Tally& first_tally = tallies_[shard];
    if (counters.counts == first_tally.counts && (!counters.usage || counters.usage == first_tally.usage)) co_return;
    for (int round = 0; round < kCounterConfirmationCount; ++round) {
      Counters current_counters;
      if (!co_await ReadCounters(shard, current_counters) || current_counters != counters) co_return;
      Tally tally;
      const auto visit = [&tally](ShardId /*shard*/, const pb::ScanShardResponse& page) {
        return AddToTally(tally, page);
      };
      const std::vector<ShardId> shards = {shard};
      if (!co_await ScanShards(context_, shards, visit) || tally != first_tally) co_return;
    }
    for (size_t index = 0; index < counters.counts.size(); ++index) {
      if (counters.counts[index] == first_tally.counts[index]) continue;
      context_.AddError(fmt::format("shard {} counts {} {}, but has {}", shard, counters.counts[index],
                                    kCounterNames[index], first_tally.counts[index]));
    }
    if (counters.usage) ReportUsageErrors(shard, *counters.usage, first_tally.usage);
  }

  void ReportUsageErrors(ShardId shard, std::map<Account, Usage> counted, std::map<Account, Usage> scanned) {
    for (const auto& [account, usage] : scanned) counted.try_emplace(account);
    for (const auto& [account, usage] : counted) {
      if (usage == scanned[account]) continue;
      context_.AddError(fmt::format("shard {} counts {} for {} {}, but has {}", shard, FormatUsage(usage),
                                    GetKindName(account.kind), account.id, FormatUsage(scanned[account])));
    }
  }

  FsckContext& context_;
  std::map<ShardId, Counters> counters_;
  std::map<ShardId, Tally> tallies_;
  uint64_t estimated_inode_count_ = 0;
  uint64_t record_count_ = 0;
  std::optional<LinkCheck> links_;
  absl::flat_hash_set<Fid> checked_directories_;  // Those known not to lead into a loop.
};

}  // namespace

Task<> CheckNamespace(FsckContext& context) {
  NamespaceCheck check(context);
  co_await check.Run();
}

}  // namespace firn
