#include "fuse/takeover/handover.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "client/state_archive.h"
#include "runtime/output_thread.h"

namespace firn {
namespace {

constexpr Duration kHandoverTimeout = 20s;
constexpr Duration kGrantPollInterval = 50ms;
constexpr Duration kPausePollInterval = 1ms;
// The first covers the interval at which FaultSuspender polls its threads.
constexpr Duration kFirstPauseTimeout = 250ms;
constexpr Duration kMaxPauseTimeout = 600ms;
// A busy mount needs this to work off the calls that a failed pause has delayed.
constexpr Duration kMaxPauseInterval = 3s;

}  // namespace

Handover::Handover(Client& client, KernelNotifier& notifier, KernelCache& kernel_cache, PageCache& page_cache,
                   Dispatcher& dispatcher, Function<void(const fuse_buf&)> serve_request)
    : client_(client),
      notifier_(notifier),
      kernel_cache_(kernel_cache),
      page_cache_(page_cache),
      dispatcher_(dispatcher),
      gate_(std::move(serve_request), std::bind_front(&Handover::IsNeeded, this)) {}

// Whether running work may wait for the request, or for a lock of its caller. Any other such wait ends with the pause.
bool Handover::IsNeeded(const fuse_in_header& request) {
  switch (request.opcode) {
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_DESTROY:
      return true;
    default:
      break;
  }
  const auto thread = static_cast<pid_t>(request.pid);
  const RequestHandlers& handlers = *dispatcher_.handlers;
  if (LoopbackCall::IsThreadOfAnyCall(thread) || handlers.faults.IsTracing(thread)) return true;
  const Fid fid = ToNode(request.nodeid);
  const CachedFile* file = page_cache_.files.FindFile(fid);
  return file != nullptr && (file->IsUpdating() || notifier_.IsInvalidatingPages(fid) ||
                             page_cache_.resizer.IsResizing(fid) || handlers.write_calls.IsJoiningCall(fid));
}

// A probe of a lock's queue may stay in the kernel. Under heavy load there is always one, behind a held request.
bool Handover::MayWaitForKernelLock() const { return !notifier_.IsIdle() || LoopbackCall::IsAnyRunning(); }

std::optional<std::string_view> Handover::FindRunningWork() const {
  const RequestHandlers& handlers = *dispatcher_.handlers;
  if (handlers.tasks.GetTaskCount() > dispatcher_.replayable_requests.size() || handlers.reads.HasUnsentReplies())
    return "requests that wait for the cluster";
  if (!handlers.write_calls.IsIdle() || !handlers.appends.IsIdle()) return "a write call of several requests";
  if (!handlers.faults.IsIdle()) return "a stopped thread";
  if (MayWaitForKernelLock() || !page_cache_.updater.IsIdle() || !page_cache_.invalidator.IsIdle() ||
      !handlers.mapped_pages.IsIdle() || !handlers.contents.IsIdle() || !handlers.owners.IsIdle()) {
    return "an update of the kernel's caches";
  }
  if (!client_.IsSettled()) return "a commit or a change of a lock";
  return std::nullopt;
}

Task<std::optional<std::string_view>> Handover::Pause(Duration timeout) {
  gate_.Close();
  dispatcher_.handlers->faults.SetWaiting(false);
  TaskScope commits;
  commits.Spawn(client_.CommitContinuously());
  const TimePoint deadline = GetNow() + timeout;
  while (true) {
    const std::optional<std::string_view> work = FindRunningWork();
    if (!work) co_return work;
    if (GetNow() >= deadline) {
      EndPause();
      co_return work;
    }
    gate_.ServeNeededRequests();
    co_await Sleep(kPausePollInterval);
  }
}

void Handover::EndPause() {
  dispatcher_.handlers->faults.SetWaiting(true);
  gate_.Open([this](TimePoint close_time) {
    dispatcher_.calls.ExcludePause(close_time);
    dispatcher_.outages->ExcludePause(close_time);
    dispatcher_.handlers->reads.GetFailedFills().ExcludePause(close_time);
  });
}

Task<Status> Handover::RunWhilePaused(Function<Status()> hand_over) {
  kernel_cache_.SetGranting(false);
  client_.SetWriteBufferShrinking(true);
  absl::Cleanup go_on = [this] {
    kernel_cache_.SetGranting(true);
    client_.SetWriteBufferShrinking(false);
    EndPause();
  };

  const TimePoint deadline = GetNow() + kHandoverTimeout;
  std::optional<std::string_view> work = "a thread that has yet to process a reply";
  while (kernel_cache_.HasGrants() && GetNow() < deadline) co_await Sleep(kGrantPollInterval);
  Duration timeout = kFirstPauseTimeout;
  for (Duration interval = 2 * timeout; GetNow() < deadline; interval = std::min(2 * interval, kMaxPauseInterval)) {
    const TimePoint start_deadline = GetNow() + kMaxPauseTimeout;
    while (MayWaitForKernelLock() && GetNow() < start_deadline) co_await Sleep(kPausePollInterval);
    work = co_await Pause(timeout);
    if (!work) break;
    spdlog::info("the pause for a takeover has waited {} ms for {}, and will be repeated", ToMilliseconds(timeout),
                 *work);
    timeout = std::min(2 * timeout, kMaxPauseTimeout);
    co_await SleepUntil(std::min(GetNow() + interval, deadline));
  }
  if (work) {
    co_return Status(pb::UNAVAILABLE, fmt::format("the mount has waited {} s for {}; check `firn status` and try again",
                                                  kHandoverTimeout / 1s, *work));
  }
  OutputThread::Drain();
  FIRN_CO_RETURN_IF_ERROR(hand_over());
  std::move(go_on).Cancel();
  co_return Status();
}

void Handover::Transfer(StateArchive& archive) {
  RequestHandlers& handlers = *dispatcher_.handlers;
  archive(client_, handlers.nodes, kernel_cache_, page_cache_.files, page_cache_.replies, dispatcher_.calls);
  archive(handlers.refresher, handlers.collector, handlers.follower, handlers.guard, handlers.faults, handlers.replier,
          handlers.lookups, handlers.mapped_pages, handlers.write_calls, handlers.opens, handlers.directories);
  archive(*dispatcher_.lock_queues, *dispatcher_.inode_locks, handlers.reads.GetFailedFills());
  if (archive.GetVersion() >= 2) archive(*dispatcher_.outages);
  gate_.Transfer(archive, dispatcher_.replayable_requests);
}

void Handover::Resume() {
  DiscardClockReading();
  // Those of an open that is served again, and those that keep a file for the retry of a call.
  std::vector<FileHandle> handles = client_.ListHandles();
  std::erase_if(handles, [this](FileHandle handle) { return dispatcher_.handlers->files.contains(handle); });
  tasks_.Spawn(CloseHandlesLater(std::move(handles)));
  client_.ResumeSessions();
  EndPause();
}

Task<> Handover::CloseHandlesLater(std::vector<FileHandle> handles) {
  co_await Sleep(CallRecord::kInodeRetryDuration);
  for (const FileHandle handle : handles) std::ignore = co_await client_.Close(handle);
}

}  // namespace firn
