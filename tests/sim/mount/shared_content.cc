#include "sim/mount/shared_content.h"

#include "sim/cluster/violation.h"

namespace firn::sim {

std::string SharedContent::MakeBlock(Value value) {
  std::string block(kBlockSize, '\0');
  for (size_t index = 0; index < block.size(); ++index) block[index] = static_cast<char>(value.at(index % 2));
  return block;
}

std::string SharedContent::MakeRecord(uint32_t stamp) {
  return fmt::format("{}{:.>{}}", kRecordPrefix, stamp, kRecordSize - kRecordPrefix.size());
}

void SharedContent::BeginWrite(uint64_t block, Value value) {
  Block& state = blocks_.at(block);
  ++state.sequence;
  for (const size_t parity : {0, 1}) state.allowed_values.at(parity).set(value.at(parity));
}

void SharedContent::EndWrite(uint64_t block, Value value) {
  blocks_.at(block).allowed_values = {1U << value[0], 1U << value[1]};
  blocks_.at(block).unsynced_stores.clear();
}

SharedContent::Store SharedContent::BeginStore(uint64_t block, Value value, const KernelModel* mount) {
  BeginWrite(block, value);
  Block& state = blocks_.at(block);
  state.has_unordered_store =
      std::ranges::any_of(state.unsynced_stores, [mount](const auto& entry) { return entry.second != mount; });
  state.unsynced_stores[state.sequence] = mount;
  return {block, value, state.sequence};
}

void SharedContent::EndStore(const Store& store, int error_number) {
  Block& state = blocks_.at(store.block);
  if (error_number != 0 && error_number != ESTALE) return;
  state.unsynced_stores.erase(store.sequence);
  if (error_number == 0 && state.sequence == store.sequence && !state.has_unordered_store)
    EndWrite(store.block, store.value);
}

void SharedContent::CheckBlock(std::string_view call, uint64_t block, std::string_view data,
                               AllowedValues allowed_values) {
  if (data.size() != kBlockSize) ReportViolation("{} returns {} bytes of block {}", call, data.size(), block);
  for (size_t index = 0; index < data.size(); ++index) {
    const auto value = static_cast<uint8_t>(data[index]);
    const std::bitset<kValueCount>& allowed = allowed_values.at(index % 2);
    if (value >= kValueCount || !allowed.test(value)) {
      ReportViolation("{} shows {} at byte {} of block {}, expected one of the bits {}", call, value, index, block,
                      allowed.to_string());
    }
  }
}

void SharedContent::EndAppend(uint32_t stamp) {
  is_synced_by_stamp_.at(stamp) = true;
  ++synced_record_count_;
}

void SharedContent::CheckContent(std::string_view content) const {
  for (uint64_t block = 0; block < kBlockCount; ++block)
    CheckBlock("the last read", block, content.substr(std::min(block * kBlockSize, content.size()), kBlockSize),
               GetAllowedValues(block));
  std::map<std::string, bool, std::less<>> missing_records;
  for (const auto [stamp, is_synced] : is_synced_by_stamp_) missing_records[MakeRecord(stamp)] = is_synced;
  for (uint64_t offset = kRecordsOffset; offset < content.size(); offset += kRecordSize) {
    const std::string record(content.substr(offset, kRecordSize));
    if (missing_records.erase(record) == 0)
      ReportViolation("offset {} has the unknown or repeated record '{}'", offset, record.c_str());
  }
  for (const auto& [record, is_synced] : missing_records) {
    if (is_synced) ReportViolation("the synced append '{}' is lost", record);
  }
}

}  // namespace firn::sim
