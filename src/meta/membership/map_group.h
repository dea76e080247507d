#pragma once

#include <memory>

#include "meta/membership/map_leader.h"
#include "meta/membership/replica_host.h"

namespace firn::meta {

// This node's replica of group 0, on the first reactor. Each command is a whole cluster map, and replaces the stored
// one.
class MapGroup final : public HostedReplica, public raft::StateMachine {
 public:
  static Task<Result<std::unique_ptr<HostedReplica>>> Start(const Environment& environment, raft::Host& host,
                                                            raft::ReplicaOptions options);

  MapGroup(const Environment& environment, std::unique_ptr<KeyValueStore> store);

  raft::Replica& GetReplica() override { return *replica_; }
  // Fails with NOT_LEADER.
  Result<MapLeader*> GetLeader();

  void Apply(uint64_t index, std::string_view command, WriteBatch& batch) override;
  void Reload() override;
  void StartLeading(uint64_t term) override;
  void StopLeading() override { leader_.reset(); }

 private:
  void SetMap(pb::ClusterMap map);

  const Environment& environment_;
  const std::unique_ptr<KeyValueStore> store_;
  SharedMap map_;
  std::unique_ptr<raft::Replica> replica_;
  std::unique_ptr<MapLeader> leader_;
};

}  // namespace firn::meta
