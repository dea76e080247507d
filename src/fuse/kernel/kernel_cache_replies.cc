// The part of KernelCache that follows the replies with names until their threads have processed them. The kernel
// starts a dentry's timeout on that thread, and so undoes an earlier ExpireEntry.
#include <absl/cleanup/cleanup.h>

#include "fuse/callers/reply_progress.h"
#include "fuse/kernel/kernel_cache.h"

namespace firn {
namespace {

// Most threads send their next request within this time, which spares the read of /proc.
constexpr Duration kFirstCheckDelay = kLeaseMargin / 2;
// Less than kLeaseMargin, so that the session lease is renewed before it ends.
constexpr Duration kNameCheckInterval = kLeaseMargin / 2;

}  // namespace

std::shared_ptr<KernelCache::Reply> KernelCache::GetReply(const CallRecord& call) {
  std::shared_ptr<Reply> reply = last_reply_.lock();
  if (reply && reply->call.get() == &call && reply->request_count == call.GetRequestCount()) return reply;
  last_reply_ = reply = std::make_shared<Reply>(Recipient{call.shared_from_this(), call.GetRequestCount()}, GetNow());
  tasks_.Spawn(FollowReply(reply));
  return reply;
}

Task<> KernelCache::FollowReply(std::shared_ptr<Reply> reply) {
  co_await reply->is_awaited.TakeUntil(reply->time + kFirstCheckDelay);
  if (!reply->HasNextRequest()) {
    const auto position = awaited_replies_.insert(awaited_replies_.end(), reply);
    const absl::Cleanup end_wait = [&] { awaited_replies_.erase(position); };
    TaskScope name_checker;
    name_checker.Spawn(CheckNames(*reply));
    co_await WaitUntilEntryIsProcessed(reply->call->GetThread(), [&reply] { return reply->HasNextRequest(); });
  }
  const bool is_late = GetNow() > reply->time + kLeaseMargin;
  for (const Reply::Name& name : reply->names) {
    const auto position = is_late ? entries_.try_emplace(name.key).first : entries_.find(name.key);
    if (position == entries_.end()) continue;
    Entry& entry = position->second;
    std::erase(entry.replies, reply);
    if (!is_late) continue;
    entry.ending_threads.clear();  // The reply may have undone their lookups.
    entry.reply_time = GetNow();
    entry.expiry = std::max(entry.expiry, entry.reply_time + name.timeout);
    tasks_.Spawn(InvalidateEntry(name.key));
    notifier_.InvalidateAttributes(name.fid);
  }
  reply->is_processed.Set(true);
}

void KernelCache::RecordOwnMove(const EntryKey& source, const EntryKey& target) {
  for (const std::shared_ptr<Reply>& reply : awaited_replies_) {
    const auto name = std::ranges::find(reply->names, source, &Reply::Name::key);
    if (name == reply->names.end()) continue;
    Entry& entry = entries_[target];
    entry.fid = name->fid;
    entry.replies.push_back(reply);
    reply->names.push_back({target, name->fid, name->timeout});
  }
  // Only a reply that was processed late, during the rename, leaves the source cached.
  if (!IsCached(source)) return;
  const Grant grant = entries_.at(source);
  Entry& entry = entries_[target];
  entry.reply_time = std::max(entry.reply_time, grant.reply_time);
  entry.expiry = std::max(entry.expiry, grant.expiry);
  tasks_.Spawn(InvalidateEntry(target));
}

Task<> KernelCache::CheckNames(const Reply& reply) {
  co_await Sleep(kLeaseMargin);
  std::vector<Reply::Name> names;
  for (size_t name_count = 0; name_checker_;) {
    // RecordOwnMove adds names.
    for (; name_count < reply.names.size(); ++name_count) names.push_back(reply.names[name_count]);
    std::vector<Reply::Name> current_names;
    for (Reply::Name& name : names) {
      if (!nodes_.IsKnown(name.key.first)) continue;
      if (co_await name_checker_(nodes_.GetFid(name.key.first), name.key.second, name.fid)) {
        current_names.push_back(std::move(name));
      } else {
        tasks_.Spawn(InvalidateEntry(std::move(name.key), /*has_name_changed=*/true));
      }
    }
    names = std::move(current_names);
    co_await Sleep(kNameCheckInterval);
  }
}

void KernelCache::StartNameRenewal(const EntryKey& key, Fid fid) {
  if (name_checker_ && renewed_directories_.insert(fid).second) tasks_.Spawn(RenewName(key, fid));
}

Task<> KernelCache::RenewName(EntryKey key, Fid fid) {
  co_await name_checker_(nodes_.GetFid(key.first), key.second, fid);
  renewed_directories_.erase(fid);
}

Task<bool> KernelCache::WaitForReplies(Entry entry, TimePoint deadline) {
  for (const std::shared_ptr<Reply>& reply : entry.replies) reply->is_awaited.Set(true);
  for (const std::shared_ptr<Reply>& reply : entry.replies) {
    if (!reply->HasNextRequest() && !co_await reply->is_processed.TakeUntil(deadline)) co_return false;
  }
  co_return true;
}

Task<> KernelCache::UnhashEntryOrBlockPaths(EntryKey key, Entry entry, Future<bool> is_unhashed) {
  TaskScope blocker;
  if (nodes_.IsKnown(key.first)) blocker.Spawn(BlockPathsUntilExpiry(nodes_.GetFid(key.first), std::move(entry)));
  co_await notifier_.UnhashEntry(key.first, key.second, kNoDeadline);
  is_unhashed.Set(true);
}

Task<> KernelCache::BlockPathsUntilExpiry(Fid directory, Entry entry) {
  stale_directories_.insert(directory);
  const absl::Cleanup unblock_paths = [this, directory] {
    stale_directories_.erase(stale_directories_.find(directory));
    stale_entry_ended_.NotifyAll();
  };
  EraseCheckStatus(directory);
  co_await InvalidateAttributes(directory, /*includes_ended_grant=*/true);
  co_await WaitForReplies(std::move(entry), kNoDeadline);
  co_await Sleep(kMaxKernelTimeout);
}

Task<bool> KernelCache::WaitForStaleEntries(Fid directory, TimePoint deadline) {
  while (MayHaveStaleEntry(directory)) {
    if (!co_await stale_entry_ended_.Wait(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace firn
