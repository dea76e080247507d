#pragma once

#include <list>
#include <set>

#include "cluster/config.h"
#include "meta/state/shard_state.h"
#include "proto/tiering.pb.h"

namespace firn::meta {

// The pin requests that a shard's leader has accepted and not yet applied. Its reports count them as pinned, so that of
// two concurrent requests on different shards at least one sees the other, and the cluster's limits hold.
class PinReservations {
 public:
  // Lasts until it is destroyed.
  class Reservation {
   public:
    Reservation(PinReservations& owner, const pb::MutateCommand& command);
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

  PinReservations(const ClusterConfig& config, const ShardState& state) : config_(config), state_(state) {}

  // `capacity` is that of the fast tier, or 0 if it is unknown.
  void FillReport(pb::SpaceReport& report, uint64_t capacity) const;

 private:
  uint64_t GetUserLimit(const Reservation& reservation, uint64_t capacity) const;

  const ClusterConfig& config_;
  const ShardState& state_;
  std::list<const Reservation*> reservations_;
};

}  // namespace firn::meta
