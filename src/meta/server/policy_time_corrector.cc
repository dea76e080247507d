#include "meta/server/policy_time_corrector.h"

#include <algorithm>

#include "meta/coordinator/execute.h"

namespace firn::meta {
namespace {

constexpr Duration kRoundInterval = 10s;
constexpr Duration kMaxClockSkew = 1min;
constexpr size_t kPageSize = 128;

}  // namespace

PolicyTimeCorrector::PolicyTimeCorrector(LeaderContext& context) : context_(context) { tasks_.Spawn(Run()); }

Task<> PolicyTimeCorrector::Run() {
  while (true) {
    co_await Sleep(kRoundInterval);
    for (uint8_t queue = 0; queue < kPinQueue; ++queue) {
      while (co_await CorrectPage(queue)) {
      }
    }
  }
}

Task<bool> PolicyTimeCorrector::CorrectPage(uint8_t queue) {
  const ShardState& state = context_.GetState();
  const Duration max_delay = context_.GetConfig().restore_grace_time + kPolicyRetryDelay;
  const uint64_t limit_ms = ToEpochMilliseconds(GetWallTime()) + ToMilliseconds(max_delay + kMaxClockSkew);
  const std::string begin = std::max(std::exchange(cursors_[queue], {}), PolicyKey{queue, limit_ms}.Encode());
  std::vector<Fid> fids;
  state.Scan(begin, PolicyKey{.queue = static_cast<uint8_t>(queue + 1)}.Encode(),
             [&](std::string_view key, std::string_view /*value*/) {
               fids.push_back(PolicyKey::Decode(key).fid);
               if (fids.size() == kPageSize) cursors_[queue] = key;
               return fids.size() < kPageSize;
             });
  pb::HsmCommand command;
  for (const Fid fid : fids) {
    const pb::TieringState tiering = state.GetInode(fid).value_or(pb::Inode()).tiering();
    if (std::max({tiering.change_time_ms(), tiering.use_time_ms(), tiering.grace_end_ms()}) >= limit_ms) {
      command.mutable_policy()->add_future_fids(fid);
    }
  }
  if (!command.has_policy()) co_return false;
  co_return (co_await hsm::ExecuteCommand(context_, std::move(command))).ok();
}

}  // namespace firn::meta
