#include "meta/state/change_log.h"

#include "common/partitions.h"
#include "meta/state/history.h"

namespace firn::meta {
namespace {

constexpr size_t kMaxTrimCount = 256;
// The two keys of a record, and their overhead in the store.
constexpr uint64_t kKeyBytes = 48;
// The sequences of a generation are above those that the consumers have from the lost history.
constexpr int kGenerationShift = 44;

pb::ChangeLogState& GetMutableLog(ShardState& state) { return *state.mutable_uncounted_header().mutable_change_log(); }

bool IsIndexed(const pb::ChangeRecord& record) {
  return record.has_removed() || record.type() == pb::ChangeRecord::LINK;
}

pb::ChangeRecord MakeRecord(const ShardState& state, pb::ChangeRecord::Type type, Fid fid) {
  pb::ChangeRecord record;
  record.set_type(type);
  record.set_fid(fid);
  record.set_uid(state.change_author().uid);
  record.set_client(std::string(state.change_author().client));
  return record;
}

uint64_t GetUnneededSequence(const pb::ChangeLogState& log) {
  return log.settings().is_enabled() ? std::max(log.settings().cleared_sequence(), log.dropped_sequence())
                                     : log.last_sequence();
}

bool HasNewArchiveCopy(const pb::HsmState& previous, const pb::HsmState& current) {
  const pb::ObjectId& previous_id = previous.object().id();
  return current.has_object() && (!previous.has_object() || previous_id.attempt() != current.object().id().attempt() ||
                                  previous_id.action_id() != current.object().id().action_id());
}

}  // namespace

void LogChange(ShardState& state, pb::ChangeRecord::Type type, Fid fid) {
  if (IsChangeLogEnabled(state)) AppendChange(state, MakeRecord(state, type, fid));
}

void LogCreation(ShardState& state, Fid fid, Fid partition, const std::string& name) {
  if (!IsChangeLogEnabled(state)) return;
  pb::ChangeRecord record = MakeRecord(state, pb::ChangeRecord::CREATE, fid);
  record.mutable_added()->set_parent(GetDirectoryFid(partition));
  record.mutable_added()->set_name(name);
  AppendChange(state, std::move(record));
}

void LogInodeChange(ShardState& state, const pb::Inode& previous, const pb::Inode& inode) {
  if (!IsChangeLogEnabled(state)) return;
  const pb::Attributes& before = previous.attributes();
  const pb::Attributes& after = inode.attributes();
  if (after.data_version() != before.data_version()) return LogChange(state, pb::ChangeRecord::WRITE, after.fid());
  if (after.link_count() == 0 || after.has_partitions()) return;
  if (inode.hsm_flags() != previous.hsm_flags()) LogChange(state, pb::ChangeRecord::SETATTR, after.fid());
  if (HasNewArchiveCopy(previous.hsm(), inode.hsm())) LogChange(state, pb::ChangeRecord::ARCHIVE, after.fid());
  if (after.is_released() != before.is_released())
    LogChange(state, after.is_released() ? pb::ChangeRecord::RELEASE : pb::ChangeRecord::RESTORE, after.fid());
}

void ReserveChange(ShardState& state, pb::ChangeRecord& record) {
  pb::ChangeLogState& log = GetMutableLog(state);
  log.set_last_sequence(log.last_sequence() + 1);
  record.set_sequence(log.last_sequence());
  record.set_time(state.entry_time());
}

void AppendChange(ShardState& state, pb::ChangeRecord record) {
  if (!IsChangeLogEnabled(state) || IsRecovering(state)) return;
  if (record.sequence() == 0) ReserveChange(state, record);
  const uint64_t sequence = record.sequence();
  pb::ChangeLogState& log = GetMutableLog(state);
  if (sequence <= log.trimmed_sequence()) {
    log.set_dropped_sequence(std::max(log.dropped_sequence(), sequence));
    return log.set_dropped_time(std::max(log.dropped_time(), record.time()));
  }
  record.clear_sequence();
  std::string value = record.SerializeAsString();
  log.set_bytes(log.bytes() + kKeyBytes + value.size());
  state.Put(MakeKey(Table::kChange, sequence), std::move(value));
  if (IsIndexed(record)) state.Put(MakeKey(Table::kNameChange, record.fid(), sequence), "");
}

void MarkChangeLogGap(ShardState& state) {
  pb::ChangeLogState& log = GetMutableLog(state);
  log.set_last_sequence(log.last_sequence() + 1);
  log.set_dropped_sequence(log.last_sequence());
  log.set_dropped_time(state.entry_time());
}

void RestartChangeLog(ShardState& state) {
  if (state.entry_version() < pb::COMMAND_VERSION_CHANGE_LOG) return;
  pb::ChangeLogState& log = GetMutableLog(state);
  const uint64_t generation = state.header().history().position().generation();
  log.set_last_sequence(std::max(log.last_sequence(), generation << kGenerationShift));
  log.mutable_settings()->clear_version();  // The registry may have gone back too.
  MarkChangeLogGap(state);
}

void ConfigureChangeLog(ShardState& state, const pb::ChangeLogSettings& settings) {
  if (settings.version() <= state.header().change_log().settings().version()) return;
  const bool has_unlogged_past = !IsChangeLogEnabled(state) && state.header().last_fid_sequence() != 0;
  if (settings.is_enabled() && has_unlogged_past) MarkChangeLogGap(state);
  *GetMutableLog(state).mutable_settings() = settings;
}

void EnableNewChangeLog(ShardState& state) {
  if (!state.header().has_change_log() && state.header().last_fid_sequence() == 0)
    GetMutableLog(state).mutable_settings()->set_is_enabled(true);
}

bool NeedsTrimming(const pb::ChangeLogState& log, uint64_t max_bytes) {
  return log.bytes() > max_bytes || (log.bytes() != 0 && log.trimmed_sequence() < GetUnneededSequence(log));
}

void TrimChangeLog(ShardState& state, uint64_t max_bytes) {
  pb::ChangeLogState& log = GetMutableLog(state);
  const uint64_t unneeded_sequence = std::min(GetUnneededSequence(log), log.last_sequence());
  std::vector<std::string> keys;
  state.Scan(MakeKey(Table::kChange, log.trimmed_sequence() + 1), GetPrefixEnd(MakeKey(Table::kChange)),
             [&](std::string_view key, std::string_view value) {
               const uint64_t sequence = GetKeyInteger(key, 0);
               if (sequence > unneeded_sequence && log.bytes() <= max_bytes) return false;
               const auto record = ParseStored<pb::ChangeRecord>(value);
               keys.emplace_back(key);
               if (IsIndexed(record)) keys.push_back(MakeKey(Table::kNameChange, record.fid(), sequence));
               log.set_bytes(log.bytes() - kKeyBytes - value.size());
               log.set_trimmed_sequence(sequence);
               if (sequence > log.dropped_sequence()) {
                 log.set_dropped_sequence(sequence);
                 log.set_dropped_time(std::max(log.dropped_time(), record.time()));
               }
               return keys.size() < kMaxTrimCount;
             });
  if (keys.size() < kMaxTrimCount) log.set_trimmed_sequence(std::max(log.trimmed_sequence(), unneeded_sequence));
  for (std::string& key : keys) state.Delete(std::move(key));
}

void ScanChanges(const ShardState& state, uint64_t after_sequence, uint64_t end_sequence,
                 FunctionRef<bool(pb::ChangeRecord&)> visitor) {
  after_sequence = std::max(after_sequence, state.header().change_log().trimmed_sequence());
  if (after_sequence >= end_sequence) return;
  state.Scan(MakeKey(Table::kChange, after_sequence + 1), MakeKey(Table::kChange, end_sequence, uint8_t{0}),
             [&](std::string_view key, std::string_view value) {
               auto record = ParseStored<pb::ChangeRecord>(value);
               record.set_sequence(GetKeyInteger(key, 0));
               return visitor(record);
             });
}

void ScanNameChanges(const ShardState& state, Fid fid, uint64_t after_sequence,
                     FunctionRef<bool(pb::ChangeRecord&)> visitor) {
  state.Scan(MakeKey(Table::kNameChange, fid, after_sequence, uint8_t{0}),
             GetPrefixEnd(MakeKey(Table::kNameChange, fid)), [&](std::string_view key, std::string_view /*value*/) {
               auto record = state.GetRecord<pb::ChangeRecord>(MakeKey(Table::kChange, GetKeyInteger(key, 1)));
               FIRN_CHECK(record.has_value(), "a name change of inode {:#x} has no record", fid);
               record->set_sequence(GetKeyInteger(key, 1));
               return visitor(*record);
             });
}

}  // namespace firn::meta
