#include "data/chunk_scrubber.h"

#include <algorithm>
#include <cmath>

namespace firn {
namespace {

// Costs are in bytes. Each chunk also takes a disk operation.
constexpr uint64_t kChunkCost = 32 * kKiB;
// A pass reads its first kFastCost at kStreamRate, and the rest kSlowdownFactor times slower if the period allows that.
constexpr double kStreamRate = 32 * kMiB;
constexpr uint64_t kFastCost = kGiB;
constexpr int kSlowdownFactor = 5;
constexpr double kCatchUpFactor = 4;  // A late pass reads at most this multiple of its target rate.

constexpr size_t kMaxStreamCount = 64;
constexpr size_t kMaxChunksPerStream = 128;
constexpr uint64_t kCostPerStream = 16 * kMiB;
constexpr Duration kSyncInterval = 1s;
constexpr Duration kMinPassPause = 20s;
constexpr Duration kMaxPassPause = 2min;

Duration GetReadTime(uint64_t cost, double rate) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(static_cast<double>(cost) / rate));
}

}  // namespace

ChunkScrubber::ChunkScrubber(ChunkStore& store, Duration period)
    : store_(store), schedule_(store.GetIndexStore(), period) {
  tasks_.Spawn(RunPasses());
}

void ChunkScrubber::FillStatus(pb::DataNodeStatus& status) const {
  status.set_bytes_scrubbed(scrubbed_bytes_);
  status.set_scrub_lag_s(schedule_.GetLag(GetTotalCost()) / 1s);
}

uint64_t ChunkScrubber::GetTotalCost() const {
  return store_.GetSummary().bytes_used() + kChunkCost * store_.GetSummary().chunk_count();
}

Task<> ChunkScrubber::RunPasses() {
  for (Duration pause = schedule_.LimitPassPause(kMinPassPause);;) {
    co_await Sleep(pause);
    const TimePoint start_time = GetNow();
    while (co_await RunStep()) {
    }
    schedule_.FinishPass();
    pause = schedule_.LimitPassPause(
        std::clamp((kSlowdownFactor - 1) * (GetNow() - start_time), kMinPassPause, kMaxPassPause));
  }
}

// The target rate decides how many reads are in flight, because one stream keeps only one of a node's disks busy.
Task<bool> ChunkScrubber::RunStep() {
  const double target_rate = schedule_.GetTargetRate(GetTotalCost());
  const auto stream_count =
      static_cast<size_t>(std::clamp<double>(std::ceil(target_rate / kStreamRate), 1, kMaxStreamCount));
  ChunkId cursor = store_.GetScrubCursor();
  const std::vector<SegmentEntry> entries = store_.ListRecords(cursor, stream_count * kMaxChunksPerStream);
  std::vector<Task<uint64_t>> streams;
  std::span<const SegmentEntry> remaining = entries;
  while (!remaining.empty() && streams.size() < stream_count) {
    size_t count = 0;
    for (uint64_t cost = 0; count < std::min(remaining.size(), kMaxChunksPerStream) && cost < kCostPerStream; ++count)
      cost += remaining[count].record.length() + kChunkCost;
    streams.push_back(VerifyChunks(cursor, remaining.first(count)));
    cursor = remaining[count - 1].id;
    remaining = remaining.subspan(count);
  }
  const bool is_last_step = remaining.empty() && entries.size() < stream_count * kMaxChunksPerStream;

  const TimePoint start_time = GetNow();
  uint64_t cost = 0;
  for (const uint64_t stream_cost : co_await WhenAll(std::move(streams))) cost += stream_cost;
  store_.SetScrubCursor(is_last_step ? ChunkId{} : cursor);
  if (is_last_step) co_return false;
  schedule_.AddProgress(cost);
  if (GetNow() >= next_sync_time_) {
    next_sync_time_ = GetNow() + kSyncInterval;
    std::ignore = co_await store_.GetIndexStore().Sync();  // A lost cursor only repeats some reads.
  }

  const Duration max_pause =
      GetReadTime(cost, kStreamRate) * (schedule_.GetProgress() > kFastCost ? kSlowdownFactor : 1);
  const Duration min_step_time = GetReadTime(cost, kCatchUpFactor * std::max(target_rate, kStreamRate));
  co_await Sleep(std::min(max_pause, schedule_.GetSlack(GetTotalCost())));
  co_await SleepUntil(start_time + min_step_time);
  co_return true;
}

Task<uint64_t> ChunkScrubber::VerifyChunks(ChunkId after, std::span<const SegmentEntry> entries) {
  uint64_t cost = 0;
  while (!entries.empty()) {
    const pb::ListStoredChunksResponse page = co_await store_.List(after, entries.size(), /*verify_content=*/true);
    for (const pb::ListStoredChunksResponse::Chunk& chunk : page.chunks()) {
      scrubbed_bytes_ += chunk.length();
      cost += chunk.length() + kChunkCost;
      after = ChunkId::FromProto(chunk.id());
    }
    if (page.is_last_page()) break;
    entries = {std::ranges::upper_bound(entries, after, {}, &SegmentEntry::id), entries.end()};
  }
  co_return cost;
}

}  // namespace firn
