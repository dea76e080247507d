#pragma once

#include "proto/raft.pb.h"
#include "rpc/method.h"

namespace firn::methods {

// One-way. The reactor key is the index of the sender's reactor, or kLogReactorKey.
inline constexpr Method<pb::RaftMessageBatch, pb::Empty> kDeliverRaftMessages{100, "DeliverRaftMessages", kMetaRole};

// For the methods below, the reactor key is the group.
inline constexpr Method<pb::CheckpointPage, pb::CheckpointPageResponse> kInstallCheckpointPage{
    101, "InstallCheckpointPage", kMetaRole, MethodKind::kTransfer};

// For one minute, lets the callee win an election that needs all voters without `lost_voters`. Changes that only
// those voters stored are lost. Does nothing if the callee has a leader. Fails with INVALID_ARGUMENT unless the
// remaining voters are a majority.
inline constexpr Method<pb::ForceElectionRequest, pb::Empty> kForceElection{102, "ForceElection", kMetaRole};

// See StateChecker::HandleRequest.
inline constexpr Method<pb::StateDigestRequest, pb::StateDigest> kGetStateDigest{107, "GetStateDigest", kMetaRole};

}  // namespace firn::methods
