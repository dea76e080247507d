#pragma once

#include "meta/hsm/records.h"

namespace firn::meta::hsm {

// The transitions of one inode's actions within one log entry. Only this class writes action and temporary file
// records, so they, Attributes.action and the counters cannot disagree.
class FileActions {
 public:
  // Attempts that may fail, or be overtaken by a change of content, before their action fails.
  static constexpr uint32_t kMaxFailureCount = 4;

  FileActions(ShardState& state, pb::Inode& inode);

  const pb::Action& action() const { return action_; }
  bool IsRunning() const { return action_.mover() != 0; }

  // Each joins the existing action of its kind, if there is one, and returns the action's id.
  uint64_t QueueRestore(uint32_t uid, RestoreCause cause);
  uint64_t QueueArchive(uint32_t uid, const pb::HsmFile& file);

  // Makes the restore reserve only the bytes that are still released. Returns whether that is a change.
  bool UpdateReservation();

  // On behalf of the owner, under the inode's name hint.
  void QueuePolicyArchive();

  // Requires a queued action.
  pb::Claim StartAttempt(NodeId mover);

  // The running archive has sent nothing, so its end needs no purge record.
  void RecordAbsenceOfCopies() { may_have_copies_ = false; }

  // Each requires a running attempt, and does what proto/hsm.proto says for that outcome of a Completion.
  void CompleteRestore(const pb::RestoredContent& content);
  void CompleteArchive(const pb::ArchiveObject& object);
  void RejectCopy(const pb::ArchiveLocation& location);
  void FailAttempt(ErrorCode error);

  // Ends the restore because no released data remains. Its waiters see success.
  void EndUnneededRestore();

  // Ends both actions. CANCELED and STALE count as cancellations, other errors as failures.
  void EndAll(ErrorCode error);

  // Replaces the location of the copy on location.node().
  void RelocateCopy(const pb::ArchiveLocation& location, NodeId replaced_node);

  // Writes the action record and the counters. Call it once; the caller then stores the inode.
  void Store();

 private:
  pb::ObjectId GetAttemptId() const;
  void AbandonAttempt();
  void ClearRestore();

  ShardState& state_;
  pb::Inode& inode_;
  const Fid fid_;
  pb::Action action_;
  bool was_queued_ = false;
  bool was_running_ = false;
  bool may_have_copies_ = true;
};

// Replaces the location on location.node() or, without one, on `replaced_node`.
void ReplaceLocation(google::protobuf::RepeatedPtrField<pb::ArchiveLocation>& locations,
                     const pb::ArchiveLocation& location, NodeId replaced_node);

// Replaces the extents of the clean archived file `inode` by its archive copy. The caller stores the inode.
void ReleaseContent(ShardState& state, pb::Inode& inode);

// Releases the resident file `inode` and stores it, if its state and the leader's `check` allow that.
ErrorCode ReleaseIfAllowed(ShardState& state, pb::Inode& inode, const pb::ReleaseCheck& check);

// Marks `inode`, whose extents now hold all its content, as resident and counts the restore.
void FinishRestore(ShardState& state, pb::Inode& inode);

// Moves the object that `inode` names, if any, to a delayed purge record.
void RetireObject(ShardState& state, pb::Inode& inode);

}  // namespace firn::meta::hsm
