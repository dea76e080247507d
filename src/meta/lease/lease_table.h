#pragma once

#include <array>
#include <list>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/function.h"
#include "common/ids.h"
#include "common/time.h"
#include "proto/meta.pb.h"

namespace firn::meta {

enum class LeaseTerm : uint8_t {
  kBrief,  // For the rest of one system call.
  kNormal,
  kLong,      // See kPathLeaseFactor.
  kExtended,  // See kExtendedLeaseFactor.
};

// Which session holds which lease, and until when. Bounded: a lease lapses without a message, and none is added at a
// cap or for a key that keeps changing.
class LeaseTable {
 public:
  static constexpr size_t kMaxLeaseCount = 200'000;
  static constexpr size_t kMaxLeaseCountPerSession = 32'768;

  // Returns the bits that were granted. For each `term`, `expiry` never decreases from one call to the next.
  uint32_t Add(uint64_t session_id, const pb::Lease& lease, TimePoint now, TimePoint expiry,
               LeaseTerm term = LeaseTerm::kNormal);

  // Whether leases of kExtended cannot crowd out others.
  bool AdmitsExtendedTerm(uint64_t session_id) const;

  // Takes the bits of `changed` from all holders. `visitor` gets what each one holds of them, and returns the bits that
  // this holder keeps. `writer_session_id` is the session that has made the change.
  using HolderVisitor = FunctionRef<uint32_t(uint64_t session_id, uint32_t bits, TimePoint expiry)>;
  void Revoke(const pb::Lease& changed, TimePoint now, HolderVisitor visitor, uint64_t writer_session_id = 0);

  // Includes holders whose lease has lapsed recently.
  size_t CountHolders(Fid fid) const;

  // Whether a session other than `session_id` holds one of `bits` of an inode.
  bool HasOtherHolder(uint64_t session_id, Fid fid, uint32_t bits, TimePoint now) const;

  void RemoveExpired(TimePoint now);

  // Ends the leases of a session, which is never used again, in amortized constant time for each.
  void RemoveSession(uint64_t session_id, TimePoint now);

  // Includes leases that have lapsed, while their inode or name has a live one.
  size_t GetLeaseCount() const { return lease_count_; }

 private:
  using Key = std::pair<Fid, uint64_t>;  // With the hash of the name.
  struct Holder {
    uint64_t session_id = 0;
    uint32_t bits = 0;
    TimePoint expiry;
  };

  // An inode, or a name in a directory.
  struct Subject {
    Key key;
    std::string name;
    // Every client that works in a directory holds its LEASE_PERM, and a change of its names must not visit them all.
    uint32_t held_bits = 0;
    LeaseTerm term = LeaseTerm::kNormal;  // Of the lease that ends last.
    TimePoint last_expiry;
    TimePoint next_prune_time;
    absl::InlinedVector<Holder, 1> holders;  // By session id.
  };
  using SubjectPosition = std::list<Subject>::iterator;

  // The bits of an inode that have changed while a client asked to cache them. A collision only forgets an inode.
  struct Contention {
    Fid fid = 0;
    uint32_t bits = 0;
    TimePoint end;
  };
  Contention& GetContention(Fid fid) { return contention_[fid % contention_.size()]; }
  uint32_t GetContendedBits(Fid fid, TimePoint now);

  static Key MakeKey(const pb::Lease& lease);
  bool CountNewLease(uint64_t session_id);
  // Removes the holders that have no bit left, have expired or belong to a removed session.
  void Prune(Subject& subject, TimePoint now);
  void EraseIfEmpty(SubjectPosition subject);

  std::list<Subject>& GetSubjects(LeaseTerm term) { return subjects_[static_cast<size_t>(term)]; }

  std::array<std::list<Subject>, 4> subjects_;  // By term, in order of last_expiry.
  absl::flat_hash_map<Key, SubjectPosition> index_;
  size_t lease_count_ = 0;
  size_t ended_holder_count_ = 0;  // Of removed sessions: still in subjects_, but in no other count.
  absl::flat_hash_map<uint64_t, size_t> session_lease_counts_;
  std::array<Contention, 4093> contention_;
};

}  // namespace firn::meta
