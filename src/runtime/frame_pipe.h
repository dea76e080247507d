#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "rpc/frame.h"
#include "runtime/system_loop.h"

namespace firn {

// Carries the frames of many connections from one event loop to another, in order. The frames of one iteration of the
// sending loop travel as one batch, which costs one lock and at most one wakeup. Create it with std::make_shared.
// Either loop may end first.
class FramePipe : public std::enable_shared_from_this<FramePipe> {
 public:
  using ConnectionId = uint64_t;
  // `wait_time` is how long the frame's batch has waited for the receiving loop.
  using Consumer =
      Function<void(ConnectionId connection, const FrameHeader& header, std::string_view payload, Duration wait_time)>;

  explicit FramePipe(SystemLoop& receiving_loop) : inbox_(receiving_loop.GetInbox()) {}

  // Call on the receiving loop. Without a consumer, frames are dropped.
  void SetConsumer(Consumer consumer) { consumer_ = std::move(consumer); }

  // The remaining methods are for the sending loop.

  // See FrameSink::AppendFrame.
  char* AppendFrame(ConnectionId connection, const FrameHeader& header, size_t payload_size);

  // In bytes since the creation of the pipe, headers included.
  uint64_t GetConsumedSize() const { return consumed_size_.load(std::memory_order_relaxed); }
  uint64_t GetBacklogSize() const { return appended_size_ - GetConsumedSize(); }

 private:
  struct Entry {
    ConnectionId connection;
    FrameHeader header;
    size_t payload_size;
    std::unique_ptr<char[]> large_payload;  // Null if the payload is in Batch::small_payloads.
  };
  struct Batch {
    std::vector<Entry> entries;
    std::string small_payloads;
    TimePoint send_time;
  };

  void SendBatch();
  void ConsumeBatch(const Batch& batch);

  const std::shared_ptr<LoopInbox> inbox_;
  Batch open_batch_;
  uint64_t appended_size_ = 0;
  // The receiving loop's members have their own cache line.
  alignas(64) std::atomic<uint64_t> consumed_size_ = 0;
  Consumer consumer_;
};

// The two directions between an I/O thread and a reactor. In `requests`, a kError frame means that the connection has
// closed, and a kKeepalive frame only tests whether the reactor runs.
struct ReactorPipes {
  std::shared_ptr<FramePipe> requests;
  std::shared_ptr<FramePipe> responses;
};

}  // namespace firn
