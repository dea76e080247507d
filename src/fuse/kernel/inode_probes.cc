#include "fuse/kernel/inode_probes.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kSampleTimeout = 1s;

}  // namespace

Task<bool> InodeProbes::AcquireLock(Fid fid) {
  const int error_number = co_await StartProbe(fid).result.Take();
  co_return error_number == kRefusal || error_number == 0;
}

Task<std::optional<uint64_t>> InodeProbes::SampleSize(Fid fid) {
  const Probe probe = StartProbe(fid);
  const TimePoint deadline = GetNow() + kSampleTimeout;
  while (!probe.call->PollSize(1) && !probe.result.IsReady() && GetNow() < deadline)
    co_await Sleep(ResizeCall::kPollInterval);
  co_return probe.call->PollSize(1);
}

std::optional<Fid> InodeProbes::FindFile(pid_t thread) const {
  const auto probe = std::ranges::find_if(probes_, [&](const Probe& each) { return each.call->IsCaller(thread); });
  return probe == probes_.end() ? std::nullopt : std::optional(probe->fid);
}

InodeProbes::Probe InodeProbes::StartProbe(Fid fid) {
  Probe probe = {.fid = fid, .call = std::make_shared<ResizeCall>(mount_point_, fid, /*is_probe=*/true)};
  tasks_.Spawn(RunProbe(probe));
  return probe;
}

Task<> InodeProbes::RunProbe(Probe probe) {
  const auto entry = probes_.insert(probes_.end(), probe);
  probe.result.Set(co_await probe.call->Run());
  probes_.erase(entry);
}

}  // namespace firn
