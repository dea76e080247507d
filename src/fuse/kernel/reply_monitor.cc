#include "fuse/kernel/reply_monitor.h"

#include <algorithm>

#include "client/types.h"

namespace firn {
namespace {

// A reply is probed at an age of one to two intervals, which leaves time for a running thread to use kMinCpuTicks.
constexpr Duration kScanInterval = kLeaseMargin / 4;
constexpr Duration kMinProbeInterval = 100us;
constexpr Duration kProbeInterval = 10ms;

// One tick can be the rounding of a few microseconds, in which the thread need not have finished the reply.
constexpr uint64_t kMinCpuTicks = 3;

}  // namespace

ReplyMonitor::Grants& ReplyMonitor::AddReply(pid_t thread) {
  if (timer_.GetTaskCount() == 0) timer_.Spawn(ProbeOldReplies());
  const auto [reply, is_new] = unconfirmed_replies_.try_emplace(thread);
  if (!is_new) ConfirmReply(reply->second);  // The thread has made another request since.
  reply->second = {.send_time = GetNow()};
  return reply->second.grants;
}

void ReplyMonitor::ConfirmReply(Reply& reply) {
  if (GetNow() >= reply.send_time + kLeaseMargin) tasks_.Spawn(InvalidateGrants(std::move(reply.grants)));
}

Task<> ReplyMonitor::InvalidateGrants(Grants grants) {
  const auto position = invalidating_grants_.insert(invalidating_grants_.end(), std::move(grants));
  co_await invalidate_(*position);
  invalidating_grants_.erase(position);
  invalidated_.NotifyAll();
}

Task<> ReplyMonitor::ProbeOldReplies() {
  do {
    co_await Sleep(kScanInterval);
    absl::erase_if(unconfirmed_replies_, [](const auto& reply) {
      return reply.second.grants.attributes.empty() && reply.second.grants.entries.empty();
    });
    std::vector<std::pair<pid_t, TimePoint>> old_replies;
    for (auto& [thread, reply] : unconfirmed_replies_) {
      if (GetNow() < reply.send_time + kScanInterval || std::exchange(reply.is_probed, true)) continue;
      old_replies.emplace_back(thread, reply.send_time);
    }
    for (const auto& [thread, send_time] : old_replies) tasks_.Spawn(ProbeThread(thread, send_time));
  } while (!unconfirmed_replies_.empty());
}

Task<> ReplyMonitor::ProbeThread(pid_t thread, TimePoint send_time) {
  co_await WaitUntilThreadHasRun(thread, kNoDeadline);
  const auto reply = unconfirmed_replies_.find(thread);
  if (reply == unconfirmed_replies_.end() || reply->second.send_time != send_time) co_return;
  ConfirmReply(unconfirmed_replies_.extract(reply).mapped());
}

// A reply makes the thread runnable. It has processed the reply once it sleeps again, has exited, or has used the CPU.
Task<bool> ReplyMonitor::WaitUntilThreadHasRun(pid_t thread, TimePoint deadline) {
  const std::optional<uint64_t> first_ticks = co_await get_cpu_ticks_(thread);
  if (!first_ticks) co_return true;
  for (Duration interval = kMinProbeInterval; GetNow() < deadline; interval = std::min(2 * interval, kProbeInterval)) {
    co_await Sleep(interval);
    const std::optional<uint64_t> ticks = co_await get_cpu_ticks_(thread);
    if (!ticks || *ticks >= *first_ticks + kMinCpuTicks) co_return true;
  }
  co_return false;
}

Task<bool> ReplyMonitor::WaitForRepliesOfOthers(std::pair<Fid, std::string> key, pid_t thread, TimePoint deadline) {
  std::vector<pid_t> other_threads;
  for (const auto& [other_thread, reply] : unconfirmed_replies_) {
    const bool grants_key = std::ranges::find(reply.grants.entries, key) != reply.grants.entries.end();
    if (grants_key && other_thread != thread) other_threads.push_back(other_thread);
  }
  for (const pid_t other_thread : other_threads) {
    if (!co_await WaitUntilThreadHasRun(other_thread, deadline)) co_return false;
  }
  co_return true;
}

bool ReplyMonitor::HasLateReply(Fid first_fid, Fid last_fid) const {
  const auto is_in_range = [&](Fid fid) { return first_fid <= fid && fid <= last_fid; };
  const auto is_affected = [&](const Grants& grants) {
    return std::ranges::any_of(grants.attributes, is_in_range) ||
           std::ranges::any_of(grants.entries, is_in_range, &std::pair<Fid, std::string>::first);
  };
  const TimePoint late_send_time = GetNow() - kLeaseMargin;
  return std::ranges::any_of(invalidating_grants_, is_affected) ||
         std::ranges::any_of(unconfirmed_replies_, [&](const auto& reply) {
           return reply.second.send_time <= late_send_time && is_affected(reply.second.grants);
         });
}

Task<> ReplyMonitor::WaitForLateReplies(Fid first_fid, Fid last_fid, TimePoint deadline) {
  while (HasLateReply(first_fid, last_fid) && GetNow() < deadline) co_await invalidated_.Wait(deadline);
}

}  // namespace firn
