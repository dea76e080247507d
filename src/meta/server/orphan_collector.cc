#include "meta/server/orphan_collector.h"

#include <absl/cleanup/cleanup.h>

namespace firn::meta {
namespace {

constexpr Duration kCollectionInterval = 100ms;
// While clients pin files. The pin of a name that keeps being replaced must arrive between two collections.
constexpr Duration kPinCollectionInterval = 2s;

// A lost or overtaken close leaves a handle that only a query removes.
constexpr Duration kHandleQueryInterval = 3s;

// Keeps one entry's apply time near a millisecond.
constexpr int kOrphansPerEntry = 128;

}  // namespace

OrphanCollector::OrphanCollector(LeaderCore& core) : core_(core) {
  core_.GetState().ScanPrefix(MakeKey(Table::kOrphan), [this](std::string_view key, std::string_view /*value*/) {
    orphans_.insert(GetKeyInteger(key, 0));
    return true;
  });
  tasks_.Spawn(Run());
}

void OrphanCollector::HandleEffects(const Effects& effects) {
  if (effects.new_orphans.empty()) return;
  orphans_.insert(effects.new_orphans.begin(), effects.new_orphans.end());
  orphan_added_.NotifyAll();
}

Task<> OrphanCollector::Run() {
  SessionTable& sessions = core_.GetSessions();
  co_await sessions.WaitUntilHandlesAreKnown(kNoDeadline);
  TimePoint next_query_time = GetNow() + kHandleQueryInterval;
  std::vector<Fid> queried_orphans;
  while (true) {
    if (orphans_.empty()) co_await orphan_added_.Wait();
    co_await Sleep(kCollectionInterval);
    if (sessions.GetHandles().GetLastPinTime() > GetNow() - kPinCollectionInterval)
      co_await Sleep(kPinCollectionInterval - kCollectionInterval);
    co_await CollectClosedOrphans();
    if (GetNow() < next_query_time) continue;
    co_await ChargeOrphans(std::move(queried_orphans));
    queried_orphans.assign(orphans_.begin(), orphans_.end());
    for (const Fid fid : orphans_) sessions.QueryHandles(fid);
    next_query_time = GetNow() + kHandleQueryInterval;
  }
}

Task<> OrphanCollector::ChargeOrphans(std::vector<Fid> candidates) {
  for (auto fid = candidates.begin(); fid != candidates.end();) {
    pb::Command command;
    pb::QuotaCommand::Orphans& batch = *command.mutable_quota()->mutable_charge_orphans();
    for (; fid != candidates.end() && batch.fids_size() < kOrphansPerEntry; ++fid) {
      if (orphans_.contains(*fid) && !core_.GetState().GetSharedInode(*fid)->is_charged_orphan()) batch.add_fids(*fid);
    }
    if (batch.fids().empty() || !(co_await core_.Propose(command, kNoDeadline)).ok()) co_return;
  }
}

Task<> OrphanCollector::CollectClosedOrphans() {
  HandleTable& handles = core_.GetSessions().GetHandles();
  for (Fid cursor = 0;;) {
    pb::Command command;
    pb::FidList& batch = *command.mutable_collect_orphans();
    for (auto orphan = orphans_.upper_bound(cursor); orphan != orphans_.end() && batch.fids_size() < kOrphansPerEntry;
         ++orphan) {
      cursor = *orphan;
      if (!handles.IsOpen(cursor)) batch.add_fids(cursor);
    }
    for (const Fid fid : batch.fids()) handles.Reserve(fid);
    const absl::Cleanup unreserve = [&] {
      for (const Fid fid : batch.fids()) handles.Unreserve(fid);
    };
    if (batch.fids().empty() || !(co_await core_.Propose(command, kNoDeadline)).ok()) co_return;
    for (const Fid fid : batch.fids()) orphans_.erase(fid);
    if (batch.fids_size() < kOrphansPerEntry) co_return;
  }
}

}  // namespace firn::meta
