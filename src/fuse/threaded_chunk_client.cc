#include "fuse/threaded_chunk_client.h"

#include <algorithm>
#include <deque>
#include <map>

#include <absl/cleanup/cleanup.h>

#include "cluster/map_client.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr uint64_t kMinThreadedTransferSize = 256 * kKiB;
// A thread transfers this much in about the time that another one needs for its first handshake.
constexpr uint64_t kMaxSharedByteCount = 2 * kMiB;
constexpr size_t kMaxThreadCount = 2 * kTransferReactorCount;

// A ChunkClient on a loop of its own. Only the loop that constructs it may call.
class TransferThread {
 public:
  TransferThread(const ClusterConfig& config, const ClientNetworkFactory& factory, uint32_t reactor_key) {
    thread_.RunFunction([&] {
      network_ = factory.CreateNetwork();
      chunks_ = ChunkClient::Create(*network_, config, reactor_key);
    });
  }

  ~TransferThread() {
    thread_.RunFunction([this] {
      transfers_.clear();
      chunks_.reset();
      network_.reset();
    });
  }

  // Of the running transfers.
  uint64_t GetByteCount() const { return byte_count_; }

  // Runs `transfer` on the thread, with a cluster map at least as new as `map`. Cancelling the task cancels it.
  template <typename T>
  Task<T> Run(SharedMap map, uint64_t size, Function<Task<T>(ChunkClient&)> transfer) {
    const uint64_t id = next_transfer_id_++;
    Future<T> result;
    thread_.GetLoop().Post([this, id, result, inbox = SystemLoop::GetCurrent().GetInbox(), map = std::move(map),
                            transfer = std::move(transfer)]() mutable {
      AdoptMap(*network_, std::move(map));
      transfers_[id].Spawn(DeliverResult(transfer(*chunks_), std::move(result), std::move(inbox)));
    });
    byte_count_ += size;
    const absl::Cleanup end_transfer = [this, id, size] {
      byte_count_ -= size;
      thread_.GetLoop().Post([this, id] { transfers_.erase(id); });
    };
    co_return co_await result.Take();
  }

 private:
  template <typename T>
  static Task<> DeliverResult(Task<T> task, Future<T> result, std::shared_ptr<LoopInbox> inbox) {
    T value = co_await task;
    inbox->Post([result = std::move(result), value = std::move(value)]() mutable { result.Set(std::move(value)); });
  }

  uint64_t byte_count_ = 0;
  uint64_t next_transfer_id_ = 0;

  // Only `thread_` uses these.
  std::unique_ptr<Network> network_;
  std::unique_ptr<ChunkClient> chunks_;
  std::map<uint64_t, TaskScope> transfers_;

  // It does not poll, because a wakeup is short compared with a transfer.
  LoopThread thread_{"firn-transfer", {.max_poll_duration = Duration::zero()}};
};

class ThreadedChunkClient final : public ChunkClient {
 public:
  ThreadedChunkClient(Network& network, const ClusterConfig& config, ClientNetworkFactory factory)
      : network_(network), config_(config), factory_(std::move(factory)), local_(Create(network, config)) {}

  Task<Status> WriteChunk(ChunkId id, std::string data, TimePoint deadline) override {
    const uint64_t size = data.size();
    return RunTransfer<Status>(size, [id, data = std::move(data), deadline](ChunkClient& chunks) mutable {
      return chunks.WriteChunk(id, std::move(data), deadline);
    });
  }

  Task<Status> WriteSharedChunk(ChunkId id, std::shared_ptr<const std::string> data, TimePoint deadline) override {
    return RunTransfer<Status>(data->size(),
                               [=](ChunkClient& chunks) { return chunks.WriteChunk(id, *data, deadline); });
  }

  Task<Result<std::string>> ReadChunk(ChunkId id, uint64_t offset, uint64_t length, TimePoint deadline) override {
    return RunTransfer<Result<std::string>>(
        length, [=](ChunkClient& chunks) { return chunks.ReadChunk(id, offset, length, deadline); });
  }

  Task<Result<std::string>> ReadExtents(std::vector<pb::Extent> extents, uint64_t offset, uint64_t length,
                                        TimePoint deadline) override {
    return RunTransfer<Result<std::string>>(
        length, [extents = std::move(extents), offset, length, deadline](ChunkClient& chunks) mutable {
          return chunks.ReadExtents(std::move(extents), offset, length, deadline);
        });
  }

  Task<Result<Capacity>> GetCapacity(TimePoint deadline) override { return local_->GetCapacity(deadline); }

 private:
  // The task that `transfer` returns must not refer to its captures.
  template <typename T>
  Task<T> RunTransfer(uint64_t size, Function<Task<T>(ChunkClient&)> transfer) {
    if (size < kMinThreadedTransferSize) return transfer(*local_);
    return ChooseThread(size).Run(network_.GetClusterMap(), size, std::move(transfer));
  }

  // Prefers the first threads, whose connections are most likely open, and starts one only when all others are busy.
  TransferThread& ChooseThread(uint64_t size) {
    for (TransferThread& thread : threads_) {
      if (thread.GetByteCount() == 0 || thread.GetByteCount() + size <= kMaxSharedByteCount) return thread;
    }
    if (threads_.size() == kMaxThreadCount)
      return *std::ranges::min_element(threads_, {}, &TransferThread::GetByteCount);
    return threads_.emplace_back(config_, factory_,
                                 1 + (first_reactor_index_ + threads_.size()) % kTransferReactorCount);
  }

  Network& network_;
  const ClusterConfig& config_;
  const ClientNetworkFactory factory_;
  const std::unique_ptr<ChunkClient> local_;
  const uint64_t first_reactor_index_ = GetRandom() % kTransferReactorCount;
  std::deque<TransferThread> threads_;
};

}  // namespace

std::unique_ptr<ChunkClient> CreateThreadedChunkClient(Network& network, const ClusterConfig& config,
                                                       ClientNetworkFactory factory) {
  return std::make_unique<ThreadedChunkClient>(network, config, std::move(factory));
}

}  // namespace firn
