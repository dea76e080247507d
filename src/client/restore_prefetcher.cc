#include "client/restore_prefetcher.h"

#include <algorithm>

namespace firn {
namespace {

constexpr size_t kMaxDirectoryCount = 256;
constexpr size_t kMaxConcurrentPrefetches = 8;
constexpr uint64_t kMaxPrefetchBytes = 64 * kGiB;
constexpr uint64_t kCapacityPerPrefetchByte = 16;

bool IsIdleStub(const DirectoryPage::Entry& entry) {
  return entry.attributes.is_released() && entry.attributes.action() == pb::ACTION_NONE;
}

// `entries` start after the previous miss. Selects nothing if the reader has skipped a stub on its way to `file`.
pb::Hsm SelectFiles(const ClusterConfig& config, const pb::HsmFile& file,
                    const std::vector<DirectoryPage::Entry>& entries) {
  pb::Hsm request;
  request.set_verb(pb::HSM_RESTORE);
  const auto current = std::ranges::find(entries, file.fid(), &DirectoryPage::Entry::fid);
  if (current == entries.end() || std::any_of(entries.begin(), current, IsIdleStub)) return request;
  uint64_t remaining_bytes = kMaxPrefetchBytes;
  if (config.fast_tier_capacity != 0) {
    remaining_bytes = std::min(remaining_bytes, config.fast_tier_capacity / kCapacityPerPrefetchByte);
  }
  const auto end = current + std::min<ptrdiff_t>(entries.end() - current, 1 + config.prefetch_file_count);
  for (auto entry = current + 1; entry != end && entry->attributes.size() <= remaining_bytes; ++entry) {
    remaining_bytes -= entry->attributes.size();
    if (!IsIdleStub(*entry) || entry->attributes.archive_volume() != current->attributes.archive_volume()) continue;
    pb::HsmFile& next = *request.add_files();
    next.set_fid(entry->fid);
    next.set_parent(file.parent());
    next.set_name(entry->name);
  }
  return request;
}

}  // namespace

void RestorePrefetcher::HandleMiss(const pb::HsmFile& file, const pb::Credentials& reader) {
  if (file.parent() == 0 || context_.config.prefetch_file_count == 0) return;
  if (last_names_.size() == kMaxDirectoryCount && !last_names_.contains(file.parent())) {
    last_names_.erase(std::next(last_names_.begin(), static_cast<ptrdiff_t>(GetRandom() % kMaxDirectoryCount)));
  }
  std::string previous_name = std::exchange(last_names_[file.parent()], file.name());
  if (previous_name.empty() || previous_name >= file.name()) return;
  if (tasks_.GetTaskCount() < kMaxConcurrentPrefetches) tasks_.Spawn(Prefetch(file, std::move(previous_name), reader));
}

// Runs with the reader's permissions. After any error, the next read restores its own file.
Task<> RestorePrefetcher::Prefetch(pb::HsmFile file, std::string previous_name, pb::Credentials reader) {
  const Caller caller(std::move(reader));
  const TimePoint deadline = GetNow() + kRequestTimeout;
  const uint32_t limit = 2 * (context_.config.prefetch_file_count + 1);
  const Result<DirectoryPage> page = co_await context_.partitions.ReadDirectory(
      caller, file.parent(), previous_name, Client::Listing::kAttributes, limit, deadline);
  if (!page.ok()) co_return;
  const pb::Hsm request = SelectFiles(context_.config, file, page->entries);
  // A file that was moved here may be on another shard.
  std::map<ShardId, pb::Mutation> mutations;
  for (const pb::HsmFile& next : request.files()) {
    pb::Hsm& shard_request = *mutations[GetShard(next.fid())].mutable_hsm();
    shard_request.set_verb(request.verb());
    *shard_request.add_files() = next;
  }
  std::vector<Task<Result<pb::MutateResponse>>> calls;
  calls.reserve(mutations.size());
  for (auto& [shard, mutation] : mutations)
    calls.push_back(context_.sessions.Mutate(caller, std::move(mutation), deadline));
  co_await WhenAll(std::move(calls));
}

}  // namespace firn
