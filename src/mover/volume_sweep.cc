#include "mover/volume_sweep.h"

#include <algorithm>

namespace firn::mover {
namespace {

// A slower shard is left out of the merge, at the cost of a seek when it answers.
constexpr Duration kSlowShardTimeout = 250ms;
// How often a shard with nothing in the window is asked for blocked readers and new requests.
constexpr Duration kIdleShardInterval = 50ms;

}  // namespace

VolumeSweep::VolumeSweep(ClaimTracker& tracker, uint32_t shard_count, uint64_t volume, uint64_t window_size,
                         Duration detour_interval)
    : tracker_(tracker), volume_(volume), window_size_(window_size), detour_interval_(detour_interval) {
  for (ShardId shard = kFirstShard; shard < kFirstShard + shard_count; ++shard) cursors_.try_emplace(shard);
}

Task<std::vector<std::unique_ptr<ActiveClaim>>> VolumeSweep::ClaimNext() {
  // Each round suspends, also if only slow shards remain, so a caller's loop cannot block the event loop.
  if (StartCalls() == 0) co_await Sleep(kIdleShardInterval);
  for (auto& [shard, cursor] : cursors_) {
    if (!cursor.pending_call) continue;
    const TimePoint deadline = cursor.request_time + kSlowShardTimeout;
    if (!cursor.pending_call->IsReady() && GetNow() >= deadline) continue;
    std::optional<ClaimBatch> batch = co_await cursor.pending_call->TakeUntil(deadline);
    if (batch) BufferBatch(cursor, std::move(*batch));
  }

  std::vector<std::unique_ptr<ActiveClaim>> claims;
  const bool is_idle = !claims_bulk_restores_ || GetFrontier() == kEndOfVolume;
  if (is_idle || GetNow() >= next_detour_time_) claims = TakeReaderClaims();
  if (!claims.empty() && !is_idle) next_detour_time_ = GetNow() + detour_interval_;
  TakeClaims(bulk_buffer_, GetFrontier(), claims);
  co_return claims;
}

std::vector<std::unique_ptr<ActiveClaim>> VolumeSweep::TakeReaderClaims() {
  std::vector<std::unique_ptr<ActiveClaim>> claims;
  TakeClaims(reader_buffer_, kEndOfVolume, claims);
  return claims;
}

void VolumeSweep::TakeClaims(Buffer& buffer, uint64_t last_offset, std::vector<std::unique_ptr<ActiveClaim>>& claims) {
  while (!buffer.empty() && buffer.begin()->first <= last_offset) {
    claims.push_back(std::move(buffer.extract(buffer.begin()).mapped()));
    --cursors_.at(GetShard(claims.back()->message().attempt().fid())).buffered_count;
  }
}

void VolumeSweep::StartBulkClaims() {
  claims_bulk_restores_ = true;
  for (auto& [shard, cursor] : cursors_) cursor.next_offset = 0;
}

bool VolumeSweep::IsFinished() const {
  return std::ranges::all_of(
      cursors_, [](const auto& item) { return !item.second.pending_call && item.second.next_offset == kEndOfVolume; });
}

const pb::ArchiveLocation* VolumeSweep::FindLocation(const ActiveClaim& claim) const {
  const auto& locations = claim.message().restore().object().locations();
  const auto location = std::ranges::find(locations, volume_, &pb::ArchiveLocation::volume);
  return location == locations.end() ? nullptr : &*location;
}

// Returns the number of calls that it has started.
int VolumeSweep::StartCalls() {
  if (GetFrontier() == kEndOfVolume) return 0;
  int call_count = 0;
  pb::ClaimRestoresRequest request;
  request.set_volume(volume_);
  request.set_begin_offset(GetFrontier());
  request.set_end_offset(request.begin_offset() + window_size_);
  const TimePoint now = GetNow();
  for (auto& [shard, cursor] : cursors_) {
    // New requests can put a shard's next offset below its buffered claims. They leave only when the frontier moves.
    const bool has_capacity = cursor.buffered_count < kMaxClaimsPerCall || cursor.next_offset == request.begin_offset();
    const bool has_work = has_capacity && cursor.next_offset < request.end_offset();
    if (cursor.pending_call || (!has_work && now - cursor.request_time < kIdleShardInterval)) continue;
    request.set_max_count(has_capacity && claims_bulk_restores_ ? kMaxClaimsPerCall : 0);
    cursor.request_time = now;
    cursor.pending_call = tracker_.ClaimRestores(shard, request);
    ++call_count;
  }
  return call_count;
}

void VolumeSweep::BufferBatch(ShardCursor& cursor, ClaimBatch batch) {
  cursor.pending_call.reset();
  cursor.next_offset = batch.next_offset.value_or(kEndOfVolume);
  for (std::unique_ptr<ActiveClaim>& claim : batch.claims) {
    const pb::ArchiveLocation* location = FindLocation(*claim);
    if (location == nullptr) continue;
    ++cursor.buffered_count;
    Buffer& buffer = claim->message().restore().has_blocked_reader() ? reader_buffer_ : bulk_buffer_;
    buffer.emplace(location->offset(), std::move(claim));
  }
}

// The lowest offset at which a shard that has answered still has an unclaimed restore.
uint64_t VolumeSweep::GetFrontier() const {
  uint64_t frontier = kEndOfVolume;
  for (const auto& [shard, cursor] : cursors_) {
    if (!cursor.pending_call) frontier = std::min(frontier, cursor.next_offset);
  }
  return frontier;
}

}  // namespace firn::mover
