#include "archive/volume_watcher.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "archive/archive_methods.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr int kPauseFactor = 10;        // As a multiple of the last pass's duration.
constexpr size_t kVolumesPerPage = 32;  // Their sizes are read concurrently.
constexpr Duration kPagePause = 100us;
constexpr Duration kRequestLifetime = 1min;  // After its last poll.

}  // namespace

VolumeWatcher::VolumeWatcher(Network& network, VolumeStore& store, CopyRepairer& repairer, Duration min_pause)
    : store_(store), repairer_(repairer), min_pause_(min_pause), server_(network) {
  server_.Register(methods::kCheckVolumes, [this](const CallContext&, auto& request) { return WaitForPass(request); });
  tasks_.Spawn(RunPasses());
}

Task<Result<pb::Empty>> VolumeWatcher::WaitForPass(const pb::CheckVolumesRequest& request) {
  std::erase_if(requests_, [](const auto& item) { return GetNow() > item.second.last_poll_time + kRequestLifetime; });
  Request& state = requests_.try_emplace(request.request_id(), Request{.pass = started_pass_ + 1}).first->second;
  state.last_poll_time = GetNow();
  const uint64_t pass = state.pass;
  RequestPass(pass);
  const TimePoint deadline = GetNow() + kLongPollDuration;
  while (finished_pass_ < pass) {
    if (!co_await pass_finished_.Wait(deadline)) co_return Status(pb::BUSY, "the node is checking its volumes");
  }
  FIRN_CO_RETURN_IF_ERROR(last_result_);
  co_return pb::Empty();
}

Task<Status> VolumeWatcher::CheckVolumes() {
  const uint64_t pass = started_pass_ + 1;
  RequestPass(pass);
  while (finished_pass_ < pass) co_await pass_finished_.Wait();
  co_return last_result_;
}

void VolumeWatcher::RequestPass(uint64_t pass) {
  requested_pass_ = std::max(requested_pass_, pass);
  pass_requested_.NotifyAll();
}

Task<> VolumeWatcher::RunPasses() {
  for (Duration pause = min_pause_;;) {
    const TimePoint deadline = GetNow() + pause;
    while (requested_pass_ <= started_pass_ && co_await pass_requested_.Wait(deadline)) {
    }
    const TimePoint start = GetNow();
    ++started_pass_;
    Status status = co_await CheckAllVolumes();
    if (last_result_.ok() && !status.ok()) spdlog::error("cannot check the volumes: {}", status.message());
    if (!last_result_.ok() && status.ok()) spdlog::info("the volumes can be checked again");
    pause = status.ok() ? std::max(min_pause_, kPauseFactor * (GetNow() - start)) : min_pause_;
    last_result_ = std::move(status);
    finished_pass_ = started_pass_;
    pass_finished_.NotifyAll();
  }
}

Task<Status> VolumeWatcher::CheckAllVolumes() {
  // The error may concern one volume, and must not hide the loss of another.
  const Status refresh_error = co_await store_.GetDevice().RefreshSizes();
  for (VolumeId cursor = 0;;) {
    std::vector<Task<Status>> checks;
    for (VolumeEntry& volume : store_.GetCatalog().ListVolumes(cursor, kVolumesPerPage)) {
      if (IsSyntheticVolume(volume.id) || IsSiteVolume(volume.id)) break;  // These have the highest ids.
      cursor = volume.id;
      checks.push_back(CheckVolume(std::move(volume)));
    }
    if (checks.empty()) co_return refresh_error.ok() ? store_.GetRecovery().GetListingError() : refresh_error;
    for (const Status& status : co_await WhenAll(std::move(checks))) FIRN_CO_RETURN_IF_ERROR(status);
    co_await Sleep(kPagePause);
  }
}

// Looks at the copies only if the volume is short, or if some are bad and the volume may have returned.
Task<Status> VolumeWatcher::CheckVolume(VolumeEntry volume) {
  if (volume.record.copy_count() == 0) co_return Status();
  const Result<uint64_t> size = co_await store_.GetDevice().GetSize(volume.id);
  if (size.code() == pb::UNAVAILABLE) co_return size.status();
  const bool is_complete = size.ok() && *size >= volume.record.size();
  if (volume.record.bad_copy_count() == (is_complete ? 0 : volume.record.copy_count())) co_return Status();
  for (std::optional<CatalogEntry> cursor;;) {
    std::vector<CatalogEntry> copies = store_.GetCatalog().ListVolumeCopies(volume.id, cursor, kMaxBatchSize);
    if (copies.empty()) co_return Status();
    cursor = copies.back();
    const uint64_t bad_copy_count = store_.GetBadCopyCount();
    const VolumeStore::VolumeErrors errors = co_await store_.CheckVolumeSizes(copies);
    if (!errors.empty()) co_return errors.begin()->second;
    if (store_.GetBadCopyCount() != bad_copy_count) co_await repairer_.WaitForCapacity();
  }
}

}  // namespace firn
