#include "archive/undelete_marks.h"

#include "storage/record_store.h"

namespace firn {
namespace {

constexpr char kMarkPrefix = 'U';
constexpr size_t kMarksPerPage = 256;
constexpr Duration kListTimeout = 5s;

// No inode has this FID, and no listing returns it.
std::string MakeStartTimeKey() { return MakeRecordKey(kMarkPrefix, Fid{0}); }

}  // namespace

void StartRecordingUndeletes(KeyValueStore& store) {
  if (store.Get(MakeStartTimeKey())) return;
  pb::UndeleteMarks start;
  start.set_recording_start_time(GetWallTime());
  WriteBatch batch;
  batch.Put(MakeStartTimeKey(), start.SerializeAsString());
  store.Write(batch);
}

Task<Result<pb::Empty>> StoreUndeleteMarks(KeyValueStore& store, const pb::UndeleteMarks& request) {
  WriteBatch batch;
  for (const pb::UndeleteMark& mark : request.marks()) {
    // The first version has the restrictions that are closest in time to the undelete.
    const std::string key = MakeRecordKey(kMarkPrefix, mark.fid());
    if (!store.Get(key)) batch.Put(key, mark.SerializeAsString());
  }
  store.Write(batch);
  FIRN_CO_RETURN_IF_ERROR(co_await store.Sync());
  co_return pb::Empty();
}

Task<Result<pb::UndeleteMarks>> ListUndeleteMarks(const KeyValueStore& store,
                                                  const pb::ListUndeleteMarksRequest& request) {
  pb::UndeleteMarks page = FindRecord<pb::UndeleteMarks>(store, MakeStartTimeKey()).value_or(pb::UndeleteMarks());
  ScanAfter(store, MakeRecordKey(kMarkPrefix, request.after_fid()), kMarksPerPage,
            [&](std::string_view /*key*/, std::string_view value) {
              auto mark = ParseStored<pb::UndeleteMark>(value);
              if (GetShard(mark.fid()) == GetShard(request.after_fid())) *page.add_marks() = std::move(mark);
            });
  co_return page;
}

void RemoveUndeleteMarks(KeyValueStore& store, const std::vector<Fid>& fids) {
  WriteBatch batch;
  for (const Fid fid : fids) batch.Delete(MakeRecordKey(kMarkPrefix, fid));
  store.Write(batch);
}

Task<Status> CopyUndeleteMarks(Network& network, NodeId source, ShardId shard_count, KeyValueStore& store) {
  for (ShardId shard = kFirstShard; shard <= shard_count; ++shard) {
    pb::ListUndeleteMarksRequest request;
    request.set_after_fid(MakeFid(shard, 0));
    while (true) {
      const auto page = co_await CallNode(network, {source}, methods::kListUndeleteMarks, request, kListTimeout);
      FIRN_CO_RETURN_IF_ERROR(page);
      if (page->marks().empty()) break;
      FIRN_CO_RETURN_IF_ERROR(co_await StoreUndeleteMarks(store, *page));
      request.set_after_fid(page->marks().rbegin()->fid());
    }
  }
  co_return Status();
}

}  // namespace firn
