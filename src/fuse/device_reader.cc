#include "fuse/device_reader.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <cstdlib>

#include <spdlog/spdlog.h>

#include "common/limits.h"
#include "fuse/kernel/raw_replies.h"
#include "runtime/loop_thread.h"
#include "runtime/machine_load.h"

namespace firn {
namespace {

// Bounds how long responses from the network wait behind requests from the kernel.
constexpr size_t kMaxRequestsPerEvent = 16;
constexpr size_t kBufferSize = kMaxFuseWriteSize + FUSE_MIN_READ_BUFFER;
// Further requests stay in the kernel.
constexpr size_t kMaxQueueSize = 4 * kMiB;
// A request can be read a few microseconds before its thread sleeps.
constexpr int kMaxInspectionCount = 8;

constexpr size_t kMaxDefaultThreadCount = 2;
constexpr uint64_t kDefaultMinReplyRate = 5000;
// A thread serves this many times the replies that make the loop half busy.
constexpr uint64_t kThreadRateFactor = 2;
constexpr uint64_t kMaxRepliesPerCallerChange = 8;
constexpr Duration kMinStartPeriod = 20ms;
constexpr Duration kAdjustmentPeriod = 100ms;

uint64_t ReadEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::strtoull(text, nullptr, 10);
}

std::unique_ptr<fuse_in_header[]> AllocateBuffer() {
  return std::make_unique_for_overwrite<fuse_in_header[]>(kBufferSize / sizeof(fuse_in_header) + 1);
}

bool AddToEpoll(const UniqueDescriptor& epoll, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {}};
  return epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

size_t ReaderOptions::GetDefaultThreadCount() {
  cpu_set_t cores;
  const size_t core_count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return ReadEnvironmentNumber("FIRN_READER_THREADS", std::min(core_count / 4, kMaxDefaultThreadCount));
}

uint64_t ReaderOptions::GetDefaultMinReplyRate() {
  return ReadEnvironmentNumber("FIRN_READER_MIN_RATE", kDefaultMinReplyRate);
}

DeviceReader::DeviceReader(fuse_session* session, ReplyCache& cache, Function<void(const fuse_buf&)> serve_request,
                           Function<void()> on_disconnection, ReaderOptions options)
    : session_(session),
      cache_(cache),
      serve_request_(std::move(serve_request)),
      on_disconnection_(std::move(on_disconnection)),
      options_(options),
      loop_buffer_(AllocateBuffer()) {
  WatchDevice();
}

void DeviceReader::SetCacheEnabled(bool is_enabled) {
  is_cache_enabled_ = is_enabled;
  if (is_enabled) return;
  if (reading_thread_count_ > 0) WatchDevice();
  JoinThreads();
}

void DeviceReader::JoinThreads() {
  delegation_.CancelAll();
  output_.SetHasHelpers(false);
  {
    const std::lock_guard lock(read_mutex_);
    reading_thread_count_ = 0;
    is_stopping_ = true;
  }
  state_changed_.notify_all();
  if (stop_event_.IsOpen()) eventfd_write(stop_event_.Get(), 1);
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  ServeAllQueuedRequests();
  queue_watch_.reset();
  is_stopping_ = false;
}

DeviceReader::ReadResult DeviceReader::ReadRequest(fuse_in_header& buffer) {
  while (true) {
    if (read(fuse_session_fd(session_), &buffer, kBufferSize) > 0) return ReadResult::kRequest;
    if (errno == EAGAIN) return ReadResult::kEmpty;
    if (errno == ENOENT || errno == EINTR) continue;  // ENOENT: the request was interrupted.
    if (errno != ENODEV) spdlog::error("{}", MakeErrnoStatus(errno, "reading /dev/fuse").message());
    return ReadResult::kDisconnected;
  }
}

void DeviceReader::RecordCaller(const fuse_in_header& request) {
  if (request.pid != 0 && std::exchange(last_caller_, request.pid) != request.pid)
    caller_change_count_.fetch_add(1, std::memory_order_relaxed);
}

bool DeviceReader::ReplyFromCache(const fuse_in_header& request, RequestServer server) {
  if (!ReplyCache::IsCacheable(request)) return false;
  const int max_inspection_count = server == RequestServer::kCacheOnReader ? kMaxInspectionCount : 1;
  const std::optional<ReplyCache::Reply> reply = cache_.FindReply(request, ReadMonotonicClock(), max_inspection_count);
  if (!reply) return false;
  CountFuseRequest(request.opcode, server);
  reply_count_.fetch_add(1, std::memory_order_relaxed);
  ReplyToRawRequest(session_, request, reply->error_number, reply->body);
  return true;
}

void DeviceReader::WatchDevice() {
  device_watch_.emplace(fuse_session_fd(session_), [this] { ReadOnLoop(); });
}

void DeviceReader::ReadOnLoop() {
  fuse_in_header& request = loop_buffer_[0];
  for (size_t count = 0; count < kMaxRequestsPerEvent && device_watch_; ++count) {
    const ReadResult result = ReadRequest(request);
    if (result == ReadResult::kEmpty) break;
    if (result == ReadResult::kDisconnected) {
      device_watch_.reset();
      return on_disconnection_();
    }
    RecordCaller(request);
    if (!is_cache_enabled_ || !ReplyFromCache(request, RequestServer::kCacheOnLoop)) ServeRequest(request);
  }
  if (options_.thread_count == 0 || !is_cache_enabled_ || !device_watch_ || GetNow() < period_start_ + kMinStartPeriod)
    return;
  if (const uint64_t rate = TakeReplyRate(); rate >= options_.min_reply_rate)
    delegation_.Spawn(DelegateToThreads(rate));
}

void DeviceReader::ServeRequest(const fuse_in_header& request) {
  serve_request_({.size = request.len, .mem = const_cast<fuse_in_header*>(&request)});
}

void DeviceReader::ServeQueuedRequests(size_t max_count) {
  if (batch_offset_ == batch_.size()) {
    eventfd_t event_count = 0;
    eventfd_read(queue_event_.Get(), &event_count);
    batch_.clear();
    batch_offset_ = 0;
    const std::lock_guard lock(queue_mutex_);
    batch_.swap(queue_);
    queue_size_ = 0;
  }
  for (size_t count = 0; count < max_count && batch_offset_ < batch_.size(); ++count) {
    const auto& request = *reinterpret_cast<const fuse_in_header*>(&batch_[batch_offset_]);
    batch_offset_ += FUSE_REC_ALIGN(request.len);
    ServeRequest(request);
  }
  if (batch_offset_ < batch_.size()) eventfd_write(queue_event_.Get(), 1);
}

void DeviceReader::ServeAllQueuedRequests() {
  while (batch_offset_ < batch_.size() || queue_size_ > 0) ServeQueuedRequests(SIZE_MAX);
}

uint64_t DeviceReader::TakeReplyRate() {
  const TimePoint now = GetNow();
  // A serial caller would only get slower with the threads.
  const uint64_t count =
      std::min(reply_count_.exchange(0), kMaxRepliesPerCallerChange * caller_change_count_.exchange(0));
  return count * Duration(1s) / std::max(now - std::exchange(period_start_, now), Duration(1));
}

bool DeviceReader::CreateThreadEvents() {
  thread_epoll_ = UniqueDescriptor(epoll_create1(EPOLL_CLOEXEC));
  for (UniqueDescriptor* event : {&stop_event_, &rescan_event_, &queue_event_})
    *event = UniqueDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!queue_event_.IsOpen() || !AddToEpoll(thread_epoll_, stop_event_.Get(), EPOLLIN) ||
      !AddToEpoll(thread_epoll_, rescan_event_.Get(), EPOLLIN | EPOLLET) ||
      !AddToEpoll(thread_epoll_, fuse_session_fd(session_), EPOLLIN | EPOLLET)) {
    return false;
  }
  queue_watch_.emplace(queue_event_.Get(), [this] { ServeQueuedRequests(kMaxRequestsPerEvent); });
  return true;
}

Task<> DeviceReader::DelegateToThreads(uint64_t reply_rate) {
  // Without descriptors the loop goes on reading.
  if (is_disconnected_ || (!queue_watch_ && !CreateThreadEvents())) co_return;
  device_watch_.reset();
  while (!is_disconnected_ && reply_rate >= options_.min_reply_rate / 2) {
    // A thread that sleeps costs each of its requests a wakeup, so few busy ones are better than many.
    const uint64_t rate_of_each = kThreadRateFactor * options_.min_reply_rate;
    SetReadingThreadCount(std::min(1 + reply_rate / std::max<uint64_t>(rate_of_each, 1), options_.thread_count));
    co_await Sleep(kAdjustmentPeriod);
    OutputThread::Drain();  // A thread may be blocked in /proc, on a caller that waits for one of these replies.
    reply_rate = TakeReplyRate();
  }
  SetReadingThreadCount(0);
  WatchDevice();
  ServeAllQueuedRequests();
}

void DeviceReader::SetReadingThreadCount(size_t count) {
  if (count == reading_thread_count_) return;
  output_.SetHasHelpers(count > 0);
  while (threads_.size() < count)
    threads_.push_back(StartThread("firn-reader", [this, index = threads_.size()] { RunThread(index); }));
  const std::lock_guard lock(read_mutex_);
  reading_thread_count_ = count;
  state_changed_.notify_all();
}

void DeviceReader::RunThread(size_t index) {
  const std::unique_ptr<fuse_in_header[]> buffer = AllocateBuffer();
  RaisePollingLimit();
  AdaptivePoller poller(LoopOptions::GetDefaultPollDuration());
  const auto may_read = [&] { return index < reading_thread_count_ || is_stopping_; };
  output_.BeginHelping();
  while (true) {
    RunOutputJobs();
    std::unique_lock lock(read_mutex_);
    if (!may_read()) {
      lock.unlock();
      // This thread may have taken the event of a request from the threads that still read.
      eventfd_write(rescan_event_.Get(), 1);
      output_.EndHelping();
      lock.lock();
      poller.RunSleep([&] { state_changed_.wait(lock, may_read); });
      output_.BeginHelping();
    }
    if (is_stopping_) break;
    const ReadResult result = ReadOnThread(buffer[0], std::move(lock));
    if (result == ReadResult::kDisconnected) break;
    if (result == ReadResult::kEmpty) WaitForEvent(poller);
  }
  output_.EndHelping();
}

// The loop's output advances the calls that hold kernel locks, so it goes before new requests.
void DeviceReader::RunOutputJobs() {
  while (output_.RunNextJob()) {
  }
}

void DeviceReader::WaitForEvent(AdaptivePoller& poller) {
  bool has_event = false;
  const auto take_event = [&](int timeout_milliseconds) {
    epoll_event event = {};
    return has_event = epoll_wait(thread_epoll_.Get(), &event, 1, timeout_milliseconds) > 0;
  };
  const auto sleep = [&] {
    output_.EndHelping();
    take_event(-1);
    output_.BeginHelping();
  };
  while (!has_event) {
    RunOutputJobs();
    poller.Wait([&] { return take_event(0) || output_.HasReadyJob(); }, sleep);
  }
}

DeviceReader::ReadResult DeviceReader::ReadOnThread(fuse_in_header& buffer, std::unique_lock<SpinningMutex> lock) {
  if (queue_size_ > kMaxQueueSize) {
    state_changed_.wait_for(lock, 200us);
    return ReadResult::kRequest;
  }
  const ReadResult result = ReadRequest(buffer);
  if (result == ReadResult::kDisconnected) is_disconnected_ = true;  // The loop's next read reports it.
  if (result != ReadResult::kRequest) return result;
  RecordCaller(buffer);
  // The order of these requests means nothing, since each has a thread of its own that waits for it.
  if (ReplyCache::IsCacheable(buffer)) {
    lock.unlock();
    if (ReplyFromCache(buffer, RequestServer::kCacheOnReader)) return result;
  }
  const bool was_empty = QueueRequest(buffer);
  if (lock) lock.unlock();
  if (was_empty) eventfd_write(queue_event_.Get(), 1);
  return result;
}

bool DeviceReader::QueueRequest(const fuse_in_header& request) {
  const std::lock_guard lock(queue_mutex_);
  queue_.append(reinterpret_cast<const char*>(&request), FUSE_REC_ALIGN(request.len));
  return queue_size_.exchange(queue_.size()) == 0;
}

}  // namespace firn
