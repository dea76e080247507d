// The part of OpenFiles that follows whether the client is a file's sole writer; see pb::WriteMode.
#include "client/open_files.h"

namespace firn {

bool OpenFiles::IsSoleWriterAtEnd(FileHandle handle, uint64_t offset) {
  const std::shared_ptr<File>& file = handles_.at(handle)->file;
  if (file->is_recalled) return false;
  // The other writers may have closed the file, or a recall may have timed out without reaching this client.
  if (GetNow() >= file->renewal_time) tasks_.Spawn(RequestWriteMode(file, pb::WRITE_SOLE));
  return GetHandleTable(file->fid).GetWriteMode(file->fid) == pb::WRITE_SOLE &&
         offset == file->writer.GetExpectedSize();
}

void OpenFiles::DelayRecall(const Caller& caller, File& file) {
  if (!file.is_recall_delayed) file.min_recall_time = std::max(file.min_recall_time, GetNow() + caller.recall_delay);
}

// The shard repeats its query for as long as it waits.
void OpenFiles::HandleQuery(Fid fid) {
  std::shared_ptr<File> file = FindFile(fid);
  if (!file || file->is_recalled) return;
  if (GetHandleTable(fid).GetWriteMode(fid) != pb::WRITE_SOLE) return;
  file->is_recall_delayed = GetNow() < file->min_recall_time;
  if (file->is_recall_delayed) return;
  file->is_recalled = true;
  tasks_.Spawn(ShareWrites(std::move(file)));
}

Task<> OpenFiles::ShareWrites(std::shared_ptr<File> file) {
  std::ignore = co_await file->writer.Flush(kNoDeadline);
  GetHandleTable(file->fid).SetWriteMode(file->fid, pb::WRITE_SHARED);
  co_await RequestWriteMode(file, pb::WRITE_SHARED);
  file->is_recalled = false;
}

Task<> OpenFiles::RequestWriteMode(std::shared_ptr<File> file, pb::WriteMode write_mode) {
  file->renewal_time = kNoDeadline;
  Result<pb::Attributes> attributes =
      co_await RegisterHandle(Caller(), *file, /*access_bits=*/0, write_mode, GetNow() + kRequestTimeout);
  if (attributes.ok()) file->writer.ApplyUncommittedWrites(*attributes);
  file->renewal_time = GetNow() + kWriteModeRenewalInterval;
}

}  // namespace firn
