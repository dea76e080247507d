#include "runtime/frame_pipe.h"

#include <utility>

namespace firn {
namespace {

// A larger payload has its own buffer, which is neither zeroed nor copied when the batch grows.
constexpr size_t kMaxSmallPayloadSize = 16 * kKiB;

}  // namespace

char* FramePipe::AppendFrame(ConnectionId connection, const FrameHeader& header, size_t payload_size) {
  if (open_batch_.entries.empty()) {
    EventLoop::GetCurrent().PostWhenIdle([self = shared_from_this()] { self->SendBatch(); });
  }
  Entry& entry = open_batch_.entries.emplace_back(Entry{connection, header, payload_size});
  appended_size_ += sizeof(Entry) + payload_size;
  if (payload_size > kMaxSmallPayloadSize) {
    entry.large_payload = std::make_unique_for_overwrite<char[]>(payload_size);
    return entry.large_payload.get();
  }
  const size_t offset = open_batch_.small_payloads.size();
  open_batch_.small_payloads.resize(offset + payload_size);
  return open_batch_.small_payloads.data() + offset;
}

void FramePipe::SendBatch() {
  // Read after the last frame was appended, because a lease counts from the arrival of its request at the latest.
  open_batch_.send_time = GetNow();
  inbox_->Post([self = shared_from_this(), batch = std::exchange(open_batch_, {})] { self->ConsumeBatch(batch); });
}

void FramePipe::ConsumeBatch(const Batch& batch) {
  const Duration wait_time = GetNow() - batch.send_time;
  const char* next_small_payload = batch.small_payloads.data();
  uint64_t size = 0;
  for (const Entry& entry : batch.entries) {
    const char* payload = entry.large_payload
                              ? entry.large_payload.get()
                              : std::exchange(next_small_payload, next_small_payload + entry.payload_size);
    if (consumer_) consumer_(entry.connection, entry.header, {payload, entry.payload_size}, wait_time);
    size += sizeof(Entry) + entry.payload_size;
  }
  consumed_size_.fetch_add(size, std::memory_order_relaxed);
}

}  // namespace firn
