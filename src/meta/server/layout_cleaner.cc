#include "meta/server/layout_cleaner.h"

#include "meta/state/extent_store.h"

namespace firn::meta {
namespace {

constexpr int kFilesPerEntry = 64;
constexpr Duration kEntryInterval = 2ms;  // Leaves time for other requests.
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kMaxCountDelay = 2s;

}  // namespace

LayoutCleaner::LayoutCleaner(LeaderContext& context) : context_(context) { tasks_.Spawn(Run()); }

void LayoutCleaner::HandleEffects(const Effects& effects) {
  if (effects.has_layout_cleanups) cleanup_queued_.NotifyAll();
}

Task<> LayoutCleaner::Run() {
  for (Fid first_fid = 0;;) {
    pb::Command command;
    pb::FidList& files = *command.mutable_clean_layouts();
    context_.GetState().Scan(MakeKey(Table::kLayoutCleanup, first_fid), GetPrefixEnd(MakeKey(Table::kLayoutCleanup)),
                             [&](std::string_view key, std::string_view /*value*/) {
                               files.add_fids(GetKeyInteger(key, 0));
                               return files.fids_size() < kFilesPerEntry;
                             });
    if (files.fids().empty()) {
      if (std::exchange(first_fid, 0) == 0) co_await cleanup_queued_.Wait();
      continue;
    }
    // The first file may take the entry's whole budget, so each is the first in turn.
    first_fid = files.fids(0) + 1;
    const Result<pb::CommandResult> result = co_await context_.Execute(std::move(command));
    co_await Sleep(result.ok() && result->error() == pb::OK ? kEntryInterval : kRetryDelay);
  }
}

Task<> WaitForExactHoleBytes(const LeaderContext& context, pb::Attributes& attributes) {
  const TimePoint deadline = GetNow() + kMaxCountDelay;
  while (const auto inode = context.GetState().GetSharedInode(attributes.fid())) {
    if (inode->attributes().layout_generation() != attributes.layout_generation()) break;
    attributes.set_hole_bytes(inode->attributes().hole_bytes());
    if (GetMaxOvercount(*inode) == 0 || GetNow() >= deadline) break;
    co_await Sleep(kEntryInterval);
  }
}

}  // namespace firn::meta
