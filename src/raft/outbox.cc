#include "raft/outbox.h"

#include <utility>

#include "common/limits.h"
#include "raft/methods.h"
#include "rpc/frame.h"

namespace firn::raft {
namespace {

constexpr uint64_t kMaxBatchBytes = 1 * kMiB;

}  // namespace

void Outbox::AddMessage(OutgoingMessage outgoing) {
  const Key key(outgoing.destination,
                outgoing.uses_fast_path ? kLogReactorKey : outgoing.message.group() % reactor_count_);
  Batch& batch = batches_[key];
  for (const pb::LogEntry& entry : outgoing.message.append_request().entries())
    batch.byte_count += entry.command().size();
  *batch.messages.add_messages() = std::move(outgoing.message);
  if (batch.byte_count >= kMaxBatchBytes) SendBatch(key, batch);
}

void Outbox::SendBatches() {
  for (auto& [key, batch] : batches_) {
    if (!batch.messages.messages().empty()) SendBatch(key, batch);
  }
}

void Outbox::SendBatch(Key key, Batch& batch) {
  network_.Send({key.first, key.second}, methods::kDeliverRaftMessages.id, batch.messages);
  batch.messages.Clear();
  batch.byte_count = 0;
}

}  // namespace firn::raft
