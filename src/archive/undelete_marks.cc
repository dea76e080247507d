#include "archive/undelete_marks.h"

#include "common/ids.h"
#include "storage/record_store.h"

namespace firn {
namespace {

constexpr char kMarkPrefix = 'U';
constexpr size_t kMarksPerPage = 256;

}  // namespace

Task<Result<pb::Empty>> StoreUndeleteMarks(KeyValueStore& store, const pb::UndeleteMarks& request) {
  WriteBatch batch;
  for (const pb::UndeleteMark& mark : request.marks())
    batch.Put(MakeRecordKey(kMarkPrefix, mark.fid()), mark.SerializeAsString());
  store.Write(batch);
  FIRN_CO_RETURN_IF_ERROR(co_await store.Sync());
  co_return pb::Empty();
}

Task<Result<pb::UndeleteMarks>> ListUndeleteMarks(const KeyValueStore& store,
                                                  const pb::ListUndeleteMarksRequest& request) {
  pb::UndeleteMarks page;
  ScanAfter(store, MakeRecordKey(kMarkPrefix, request.after_fid()), kMarksPerPage,
            [&](std::string_view /*key*/, std::string_view value) {
              auto mark = ParseStored<pb::UndeleteMark>(value);
              if (GetShard(mark.fid()) == GetShard(request.after_fid())) *page.add_marks() = std::move(mark);
            });
  co_return page;
}

}  // namespace firn
