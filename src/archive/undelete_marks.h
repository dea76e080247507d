#pragma once

#include "common/ids.h"
#include "io/key_value_store.h"
#include "proto/recovery.pb.h"
#include "rpc/method.h"

// An undelete changes no copy, so each archive node keeps a record of it, from which `firn backup restore` repeats it.
namespace firn {

namespace methods {

inline constexpr Method<pb::UndeleteMarks, pb::Empty> kStoreUndeleteMarks{560, "StoreUndeleteMarks", kMetaRole};
inline constexpr Method<pb::ListUndeleteMarksRequest, pb::UndeleteMarks> kListUndeleteMarks{561, "ListUndeleteMarks",
                                                                                            kMetaRole | kArchiveRole};

}  // namespace methods

// `store` is the catalog's. The first call records from when on it has all marks that the node has received.
void StartRecordingUndeletes(KeyValueStore& store);
Task<Result<pb::Empty>> StoreUndeleteMarks(KeyValueStore& store, const pb::UndeleteMarks& request);
Task<Result<pb::UndeleteMarks>> ListUndeleteMarks(const KeyValueStore& store,
                                                  const pb::ListUndeleteMarksRequest& request);

void RemoveUndeleteMarks(KeyValueStore& store, const std::vector<Fid>& fids);

// Adds the marks that the archive node `source` has of the first `shard_count` shards to `store`.
Task<Status> CopyUndeleteMarks(Network& network, NodeId source, ShardId shard_count, KeyValueStore& store);

}  // namespace firn
