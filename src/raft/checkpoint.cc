#include "raft/checkpoint.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "common/retry_delays.h"
#include "raft/applied_state.h"
#include "raft/checkpoint_pacer.h"
#include "raft/methods.h"

namespace firn::raft {
namespace {

constexpr Duration kPageTimeout = 1s;
constexpr Duration kMaxPageDuration = 30s;  // Other traffic on the connection also counts as progress.
constexpr Duration kPageRetryInterval = 20ms;
// The follower's reactor serves nothing while it writes a page.
constexpr uint64_t kMaxPageSize = kMiB;
constexpr uint64_t kUrgentPageFactor = 16;

using SharedPage = std::shared_ptr<pb::CheckpointPage>;

// Fills `page` from the key `begin` on. The scan would otherwise hold up the reactor's requests for milliseconds.
Task<> ReadPage(const KeyValueReader& snapshot, std::string begin, uint64_t page_size, SharedPage page,
                std::shared_ptr<CheckpointVerifier> verifier) {
  page_size = std::min(page_size, kMaxPageSize);
  return snapshot.ScanInBackground(std::move(begin), [page, verifier, page_size, byte_count = uint64_t{0}](
                                                         std::string_view key, std::string_view value) mutable {
    verifier->AddRecord(key, value);
    pb::CheckpointPage::Pair& pair = *page->add_pairs();
    pair.set_key(key.data(), key.size());
    pair.set_value(value.data(), value.size());
    byte_count += key.size() + value.size();
    return byte_count < page_size;
  });
}

// Repeats `page` until the follower has it. Returns false if the transfer has ended.
Task<bool> DeliverPage(Network& network, Destination destination, const Core& core, const pb::CheckpointPage& page) {
  while (core.IsCheckpointActive(destination.node, page.header(), GetNow())) {
    const Result<pb::CheckpointPageResponse> response =
        co_await CallNode(network, destination, methods::kInstallCheckpointPage, page, kPageTimeout, kMaxPageDuration);
    if (response.ok() && response->is_finished()) break;
    if (response.ok() && !page.pairs().empty()) co_return true;
    co_await Sleep(kPageRetryInterval);
  }
  co_return false;
}

}  // namespace

Task<Status> SendCheckpoint(Network& network, Destination destination, const Core& core,
                            const pb::CheckpointHeader& header, const KeyValueReader& snapshot,
                            std::shared_ptr<CheckpointVerifier> verifier, Verification& verification,
                            Task<bool> confirm_state, uint64_t page_size) {
  auto page = std::make_shared<pb::CheckpointPage>();
  co_await ReadPage(snapshot, std::string(kFirstStateMachineKey), page_size, page, verifier);
  CheckpointPacer pacer;
  for (uint64_t page_number = 0;; ++page_number) {
    page->set_group(destination.reactor_key);
    *page->mutable_header() = header;
    page->set_page_number(page_number);
    auto next_page = std::make_shared<pb::CheckpointPage>();
    const bool is_urgent = core.IsCheckpointUrgent(header);
    TaskScope read;
    if (page->pairs().empty()) {
      FIRN_CO_RETURN_IF_ERROR(verifier->Verify());
      verification.has_copy_ended = true;
      if (!co_await confirm_state) co_return Status();
    } else {
      verification.copied_bytes += page->ByteSizeLong();
      read.Spawn(ReadPage(snapshot, page->pairs().rbegin()->key() + '\0',
                          is_urgent ? kUrgentPageFactor * page_size : page_size, next_page, verifier));
    }
    const TimePoint send_time = GetNow();
    if (!co_await DeliverPage(network, destination, core, *page)) co_return Status();
    const Duration pause = pacer.ComputePause(GetNow() - send_time);
    if (pause > 0s && !is_urgent) co_await Sleep(pause);
    co_await read.WaitUntilAtMost(0);
    page = std::move(next_page);
  }
}

pb::CheckpointPageResponse CheckpointReceiver::ReceivePage(pb::CheckpointPage& page) {
  pb::CheckpointPageResponse response;
  const Core::CheckpointAction action = core_.ReceiveCheckpoint(page.header());
  if (action == Core::CheckpointAction::kBegin) {
    tasks_.CancelAll();
    ClearForCheckpoint(store_);
    next_page_number_ = 0;
  }
  response.set_is_finished(action == Core::CheckpointAction::kIgnore || page.page_number() > next_page_number_);
  if (response.is_finished() || page.page_number() < next_page_number_) return response;

  ++next_page_number_;
  WriteBatch batch;
  for (pb::CheckpointPage::Pair& pair : *page.mutable_pairs()) {
    batch.Put(std::move(*pair.mutable_key()), std::move(*pair.mutable_value()));
  }
  if (page.pairs().empty()) {
    PutMembership(batch, page.header().membership());
    PutAppliedPosition(batch, {page.header().last_term(), page.header().last_index()});
  }
  store_.Write(batch);
  if (page.pairs().empty()) tasks_.Spawn(CompleteInstallation(page.header()));
  return response;
}

Task<> CheckpointReceiver::CompleteInstallation(pb::CheckpointHeader header) {
  co_await SyncStore(store_);
  core_.CompleteInstallation(header);
  on_installed_();
}

Task<> SyncStore(KeyValueStore& store) {
  while (true) {
    const Status status = co_await store.Sync();
    if (status.ok()) co_return;
    if (status.code() != pb::NO_SPACE) AbortProcess(fmt::format("cannot sync a shard's store: {}", status.ToString()));
    co_await Sleep(kBackgroundRetryDelay);
  }
}

}  // namespace firn::raft
