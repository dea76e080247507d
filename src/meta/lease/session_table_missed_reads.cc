// The part of SessionTable that tells a writer of the reads that have missed its buffer.
#include "meta/lease/session_table.h"

namespace firn::meta {
namespace {

constexpr size_t kMaxRecordedFileCount = size_t{1} << 18;

}  // namespace

bool SessionTable::RecordRead(uint64_t session_id, Fid fid, uint64_t data_version, bool has_layout) {
  const Session* reader = FindSession(session_id);
  if (fid == 0 || reader == nullptr) return false;
  MissedReads read;
  (has_layout ? read.content_version : read.size_version) = data_version;
  for (auto file = expired_writers_.lower_bound({fid, 0}); file != expired_writers_.end() && file->first.first == fid;
       ++file) {
    if (file->first.second != reader->record.client_id()) file->second.Merge(read);
  }
  // A detached reader may be the writer itself.
  if (!AreHandlesKnown() && reader->is_attached) {
    const bool has_room = early_reads_.size() < kMaxRecordedFileCount || early_reads_.contains(fid);
    if (has_room) early_reads_[fid].Merge(read);
  }
  const uint64_t writer_id = handles_.FindOtherWriter(session_id, fid, pb::WRITE_EXCLUSIVE);
  if (writer_id == 0) return false;
  handles_.RecordMissedReads(writer_id, fid, read);
  Session* writer = FindSession(writer_id);
  if (writer == nullptr) return false;
  writer->missed_files.insert(fid);
  return !writer->record.times().has_missed_reads();
}

bool SessionTable::MayHaveDetachedWriter(Fid fid) const {
  const auto file = expired_writers_.lower_bound({fid, 0});
  return !AreHandlesKnown() || (file != expired_writers_.end() && file->first.first == fid);
}

MissedReads SessionTable::GetMissedReads(uint64_t session_id, Fid fid) const {
  MissedReads reads = handles_.GetMissedReads(session_id, fid);
  if (!HasSession(session_id)) return reads;
  const Session* session = session_index_.at(session_id);
  if (const auto file = expired_writers_.find({fid, session->record.client_id()}); file != expired_writers_.end())
    reads.Merge(file->second);
  if (session->is_attached) return reads;
  if (session->record.times().has_missed_reads() || early_reads_.size() == kMaxRecordedFileCount)
    return MissedReads::AssumeAll();
  if (const auto file = early_reads_.find(fid); file != early_reads_.end()) reads.Merge(file->second);
  return reads;
}

// The recall ends the record, so that it does not apply to later writes.
void SessionTable::AdoptMissedReads(uint64_t session_id, Fid fid) {
  const MissedReads reads = GetMissedReads(session_id, fid);
  if (reads.IsEmpty()) return;
  if (handles_.GetWriteMode(session_id, fid) == pb::WRITE_EXCLUSIVE) QueryWriter(session_id, fid, pb::WRITE_EXCLUSIVE);
  handles_.RecordMissedReads(session_id, fid, reads);
  FindSession(session_id)->missed_files.insert(fid);
}

void SessionTable::KeepExpiredWriter(uint64_t session_id, uint64_t client_id) {
  const std::vector<Fid> fids = handles_.ListExclusiveFiles(session_id);
  if (fids.empty()) return;
  for (const Fid fid : fids) expired_writers_[{fid, client_id}].Merge(handles_.GetMissedReads(session_id, fid));
  expired_clients_.emplace_back(client_id, fids);
  while (expired_writers_.size() > kMaxRecordedFileCount) ForgetExpiredWriter(expired_clients_.front().first);
}

void SessionTable::ForgetExpiredWriter(uint64_t client_id) {
  expired_clients_.remove_if([&](const auto& client) {
    if (client.first != client_id) return false;
    for (const Fid fid : client.second) expired_writers_.erase({fid, client_id});
    return true;
  });
}

}  // namespace firn::meta
