#include "runtime/frame_pipe.h"

#include <utility>

namespace firn {

char* FramePipe::AppendFrame(ConnectionId connection, const FrameHeader& header, size_t payload_size) {
  if (open_batch_.entries.empty()) {
    EventLoop::GetCurrent().PostWhenIdle([self = shared_from_this()] { self->SendBatch(); });
  }
  open_batch_.entries.push_back({connection, header, payload_size});
  appended_size_ += sizeof(Entry) + payload_size;
  const size_t offset = open_batch_.payloads.size();
  open_batch_.payloads.resize(offset + payload_size);
  return open_batch_.payloads.data() + offset;
}

void FramePipe::SendBatch() {
  // Read after the last frame was appended, because a lease counts from the arrival of its request at the latest.
  open_batch_.send_time = GetNow();
  inbox_->Post([self = shared_from_this(), batch = std::exchange(open_batch_, {})] { self->ConsumeBatch(batch); });
}

void FramePipe::ConsumeBatch(const Batch& batch) {
  const Duration wait_time = GetNow() - batch.send_time;
  std::string_view payloads = batch.payloads;
  for (const Entry& entry : batch.entries) {
    if (consumer_) consumer_(entry.connection, entry.header, payloads.substr(0, entry.payload_size), wait_time);
    payloads.remove_prefix(entry.payload_size);
  }
  consumed_size_.fetch_add(batch.entries.size() * sizeof(Entry) + batch.payloads.size(), std::memory_order_relaxed);
}

}  // namespace firn
