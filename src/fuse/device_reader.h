#pragma once

#include <atomic>
#include <condition_variable>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "fuse/kernel/fuse_api.h"
#include "fuse/kernel/reply_cache.h"
#include "fuse/request_counts.h"
#include "runtime/output_thread.h"
#include "runtime/spinning_mutex.h"
#include "runtime/system_loop.h"

namespace firn {

struct ReaderOptions {
  // The maximum. The default is a quarter of the cores and at most 2, or FIRN_READER_THREADS from the environment.
  size_t thread_count = GetDefaultThreadCount();
  // The threads start at this many cached replies a second to concurrent callers, and stop below half of it. The
  // default, or FIRN_READER_MIN_RATE from the environment, is the rate at which the loop is half busy.
  uint64_t min_reply_rate = GetDefaultMinReplyRate();

  static size_t GetDefaultThreadCount();
  static uint64_t GetDefaultMinReplyRate();
};

// Reads the requests from /dev/fuse, answers those that a ReplyCache covers, and passes the others to the current
// loop in the kernel's order. While the cached replies would keep the loop busy, other threads do this, and run the
// jobs of the loop's OutputThread. Otherwise the loop reads, which saves each request a wakeup. See
// journal/reader-threads.md.
class DeviceReader {
 public:
  // The descriptor of `session` is non-blocking. Both callbacks run on the loop.
  DeviceReader(fuse_session* session, ReplyCache& cache, Function<void(const fuse_buf&)> serve_request,
               Function<void()> on_disconnection, ReaderOptions options = {});
  DeviceReader(const DeviceReader&) = delete;
  ~DeviceReader() { JoinThreads(); }

  // After `false` only the loop reads, each request that has been read is answered or has been passed to
  // `serve_request`, and all further ones are passed to it. Not for use inside that callback.
  void SetCacheEnabled(bool is_enabled);

 private:
  enum class ReadResult { kRequest, kEmpty, kDisconnected };

  // ---- For any thread.
  ReadResult ReadRequest(fuse_in_header& buffer);
  void RecordCaller(const fuse_in_header& request);
  bool ReplyFromCache(const fuse_in_header& request, RequestServer server);

  // ---- For the loop.
  void WatchDevice();
  void ReadOnLoop();
  void ServeRequest(const fuse_in_header& request);
  void ServeQueuedRequests(size_t max_count);
  void ServeAllQueuedRequests();
  // Of the cached replies to concurrent callers since the previous call.
  uint64_t TakeReplyRate();
  bool CreateThreadEvents();
  Task<> DelegateToThreads(uint64_t reply_rate);
  void SetReadingThreadCount(size_t count);
  void JoinThreads();

  // ---- For the threads.
  void RunThread(size_t index);
  void RunOutputJobs();
  void WaitForEvent(AdaptivePoller& poller);
  ReadResult ReadOnThread(fuse_in_header& buffer, std::unique_lock<SpinningMutex> lock);
  // Returns whether the queue was empty.
  bool QueueRequest(const fuse_in_header& request);

  fuse_session* const session_;
  ReplyCache& cache_;
  OutputThread& output_ = *OutputThread::GetCurrent();
  Function<void(const fuse_buf&)> serve_request_;
  Function<void()> on_disconnection_;
  const ReaderOptions options_;

  const std::unique_ptr<fuse_in_header[]> loop_buffer_;
  std::optional<DescriptorWatch> device_watch_;
  bool is_cache_enabled_ = true;
  TimePoint period_start_ = GetNow();
  std::string batch_;  // Taken from `queue_`.
  size_t batch_offset_ = 0;

  // These exist once the threads have started.
  std::vector<std::thread> threads_;
  UniqueDescriptor thread_epoll_{-1};  // Each request wakes at most one of its waiters.
  UniqueDescriptor stop_event_{-1};
  UniqueDescriptor rescan_event_{-1};
  UniqueDescriptor queue_event_{-1};
  std::optional<DescriptorWatch> queue_watch_;

  alignas(64) std::atomic<uint64_t> reply_count_ = 0;
  std::atomic<uint64_t> caller_change_count_ = 0;
  uint32_t last_caller_ = 0;  // Belongs to the thread that may read.
  // Held from the read of a request until it is queued, and to change the next two members.
  SpinningMutex read_mutex_;
  size_t reading_thread_count_ = 0;
  bool is_stopping_ = false;
  std::condition_variable_any state_changed_;
  alignas(64) SpinningMutex queue_mutex_;
  std::string queue_;  // Each request is padded to a multiple of its header's alignment.
  std::atomic<size_t> queue_size_ = 0;
  std::atomic<bool> is_disconnected_ = false;

  TaskScope delegation_;
};

}  // namespace firn
