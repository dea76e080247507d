#pragma once

#include <list>
#include <set>
#include <vector>

#include "cluster/config.h"
#include "meta/state/shard_state.h"
#include "proto/tiering.pb.h"

namespace firn::meta {

// The pin requests that a shard's leader has accepted and not yet applied. Its reports count them as pinned, so that of
// two concurrent requests on different shards at least one sees the other, and the cluster's limits hold.
class PinReservations {
 public:
  using Files = google::protobuf::RepeatedPtrField<pb::HsmFile>;

  // Lasts until it is destroyed.
  class Reservation {
   public:
    Reservation(PinReservations& owner, const pb::Credentials& caller, const Files& files);
    Reservation(const Reservation&) = delete;
    ~Reservation() { owner_.reservations_.remove(this); }

    // `directive` must answer a report that included this reservation.
    pb::PinLimits ComputeLimits(const pb::SpaceDirective& directive) const;

   private:
    friend class PinReservations;

    PinReservations& owner_;
    const uint32_t uid_;
    const bool is_superuser_;
    std::set<Fid> fids_;
  };

  // The bytes that a commit adds to a file that `uids` have pinned. Lasts until it is destroyed.
  class Growth {
   public:
    Growth(PinReservations& owner, std::vector<uint32_t> uids, uint64_t byte_count)
        : owner_(owner),
          uids_(std::move(uids)),
          byte_count_(byte_count),
          position_(owner.growths_.insert(owner.growths_.end(), this)) {}
    Growth(const Growth&) = delete;
    ~Growth() { owner_.growths_.erase(position_); }

   private:
    friend class PinReservations;

    PinReservations& owner_;
    const std::vector<uint32_t> uids_;
    const uint64_t byte_count_;
    const std::list<const Growth*>::iterator position_;
  };

  PinReservations(const ClusterConfig& config, const ShardState& state) : config_(config), state_(state) {}

  // `capacity` is that of the fast tier, or 0 if it is unknown.
  void FillReport(pb::SpaceReport& report, uint64_t capacity) const;

  // Whether the pins of the unprivileged `uid` can take `byte_count` more, beside `others` on the other shards.
  bool CanGrow(uint32_t uid, uint64_t byte_count, uint64_t capacity, const pb::PinnedBytes& others) const;

  // For one user. That of the superuser is also the limit for all users together.
  uint64_t GetLimit(bool is_superuser, uint64_t capacity) const;

 private:
  const ClusterConfig& config_;
  const ShardState& state_;
  std::list<const Reservation*> reservations_;
  std::list<const Growth*> growths_;
};

}  // namespace firn::meta
