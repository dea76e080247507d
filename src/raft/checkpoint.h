#pragma once

#include <memory>

#include "io/key_value_store.h"
#include "io/task_scope.h"
#include "raft/core.h"
#include "raft/replica.h"
#include "rpc/network.h"

namespace firn::raft {

// Sends `snapshot` to `destination`, one page of about `page_size` bytes at a time, until the follower has installed
// it or `core` has abandoned the transfer. The reactor key is the group. If `verifier` fails, so does this, and the
// follower does not get the last page. That page also waits for `confirm_state`, which returns false to end the
// transfer. While Core::IsCheckpointUrgent, the pages are larger and have no pauses.
Task<Status> SendCheckpoint(Network& network, Destination destination, const Core& core,
                            const pb::CheckpointHeader& header, const KeyValueReader& snapshot,
                            std::shared_ptr<CheckpointVerifier> verifier, Verification& verification,
                            Task<bool> confirm_state, uint64_t page_size);

// Writes the pages of a checkpoint into a follower's store, in place. A crash leaves the store marked as invalid.
class CheckpointReceiver {
 public:
  // `on_installed` runs once a checkpoint is durable and `core` has adopted it.
  CheckpointReceiver(Core& core, KeyValueStore& store, Function<void()> on_installed)
      : core_(core), store_(store), on_installed_(std::move(on_installed)) {}

  pb::CheckpointPageResponse ReceivePage(pb::CheckpointPage& page);

 private:
  Task<> CompleteInstallation(pb::CheckpointHeader header);

  Core& core_;
  KeyValueStore& store_;
  Function<void()> on_installed_;
  uint64_t next_page_number_ = 0;
  TaskScope tasks_;
};

// Retries while the disk is full, and aborts the process on any other error.
Task<> SyncStore(KeyValueStore& store);

}  // namespace firn::raft
