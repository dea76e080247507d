#pragma once

#include "common/ids.h"
#include "proto/stage_service.pb.h"
#include "rpc/method.h"

namespace firn {

// The shard that stores the record of each staging request.
inline constexpr ShardId kStageRegistryShard = kFirstShard;

// The registry abandons an uncommitted request that has not been renewed for kStageCreationTimeout.
inline constexpr Duration kStageCreationTimeout = 15s;
inline constexpr Duration kStageRenewInterval = 2s;

inline constexpr int kMaxStageFilesPerCall = 1024;
inline constexpr int kMaxStageKeysPerCall = 256;

}  // namespace firn

// proto/stage_service.proto gives the contracts. Each call can be repeated.
namespace firn::methods {

// To kStageRegistryShard.
inline constexpr Method<pb::BeginStageRequest, pb::StageRecord> kBeginStage{342, "BeginStage", kClientRole};
inline constexpr Method<pb::StageKey, pb::Empty> kRenewStage{343, "RenewStage", kClientRole};
// Takes the key and the added_counts.
inline constexpr Method<pb::StageRecord, pb::Empty> kCommitStage{344, "CommitStage", kClientRole};
inline constexpr Method<pb::StageKey, pb::Empty> kEndStage{345, "EndStage", kClientRole};
inline constexpr Method<pb::ListStagesRequest, pb::ListStagesResponse> kListStages{346, "ListStages", kClientRole};
inline constexpr Method<pb::StageKeyList, pb::StagePhaseList> kGetStagePhases{347, "GetStagePhases",
                                                                              kClientRole | kMetaRole};

// Pins files of one shard, and skips the deleted ones. After an error some may be pinned.
inline constexpr Method<pb::AddStageFiles, pb::AddStageFilesResponse> kAddStageFiles{323, "AddStageFiles", kClientRole};
inline constexpr Method<pb::StageKeyList, pb::StageShareStatusList> kGetStageShares{324, "GetStageShares", kClientRole};
// Has the shard do now what it would do within seconds: queue the restores of a committed request, or remove the pins
// of one that has ended.
inline constexpr Method<pb::StageKey, pb::SyncStageShareResponse> kSyncStageShare{325, "SyncStageShare", kClientRole};

}  // namespace firn::methods
