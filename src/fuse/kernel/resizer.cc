#include "fuse/kernel/resizer.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

// For the result of a ResizeCall: the file's shard was out of reach.
bool IsTransientError(int error_number) { return error_number == EAGAIN || error_number == ETIMEDOUT; }

Task<> StoreResult(Task<int> task, Future<int> result) { result.Set(co_await task); }

}  // namespace

Future<int> Resizer::StartResize(Fid fid) {
  const auto [position, is_new] = resizes_.try_emplace(fid);
  const Future<int> result = position->second.result;
  if (is_new) {
    position->second.call = std::make_shared<ResizeCall>(mount_point_, fid);
    tasks_.Spawn(RunResize(fid, position->second.call, result));
  }
  return result;
}

Task<> Resizer::WaitForResize(Fid fid, uint64_t size, TimePoint deadline) {
  const Future<int> result = StartResize(fid);
  for (const CachedFile* file = files_.FindFile(fid); file != nullptr && file->GetSizeBound() > size;
       file = files_.FindFile(fid)) {
    if (result.IsReady() || !co_await files_.GetNotifier().Wait(deadline)) break;
  }
}

Task<> Resizer::RaiseSizeUnderInodeLock(Fid fid, uint64_t size) {
  const TimePoint deadline = GetNow() + kLockedUpdateTimeout;
  // A call that is already running may have read an older size.
  for (int call_count = 0; call_count < 2 && files_.FindFile(fid) != nullptr && files_.FindFile(fid)->min_size < size;
       ++call_count) {
    const Future<int> result = StartResize(fid);
    while (!result.IsReady()) {
      if (!co_await files_.GetNotifier().Wait(deadline)) co_return;
    }
  }
}

void Resizer::RecordResizeReader(Fid fid, pid_t thread) {
  if (const auto resize = resizes_.find(fid); resize != resizes_.end()) resize->second.reading_thread = thread;
}

void Resizer::RecordResizingReply(Fid fid, CachedFile& file, pid_t thread) {
  file.resizing_thread = thread;
  const auto resize = resizes_.find(fid);
  if (resize != resizes_.end()) resize->second.call->PollSize(++resize->second.sequence);
}

std::optional<Fid> Resizer::FindCalledFile(pid_t thread) const {
  for (const auto& [fid, resize] : resizes_) {
    if (resize.call->IsCaller(thread)) return fid;
  }
  return std::nullopt;
}

Task<int> Resizer::PollResizeCall(Fid fid, ResizeCall& call, Task<int> run) {
  const Future<int> job;
  TaskScope scope;
  scope.Spawn(StoreResult(std::move(run), job));
  std::optional<int> error_number;
  while (!error_number) {
    error_number = co_await job.TakeUntil(GetNow() + ResizeCall::GetPollInterval());
    ConfirmSampledSize(fid, call);
  }
  co_return *error_number;
}

Task<> Resizer::RunResize(Fid fid, std::shared_ptr<ResizeCall> call, Future<int> result) {
  ConfirmSampledSize(fid, *call);
  int error_number = co_await PollResizeCall(fid, *call, call->Run());
  const bool needs_search = call->HasMissedMount(device_) && resizes_.at(fid).reading_thread;
  if (needs_search) {
    files_.DiscardSizes(fid);  // As the reply to the lookup of Run does.
    error_number =
        co_await PollResizeCall(fid, *call, call->RunOnOpenFile(device_, resizes_.at(fid).reading_thread.value_or(0)));
  }
  if (error_number != 0) {
    spdlog::warn("{}", MakeErrnoStatus(error_number, fmt::format("lowering the kernel's size of FID {:#x} through {}",
                                                                 fid, mount_point_.string()))
                           .message());
  }
  if (CachedFile* file = files_.FindFile(fid)) {
    file->has_failed_resize = error_number != 0 && !IsTransientError(error_number);
    file->has_skipped_search = call->HasMissedMount(device_) && !needs_search;
  }
  resizes_.erase(fid);
  result.Set(error_number);
  files_.GetNotifier().NotifyAll();
}

// The lookup of `call` has made the kernel discard all earlier conditional replies, and a later one cannot raise the
// size.
void Resizer::ConfirmSampledSize(Fid fid, ResizeCall& call) {
  CachedFile* file = files_.FindFile(fid);
  const std::optional<uint64_t> size = call.PollSize(resizes_.at(fid).sequence);
  if (file == nullptr || !size) return;
  if (*size <= file->max_size && std::exchange(file->unconfirmed_size, 0) > 0) files_.GetNotifier().NotifyAll();
  if (file->pending_size && *size <= *file->pending_size) {
    file->pending_size.reset();
    files_.GetNotifier().NotifyAll();
  }
}

}  // namespace firn
