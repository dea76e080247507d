#pragma once

#include <array>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/ids.h"
#include "io/event_loop.h"
#include "proto/meta.pb.h"

namespace firn {

// The files of one shard that the client has open, and the closes that the shard has yet to hear of. A close waits for
// the next poll, and a reopen before that needs no new registration. That of a shared writer is reported at once,
// because it may leave a sole writer.
class SessionHandles {
 public:
  // Keeps the handle from being reported as closed. Call it before a request that registers the handle is sent.
  void Acquire(Fid fid);
  void Release(Fid fid);

  // The sequence for a request that registers the acquired handle of `fid`.
  uint64_t BeginRegistration(Fid fid);
  uint64_t GetSequence(Fid fid) const { return handles_.at(fid).sequence; }
  void ConfirmRegistration(Fid fid) { handles_.at(fid).is_registered = true; }
  bool IsRegistered(Fid fid) const { return handles_.at(fid).is_registered; }

  // Counts a use of the acquired handle of `fid`, from before its request is sent. USE_NONE is always registered.
  void BeginUse(Fid fid, pb::HandleUse use) { ++handles_.at(fid).use_counts.at(use); }
  void EndUse(Fid fid, pb::HandleUse use);
  bool HasUse(Fid fid, pb::HandleUse use) const {
    return handles_.contains(fid) && handles_.at(fid).use_counts.at(use) != 0;
  }
  void ConfirmUse(Fid fid, pb::HandleUse use) { handles_.at(fid).registered_use_bits |= use; }
  bool IsUseRegistered(Fid fid, pb::HandleUse use) const { return (use & ~handles_.at(fid).registered_use_bits) == 0; }

  // The mode in which the acquired handle of `fid` is registered.
  pb::WriteMode GetWriteMode(Fid fid) const { return handles_.at(fid).write_mode; }
  // The session and the term in which a write mode was last granted.
  struct Grant {
    uint64_t session_id = 0;
    uint64_t term = 0;

    bool operator==(const Grant&) const = default;
  };
  Grant GetGrant(Fid fid) const { return handles_.at(fid).grant; }
  void RecordGrant(Fid fid, Grant grant) { handles_.at(fid).grant = grant; }
  // `request_time` precedes the grant.
  void SetWriteMode(Fid fid, pb::WriteMode write_mode, TimePoint request_time = {});
  // Whether kWriteModeDuration may have passed since the grant.
  bool HasWriteModeExpired(Fid fid) const { return GetNow() >= handles_.at(fid).write_mode_expiry; }

  // See pb::Handle.
  bool HasLateWrites(Fid fid) const { return handles_.at(fid).has_late_writes; }
  void SetHasLateWrites(Fid fid, bool has_late_writes) { handles_.at(fid).has_late_writes = has_late_writes; }

  // The acquired handle of `fid` may buffer writes until it is released.
  void RecordWritableFile(Fid fid) { writable_fids_.insert(fid); }
  bool HasWritableFile() const { return !writable_fids_.empty(); }

  // Kept for a reopen that needs no request; see FileWriter::MayExceedQuota. The handle of `fid` is acquired.
  uint64_t GetQuotaSizeLimit(Fid fid) const { return handles_.at(fid).quota_size_limit; }
  void SetQuotaSizeLimit(Fid fid, uint64_t size) { handles_.at(fid).quota_size_limit = size; }

  // A create registers a handle whose FID the client learns only from the response. Adopt follows Acquire.
  uint64_t BeginCreate();
  void Adopt(Fid fid, uint64_t sequence);
  void EndCreate(uint64_t sequence) { create_sequences_.erase(sequence); }

  // See CommitWrite.reservation. An attach reasserts a confirmed one, and the next poll reports an ended one.
  uint64_t CreateReservation() { return ++last_sequence_; }
  // The call has written the bytes from `begin` to `end` too. An append reserves all.
  void ConfirmReservation(Fid fid, uint64_t reservation, uint64_t begin, uint64_t end);
  void EndReservation(Fid fid, uint64_t reservation);

  // The shard waits for the close of `fid`.
  void Query(Fid fid);

  bool IsEmpty() const { return handles_.empty(); }
  bool HasUrgentCloses() const;
  void MoveClosesTo(pb::PollRequest& request);
  void ListOpenHandles(pb::PollRequest& request);

  void Transfer(auto& archive) {
    archive(handles_, earlier_closes_, closed_fids_, ended_reservations_, writable_fids_, queried_fids_, last_sequence_,
            has_urgent_close_);
  }

 private:
  struct Handle {
    uint64_t sequence = 0;
    uint64_t first_sequence = UINT64_MAX;  // The lowest of its registrations.
    uint64_t closed_sequence = 0;          // The shard has been told to drop earlier registrations up to this one.
    uint64_t quota_size_limit = UINT64_MAX;
    uint64_t reservation = 0;
    uint64_t reserved_begin = 0;
    uint64_t reserved_end = 0;
    uint32_t reference_count = 0;
    std::array<uint32_t, pb::HandleUse_ARRAYSIZE> use_counts{};
    uint32_t registered_use_bits = 0;
    pb::WriteMode write_mode = pb::WRITE_NONE;
    TimePoint write_mode_expiry;
    Grant grant;
    bool is_registered = false;
    bool is_queried = false;
    bool has_late_writes = false;

    // Fills `report` for a message after which the shard has only the current uses.
    void ReportUses(Fid fid, pb::Handle& report);

    void Transfer(auto& archive) {
      archive(sequence, first_sequence, closed_sequence, quota_size_limit, reservation, reserved_begin, reserved_end,
              reference_count, use_counts, registered_use_bits, write_mode, write_mode_expiry, grant.session_id,
              grant.term, is_registered, is_queried, has_late_writes);
    }
  };

  absl::btree_map<Fid, Handle> handles_;
  std::vector<pb::Handle> earlier_closes_;  // Of registrations that precede those of an open handle.
  absl::btree_set<Fid> closed_fids_;        // Handles without a reference.
  absl::btree_map<Fid, uint64_t> ended_reservations_;
  absl::btree_set<Fid> writable_fids_;
  absl::btree_set<Fid> queried_fids_;  // Those whose uses the next poll reports.
  absl::btree_set<uint64_t> create_sequences_;
  uint64_t last_sequence_ = 1;
  bool has_urgent_close_ = false;
};

}  // namespace firn
