#include "meta/lease/lease_table.h"

#include <algorithm>

#include "common/checksum.h"

namespace firn::meta {
namespace {

// After a revocation, an inode's bits are not granted again until they have been unchanged for this long.
constexpr Duration kContentionPeriod = 1s;

constexpr Duration kPruneInterval = 1s;

// Leases are not indexed by session. Those of removed sessions go when they expire, or in one pass at this count.
constexpr size_t kMaxEndedHolderCount = LeaseTable::kMaxLeaseCount / 4;

}  // namespace

LeaseTable::Key LeaseTable::MakeKey(const pb::Lease& lease) {
  return {lease.fid(), lease.name().empty() ? 0 : ComputeHash(lease.name())};
}

uint32_t LeaseTable::GetContendedBits(Fid fid, TimePoint now) {
  const Contention& contention = GetContention(fid);
  return contention.fid == fid && now < contention.end ? contention.bits : 0;
}

uint32_t LeaseTable::Add(uint64_t session_id, const pb::Lease& lease, TimePoint now, TimePoint expiry, LeaseTerm term) {
  const uint32_t bits = lease.bits() & ~GetContendedBits(lease.fid(), now);
  if (bits == 0) return 0;

  const auto [entry, is_new] = index_.try_emplace(MakeKey(lease));
  std::list<Subject>& subjects = GetSubjects(term);
  if (is_new) {
    entry->second = subjects.insert(
        subjects.end(),
        {.key = entry->first, .name = lease.name(), .term = term, .next_prune_time = now + kPruneInterval});
  }
  const SubjectPosition subject = entry->second;
  if (subject->name != lease.name()) return 0;  // The hashes collide.
  if (now >= subject->next_prune_time) {
    Prune(*subject, now);
    subject->next_prune_time = now + kPruneInterval;
  }

  auto* holder = std::ranges::lower_bound(subject->holders, session_id, {}, &Holder::session_id);
  if (holder == subject->holders.end() || holder->session_id != session_id) {
    if (!CountNewLease(session_id)) {
      EraseIfEmpty(subject);
      return 0;
    }
    holder = subject->holders.insert(holder, {.session_id = session_id});
  }
  holder->bits = (now < holder->expiry ? holder->bits : 0) | bits;
  holder->expiry = std::max(holder->expiry, expiry);
  subject->held_bits |= bits;
  if (expiry > subject->last_expiry) {
    subject->last_expiry = expiry;
    subjects.splice(subjects.end(), GetSubjects(std::exchange(subject->term, term)), subject);
  }
  return bits;
}

bool LeaseTable::AdmitsExtendedTerm(uint64_t session_id) const {
  const auto count = session_lease_counts_.find(session_id);
  return lease_count_ < kMaxLeaseCount / 4 &&
         (count == session_lease_counts_.end() || count->second < kMaxLeaseCountPerSession / 4);
}

bool LeaseTable::CountNewLease(uint64_t session_id) {
  if (lease_count_ >= kMaxLeaseCount) return false;
  size_t& session_lease_count = session_lease_counts_[session_id];
  if (session_lease_count >= kMaxLeaseCountPerSession) return false;
  ++session_lease_count;
  ++lease_count_;
  return true;
}

void LeaseTable::Revoke(const pb::Lease& changed, TimePoint now, HolderVisitor visitor, uint64_t writer_session_id) {
  // The reply to a write or a chmod revokes the writer's own leases without a message, so those are no sign of
  // contention.
  const uint64_t uncounted_session_id =
      (changed.bits() & (pb::LEASE_LAYOUT | pb::LEASE_PERM)) != 0 ? writer_session_id : 0;
  uint32_t revoked_bits = 0;
  const auto entry = index_.find(MakeKey(changed));
  if (entry != index_.end() && (entry->second->held_bits & changed.bits()) != 0 &&
      entry->second->name == changed.name()) {
    for (Holder& holder : entry->second->holders) {
      uint32_t bits = now < holder.expiry ? holder.bits & changed.bits() : 0;
      if (bits != 0) bits &= ~visitor(holder.session_id, bits, holder.expiry);
      if (holder.session_id != uncounted_session_id) revoked_bits |= bits;
      holder.bits &= ~bits;
    }
    Prune(*entry->second, now);
    EraseIfEmpty(entry->second);
  }

  // A rename or link changes only LEASE_ATTR, and seldom twice. Without that lease each stat costs another request.
  if (changed.bits() == pb::LEASE_LOOKUP || changed.bits() == pb::LEASE_ATTR) return;
  const uint32_t contended_bits = GetContendedBits(changed.fid(), now);
  if (revoked_bits != 0 || (contended_bits & changed.bits()) != 0) {
    // Permissions change rarely, and every path walk needs them.
    GetContention(changed.fid()) = {changed.fid(), (contended_bits | revoked_bits) & ~uint32_t{pb::LEASE_PERM},
                                    now + kContentionPeriod};
  }
}

size_t LeaseTable::CountHolders(Fid fid) const {
  const auto entry = index_.find(Key(fid, 0));
  return entry == index_.end() ? 0 : entry->second->holders.size();
}

bool LeaseTable::HasOtherHolder(uint64_t session_id, Fid fid, uint32_t bits, TimePoint now) const {
  const auto entry = index_.find(Key(fid, 0));
  return entry != index_.end() && std::ranges::any_of(entry->second->holders, [&](const Holder& holder) {
           return holder.session_id != session_id && (holder.bits & bits) != 0 && now < holder.expiry &&
                  session_lease_counts_.contains(holder.session_id);
         });
}

void LeaseTable::RemoveExpired(TimePoint now) {
  for (std::list<Subject>& subjects : subjects_) {
    while (!subjects.empty() && subjects.front().last_expiry <= now) {
      Prune(subjects.front(), now);
      EraseIfEmpty(subjects.begin());
    }
  }
}

void LeaseTable::RemoveSession(uint64_t session_id, TimePoint now) {
  const auto count = session_lease_counts_.extract(session_id);
  if (!count) return;
  lease_count_ -= count.mapped();
  ended_holder_count_ += count.mapped();
  if (ended_holder_count_ < kMaxEndedHolderCount) return;
  for (std::list<Subject>& subjects : subjects_) {
    for (auto subject = subjects.begin(); subject != subjects.end();) {
      Prune(*subject, now);
      EraseIfEmpty(subject++);
    }
  }
}

void LeaseTable::Prune(Subject& subject, TimePoint now) {
  subject.held_bits = 0;
  auto* kept_end = subject.holders.begin();
  for (const Holder& holder : subject.holders) {
    if (ended_holder_count_ > 0 && !session_lease_counts_.contains(holder.session_id)) {
      --ended_holder_count_;
      continue;
    }
    if (holder.bits != 0 && now < holder.expiry) {
      subject.held_bits |= holder.bits;
      *kept_end++ = holder;
      continue;
    }
    const auto count = session_lease_counts_.find(holder.session_id);
    if (--count->second == 0) session_lease_counts_.erase(count);
    --lease_count_;
  }
  subject.holders.erase(kept_end, subject.holders.end());
}

void LeaseTable::EraseIfEmpty(SubjectPosition subject) {
  if (!subject->holders.empty()) return;
  index_.erase(subject->key);
  GetSubjects(subject->term).erase(subject);
}

}  // namespace firn::meta
