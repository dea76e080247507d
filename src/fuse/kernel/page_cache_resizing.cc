// The part of PageCache that lowers the kernel's size, and holds back the page fills that must wait for that.
#include <spdlog/spdlog.h>

#include "fuse/kernel/page_cache.h"

namespace firn {
namespace {

// The thread of a truncation may process the reply, or begin another truncation, for this long after the reply.
constexpr Duration kTruncationWindow = 1s;
constexpr Duration kRunningTruncationTimeout = kRequestTimeout / 4;
// Until a thread without CPU time has processed its reply.
constexpr Duration kMaxReplyDelay = 10min;

// For the result of a ResizeCall: the file's shard was out of reach.
bool IsTransientError(int error_number) { return error_number == EAGAIN || error_number == ETIMEDOUT; }

Task<> StoreResult(Task<int> task, Future<int> result) { result.Set(co_await task); }

}  // namespace

void PageCache::RecordLookup(Fid fid, uint64_t size) {
  KernelInode& inode = kernel_inodes_[fid];
  ++inode.lookup_count;
  inode.max_size = std::max(inode.max_size, size);
}

void PageCache::RecordAttributes(Fid fid, uint64_t size) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode != kernel_inodes_.end()) inode->second.max_size = std::max(inode->second.max_size, size);
}

void PageCache::RecordAppliedSize(Fid fid, uint64_t size) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode == kernel_inodes_.end()) return;
  inode->second.reply_size = size;
  inode->second.reply_expiry = GetNow() + kMaxReplyDelay;
}

void PageCache::Forget(Fid fid, uint64_t lookup_count) {
  const auto inode = kernel_inodes_.find(fid);
  if (inode == kernel_inodes_.end()) return;
  inode->second.lookup_count -= std::min(lookup_count, inode->second.lookup_count);
  if (inode->second.lookup_count > 0) return;
  kernel_inodes_.erase(inode);
  // The kernel has dropped the pages.
  if (const File* file = closed_files_.Find(fid); file != nullptr && !file->is_updating) closed_files_.Erase(fid);
}

std::optional<Fid> PageCache::FindResizedFile(pid_t thread) const {
  if (const std::optional<Fid> fid = writeback_calls_.FindFile(thread)) return fid;
  for (const auto& [fid, resize] : resizes_) {
    if (resize.call->IsCaller(thread)) return fid;
  }
  return probes_.FindFile(thread);
}

// The kernel raises its size at the end of the call, unless an update does so earlier.
Task<bool> PageCache::IsNewWriteCall(Fid fid, uint64_t offset) {
  if (co_await probes_.SampleSize(fid) != offset) co_return false;
  const File& file = open_files_.at(fid);
  co_return std::max(file.min_size, file.update_size) < offset;
}

bool PageCache::IsSafeFill(const File& file, const Fill& fill, uint64_t end) {
  if (end < fill.offset + fill.length && end < file.GetSizeBound()) return false;
  const std::optional<uint64_t> size = file.pending_size;
  return !size || *size % GetPageSize() == 0 || *size < fill.offset || end <= *size;
}

Task<PageCache::FillAction> PageCache::PrepareFillReply(Fid fid, Fill fill, uint64_t end, pid_t thread,
                                                        uint64_t earlier_bound, TimePoint deadline) {
  File* file = &open_files_.at(fid);
  if (IsSafeFill(*file, fill, end)) co_return FillAction::kReply;
  // A thread does not wait for its read-ahead, which may therefore be older than the last reply to that thread.
  if (!fill.IsReadAhead()) ConfirmThread(*file, thread, fill.receive_time);
  if (IsSafeFill(*file, fill, end)) co_return FillAction::kReply;
  if (file->GetSizeBound() > earlier_bound) co_return FillAction::kReadAgain;

  if (end < fill.offset + fill.length && end < std::max(file->min_size, file->written_end)) RecordShrink(*file, end);
  const Future<int> result = StartResize(fid);
  RecordResizeReader(fid, thread);
  while (!result.IsReady() && co_await updated_.Wait(deadline)) {
    if (IsSafeFill(open_files_.at(fid), fill, end)) co_return FillAction::kReply;
  }
  if (result.IsReady()) {
    const int error_number = co_await result.Take();
    if (IsTransientError(error_number)) co_return FillAction::kTimeOut;
    co_return error_number == 0 ? FillAction::kReadAgain : FillAction::kFail;
  }
  // The file has changed again, and an update or the running call waits for this fill's pages.
  file = &open_files_.at(fid);
  const bool is_blocking = file->GetSizeBound() <= earlier_bound &&
                           (file->is_notifying || (HasResizeReply(fid) && file->unconfirmed_size == 0));
  co_return is_blocking ? FillAction::kUnlockPages : FillAction::kReadAgain;
}

Future<int> PageCache::StartResize(Fid fid) {
  const auto [position, is_new] = resizes_.try_emplace(fid);
  const Future<int> result = position->second.result;
  if (is_new) {
    position->second.call = std::make_shared<ResizeCall>(mount_point_, fid);
    updates_.Spawn(RunResize(fid, position->second.call, result));
  }
  return result;
}

void PageCache::RecordResizeReader(Fid fid, pid_t thread) {
  if (const auto resize = resizes_.find(fid); resize != resizes_.end()) resize->second.reading_thread = thread;
}

Task<int> PageCache::PollResizeCall(Fid fid, ResizeCall& call, Task<int> run) {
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

Task<> PageCache::RunResize(Fid fid, std::shared_ptr<ResizeCall> call, Future<int> result) {
  ConfirmSampledSize(fid, *call);
  int error_number = co_await PollResizeCall(fid, *call, call->Run());
  const bool needs_search = call->HasMissedMount(device_) && resizes_.at(fid).reading_thread;
  if (needs_search) {
    DiscardSizes(fid);  // As the reply to the lookup of Run does.
    error_number =
        co_await PollResizeCall(fid, *call, call->RunOnOpenFile(device_, resizes_.at(fid).reading_thread.value_or(0)));
  }
  if (error_number != 0) {
    spdlog::warn("{}", MakeErrnoStatus(error_number, fmt::format("lowering the kernel's size of FID {:#x} through {}",
                                                                 fid, mount_point_.string()))
                           .message());
  }
  if (File* file = FindFile(fid)) {
    file->has_failed_resize = error_number != 0 && !IsTransientError(error_number);
    file->has_skipped_search = call->HasMissedMount(device_) && !needs_search;
  }
  resizes_.erase(fid);
  result.Set(error_number);
  updated_.NotifyAll();
}

// The lookup of `call` has made the kernel discard all earlier conditional replies, and a later one cannot raise the
// size.
void PageCache::ConfirmSampledSize(Fid fid, ResizeCall& call) {
  File* file = FindFile(fid);
  const std::optional<uint64_t> size = call.PollSize(resizes_.at(fid).sequence);
  if (file == nullptr || !size) return;
  if (*size <= file->max_size && std::exchange(file->unconfirmed_size, 0) > 0) updated_.NotifyAll();
  if (file->pending_size && *size <= *file->pending_size) {
    file->pending_size.reset();
    updated_.NotifyAll();
  }
}

void PageCache::RecordResizingReply(Fid fid, File& file, pid_t thread) {
  file.resizing_thread = thread;
  const auto resize = resizes_.find(fid);
  if (resize != resizes_.end()) resize->second.call->PollSize(++resize->second.sequence);
}

Task<> PageCache::WaitForResize(Fid fid, uint64_t size, TimePoint deadline) {
  const Future<int> result = StartResize(fid);
  for (const File* file = FindFile(fid); file != nullptr && file->GetSizeBound() > size; file = FindFile(fid)) {
    if (result.IsReady() || !co_await updated_.Wait(deadline)) break;
  }
}

void PageCache::BeginTruncation(Fid fid, pid_t thread) {
  Truncation& truncation = truncations_.Update(fid);
  truncation.thread = thread;
  truncation.end_time = kNoDeadline;
}

// The size of an open file is followed in any case, but a running truncation delays the ResizeCall that lowers it.
bool PageCache::MayReplaceSize(const pb::Attributes& attributes, pid_t thread) {
  const Truncation* truncation = truncations_.Find(attributes.fid());
  if (truncation == nullptr || truncation->resized_version == attributes.data_version()) return false;
  if (IsOpen(attributes.fid()))
    return truncation->end_time == kNoDeadline && attributes.size() < GetSizeBound(attributes.fid());
  return truncation->end_time > GetNow() - kTruncationWindow && thread != truncation->thread;
}

// Unless a truncation holds the inode's lock, the request may be the permission check of that lock's holder.
Task<> PageCache::ResizeBesideTruncation(Fid fid, uint64_t data_version) {
  const TimePoint start_time = GetNow();
  // A call that is already running may have read an older size.
  for (int call_count = resizes_.contains(fid) ? 2 : 1; call_count > 0; --call_count) {
    const Future<int> result = StartResize(fid);
    while (!result.IsReady()) {
      const Truncation* truncation = truncations_.Find(fid);
      if (truncation == nullptr) co_return;
      const TimePoint deadline =
          std::clamp(truncation->end_time, start_time, start_time + kRunningTruncationTimeout) + kOptionalResizeTimeout;
      if (GetNow() >= deadline) co_return;
      co_await updated_.Wait(std::min(deadline, GetNow() + kOptionalResizeTimeout));
    }
  }
  if (Truncation* truncation = truncations_.Find(fid)) truncation->resized_version = data_version;
}

// A page that is being filled is not valid, so no reader has it, and IsSafeFill holds back its data.
Task<> PageCache::DropPageUnlessFilling(Fid fid, uint64_t offset, TimePoint deadline) {
  const auto is_filling = [&] {
    const File* file = FindFile(fid);
    return file == nullptr || std::ranges::any_of(file->running_fills, [&](const Fill& fill) {
             return fill.offset <= offset && offset < fill.offset + fill.length;
           });
  };
  if (is_filling()) co_return;
  const Future<int> result = notifier_.StartPageInvalidation(fid, offset, 1);
  while (!co_await result.TakeUntil(GetNow() + ResizeCall::kPollInterval)) {
    if (is_filling() || GetNow() >= deadline) break;
  }
}

}  // namespace firn
