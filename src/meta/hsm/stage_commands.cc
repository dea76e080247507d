#include "meta/hsm/stage_commands.h"

#include <sys/stat.h>

#include <algorithm>

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "common/permissions.h"
#include "meta/hsm/transitions.h"
#include "meta/state/history.h"
#include "meta/state/pins.h"
#include "meta/state/stage_shares.h"

namespace firn::meta::hsm {
namespace {

bool HasExpired(const ShardState& state, const pb::StageRecord& record) {
  return record.end_ms() <= ToEpochMilliseconds(state.entry_time());
}

// By default a map is serialized in an order that differs between processes, and replicas must store the same bytes.
void PutRecord(ShardState& state, const pb::StageRecord& record) {
  std::string value;
  {
    google::protobuf::io::StringOutputStream stream(&value);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    record.SerializeToCodedStream(&output);
  }
  state.Put(MakeStageRecordKey(record.key().uid(), record.key().name()), std::move(value));
}

ErrorCode BeginRequest(ShardState& state, pb::StageRecord record) {
  const uint32_t uid = record.key().uid();
  const auto existing = state.GetRecord<pb::StageRecord>(MakeStageRecordKey(uid, record.key().name()));
  if (existing && !HasExpired(state, *existing)) {
    if (existing->token() == record.token()) return pb::OK;
    return existing->is_committed() ? pb::ALREADY_EXISTS : pb::BUSY;
  }
  size_t count = 0;
  state.ScanPrefix(MakeStageRecordKey(uid, {}), [&count](auto /*key*/, auto /*value*/) { return ++count != 0; });
  if (!existing && count >= kMaxStagesPerUser) return pb::TOO_MANY_LINKS;
  record.mutable_key()->set_id(GetUniqueEntryIndex(state));
  record.clear_is_committed();
  PutRecord(state, record);
  return pb::OK;
}

ErrorCode CommitRequest(ShardState& state, const pb::StageRecord& commit) {
  std::optional<pb::StageRecord> record = FindStageRecord(state, commit.key());
  if (!record || HasExpired(state, *record)) return pb::NOT_FOUND;
  record->set_is_committed(true);
  *record->mutable_added_counts() = commit.added_counts();
  PutRecord(state, *record);
  return pb::OK;
}

void EndRequest(ShardState& state, const pb::StageKey& key, bool spares_committed) {
  const std::optional<pb::StageRecord> record = FindStageRecord(state, key);
  if (record && !(spares_committed && record->is_committed())) state.Delete(MakeStageRecordKey(key.uid(), key.name()));
}

ErrorCode AddFiles(ShardState& state, const pb::AddStageFiles& request) {
  CreateStageShare(state, request.key());
  pb::Pin pin;
  pin.set_uid(request.key().uid());
  pin.set_end_ms(request.end_ms());
  pin.set_stage_id(request.key().id());
  for (const pb::HsmFile& file : request.files()) {
    std::optional<pb::Inode> inode = state.GetInode(file.fid());
    if (!inode || inode->attributes().link_count() == 0) continue;
    if (!S_ISREG(inode->attributes().mode())) return pb::INVALID_ARGUMENT;
    if (!HasAccess(request.caller(), inode->attributes(), kReadAccess)) return pb::ACCESS_DENIED;
    if (const ErrorCode error = AddPin(state, *inode, pin, request.limits()); error != pb::OK) return error;
    if (inode->attributes().is_released()) OfferNameHint(state, *inode, file);
    state.PutInode(*inode);
  }
  return pb::OK;
}

void RestoreFile(ShardState& state, uint64_t id, Fid fid) {
  std::optional<pb::Inode> inode = state.GetInode(fid);
  if (!inode) return;
  auto& pins = *inode->mutable_tiering()->mutable_pins();
  const auto pin = std::ranges::find(pins, id, &pb::Pin::stage_id);
  if (pin == pins.end() || GetStageFileState(*inode, *pin) != pb::STAGE_FILE_PENDING) return;
  pin->set_restore_id(StartRestore(state, *inode, pin->uid(), pb::HsmFile(), RestoreCause::kStaging));
  state.PutInode(*inode);
}

void UnpinFiles(ShardState& state, const pb::StageCommand::Files& files) {
  for (const Fid fid : files.fids())
    UnpinFile(state, fid, [&files](const pb::Pin& pin) { return pin.stage_id() == files.id(); });
  const std::optional<pb::StageShare> share = GetStageShare(state, files.id());
  if (share && CountPinnedFiles(*share) == 0) state.Delete(MakeStageShareKey(files.id()));
}

}  // namespace

std::optional<pb::StageRecord> FindStageRecord(const ShardState& state, const pb::StageKey& key) {
  auto record = state.GetRecord<pb::StageRecord>(MakeStageRecordKey(key.uid(), key.name()));
  return record && record->key().id() == key.id() ? record : std::nullopt;
}

ErrorCode ApplyStageCommand(ShardState& state, const pb::StageCommand& command) {
  if (command.has_begin()) return BeginRequest(state, command.begin());
  if (command.has_commit()) return CommitRequest(state, command.commit());
  if (command.has_add()) return AddFiles(state, command.add());
  if (command.has_end()) EndRequest(state, command.end(), /*spares_committed=*/false);
  if (command.has_abandon()) EndRequest(state, command.abandon(), /*spares_committed=*/true);
  if (command.has_unpin()) UnpinFiles(state, command.unpin());
  for (const Fid fid : command.restore().fids()) RestoreFile(state, command.restore().id(), fid);
  return pb::OK;
}

}  // namespace firn::meta::hsm
