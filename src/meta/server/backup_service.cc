#include "meta/server/backup_service.h"

#include <absl/container/flat_hash_set.h>

#include "meta/state/record_counts.h"
#include "meta/state/record_page.h"
#include "raft/applied_state.h"

namespace firn::meta {
namespace {

// A snapshot keeps RocksDB from dropping overwritten records, so that of a caller that has died must end.
constexpr Duration kIdleTimeout = 30s;
constexpr size_t kMaxBackupCount = 16;
constexpr uint64_t kScannedBytesPerRead = 2 * kMiB;
// Above all records. A caller that limits its rate reads after it, to keep the snapshot.
constexpr std::string_view kKeepaliveKey = "\xff";
// Bounds the wait of the last call.
constexpr uint64_t kMaxUnconfirmedBytes = 128 * kMiB;
constexpr Duration kMaxVerificationWait = ShardRouter::kDefaultAttemptTimeout / 2;
constexpr Duration kVerificationPollInterval = 5ms;

// Turns a scan into pages.
class PageCollector {
 public:
  explicit PageCollector(const pb::ReadSnapshotRequest& request)
      : known_hashes_(request.known_hashes().begin(), request.known_hashes().end()) {}

  // Returns false once the response is full.
  bool AddRecord(std::string_view key, std::string_view value) {
    if (!page_.empty() && key.front() != last_key_.front()) EndPage();
    AppendPageRecord(page_, key, value);
    CountRecord(key, value, *response_.mutable_counts());
    last_key_ = key;
    ++record_count_;
    if (!IsPageEnd(key, page_.size())) return true;
    EndPage();
    return response_.scanned_bytes() < kScannedBytesPerRead;
  }

  pb::ReadSnapshotResponse TakeResponse() {
    if (!page_.empty()) EndPage();
    return std::move(response_);
  }

 private:
  void EndPage() {
    pb::BackupPage& page = *response_.add_pages();
    page.set_hash(HashPage(page_));
    page.set_last_key(last_key_);
    page.set_record_count(std::exchange(record_count_, 0));
    if (!known_hashes_.contains(page.hash())) page.set_content(CompressPage(page_));
    response_.set_scanned_bytes(response_.scanned_bytes() + page_.size());
    page_.clear();
  }

  const absl::flat_hash_set<std::string> known_hashes_;
  std::string page_;
  std::string last_key_;
  uint32_t record_count_ = 0;
  pb::ReadSnapshotResponse response_;
};

}  // namespace

Task<Result<pb::Empty>> BackupService::PrepareSnapshot(const CallContext& /*context*/,
                                                       const pb::SnapshotRequest& request) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  // A restore aborts staged intents, so those that may have been acknowledged by now must get their decisions first.
  std::vector<uint64_t> staged_indexes;
  for (const auto& [index, intent] : core_.GetIntents().GetIntents()) {
    if (intent.has_staging()) staged_indexes.push_back(index);
  }
  const TimePoint deadline = GetNow() + kLongPollDuration;
  for (const uint64_t index : staged_indexes) {
    FIRN_CO_RETURN_IF_ERROR(co_await core_.WaitForIntent(index, deadline, /*has_waited=*/false));
  }
  if (backups_.size() >= kMaxBackupCount) {
    co_return Status(pb::BUSY, fmt::format("shard {} already serves {} backups", core_.GetShardId(), kMaxBackupCount));
  }
  backups_[request.backup_id()].last_use_time = GetNow();
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(DropIdleBackups());
  co_return pb::Empty();
}

Task<Result<pb::TakeSnapshotResponse>> BackupService::TakeSnapshot(const CallContext& /*context*/,
                                                                   const pb::SnapshotRequest& request) {
  core_.GetSnapshots().TakeSnapshot(request.backup_id());
  const Result<std::shared_ptr<KeyValueReader>> snapshot = co_await UseSnapshot(request.backup_id());
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  std::shared_ptr<raft::Verification>& verification = backups_.at(request.backup_id()).verification;
  if (!verification) verification = core_.StartVerification();
  pb::TakeSnapshotResponse response;
  response.set_header((*snapshot)->Get(MakeKey(Table::kHeader)).value_or(""));
  const std::string prefix = MakeKey(Table::kDecision);
  (*snapshot)->Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view /*key*/, std::string_view value) {
    const auto decision = ParseStored<pb::Decision>(value);
    for (const pb::IntentId& id : decision.intents()) {
      pb::TakeSnapshotResponse::Intent& intent = *response.add_committed_intents();
      intent.set_shard(id.shard());
      intent.set_index(id.index());
    }
    return true;
  });
  co_return response;
}

Task<Result<pb::ReadSnapshotResponse>> BackupService::ReadSnapshot(const CallContext& /*context*/,
                                                                   const pb::ReadSnapshotRequest& request) {
  const Result<std::shared_ptr<KeyValueReader>> snapshot = co_await UseSnapshot(request.backup_id());
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  const std::shared_ptr<raft::Verification> verification = backups_.at(request.backup_id()).verification;
  if (!verification)
    co_return Status(pb::STALE, fmt::format("shard {} has not taken its snapshot", core_.GetShardId()));
  if (request.after_key() == kKeepaliveKey) co_return pb::ReadSnapshotResponse();
  FIRN_CO_RETURN_IF_ERROR(co_await WaitForMajority(*verification));
  const auto collector = std::make_shared<PageCollector>(request);
  co_await (*snapshot)->ScanInBackground(
      std::max(request.after_key() + '\0', std::string(raft::kFirstStateMachineKey)),
      [collector](std::string_view key, std::string_view value) { return collector->AddRecord(key, value); });
  pb::ReadSnapshotResponse response = collector->TakeResponse();
  verification->copied_bytes += response.scanned_bytes();
  verification->has_copy_ended |= response.pages().empty();
  if (response.pages().empty()) FIRN_CO_RETURN_IF_ERROR(co_await WaitForMajority(*verification));
  co_return response;
}

// The checks follow the snapshot. An entry in between that has depended on a damaged record has ended this term.
Task<Status> BackupService::WaitForMajority(const raft::Verification& verification) {
  for (const TimePoint deadline = GetNow() + kMaxVerificationWait;; co_await Sleep(kVerificationPollInterval)) {
    if (core_.IsDisputed()) {
      co_return Status(pb::CORRUPTED,
                       fmt::format("the replicas of shard {} differ, and no majority decides", core_.GetShardId()));
    }
    const bool may_copy = !verification.has_copy_ended &&
                          verification.copied_bytes <= verification.confirmed_bytes + kMaxUnconfirmedBytes;
    if (verification.is_complete || may_copy) co_return Status();
    if (GetNow() >= deadline) {
      co_return Status(pb::UNAVAILABLE,
                       fmt::format("shard {} waits for a majority to confirm its snapshot", core_.GetShardId()));
    }
  }
}

Task<Result<pb::Empty>> BackupService::DropSnapshot(const CallContext& /*context*/,
                                                    const pb::SnapshotRequest& request) {
  backups_.erase(request.backup_id());
  co_return pb::Empty();
}

// The read lease shows that no other leader, which would not mark its messages, has served since the snapshot.
Task<Result<std::shared_ptr<KeyValueReader>>> BackupService::UseSnapshot(uint64_t backup_id) {
  FIRN_CO_RETURN_IF_ERROR(co_await core_.ConfirmLeadership());
  const auto backup = backups_.find(backup_id);
  if (backup == backups_.end() || !backup->second.snapshot) {
    co_return Status(pb::STALE, fmt::format("shard {} has lost its snapshot", core_.GetShardId()));
  }
  backup->second.last_use_time = GetNow();
  co_return backup->second.snapshot;
}

Task<> BackupService::DropIdleBackups() {
  while (!backups_.empty()) {
    co_await Sleep(1s);
    std::erase_if(backups_, [](const auto& backup) { return GetNow() - backup.second.last_use_time > kIdleTimeout; });
  }
}

}  // namespace firn::meta
