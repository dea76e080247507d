#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/command_rules.h"
#include "common/time.h"
#include "io/overlay.h"
#include "meta/state/inventory_index.h"
#include "meta/state/keys.h"
#include "meta/state/usage_table.h"
#include "proto/meta_state.pb.h"

namespace firn::meta {

inline constexpr uint32_t kShardFormatVersion = 1;

// The existing extents that one log entry may handle, besides a few for each range that it names.
inline constexpr int kExtentBudget = 4096;

// What one log entry changed, for the leader's soft state.
struct Effects {
  std::vector<pb::Lease> changed_leases;  // Derived from the records that the entry wrote.
  std::vector<Fid> changed_actions;       // Inodes whose action was added, changed or ended.
  std::vector<std::tuple<Fid, pb::ActionKind, ErrorCode>> failed_actions;
  std::vector<Fid> new_orphans;
  std::vector<Fid> changed_locks;
  std::vector<std::pair<uint8_t, uint64_t>> new_policy_times;  // The queue and time of each new PolicyKey.
  absl::InlinedVector<Owner, 2> changed_owners;                // Whose usage has changed.
  std::vector<Account> changed_limits;
  std::vector<Fid> new_propagations;
  bool has_chunk_events = false;
  bool has_undelete_marks = false;
  bool has_layout_cleanups = false;
};

// On whose behalf a log entry changes the shard. The default is the cluster itself.
struct ChangeAuthor {
  uint32_t uid = 0;
  std::string_view client;
};

// A shard's records. Between BeginEntry and FinishEntry it buffers one log entry's writes, and reads see them. All of
// it is deterministic: time comes from the entry, and nothing here does network I/O or waits.
class ShardState {
 public:
  ShardState(ShardId shard, KeyValueStore& store);

  std::unique_ptr<KeyValueReader> CreateSnapshot() const { return store_.CreateSnapshot(); }

  // Reads the header again after the store's content was replaced.
  void Reload();

  void BeginEntry(uint64_t index, WallTime time, pb::CommandVersion version);
  // Adds the entry's changes to `batch` and writes it.
  Effects FinishEntry(WriteBatch& batch, const pb::CommandResult& result = pb::CommandResult::default_instance());
  // See raft::StateMachine::GetOutcomeHash.
  uint64_t outcome_hash() const { return outcome_hash_; }

  // Gets the reads outside of log entries.
  struct ReadRecorder {
    virtual ~ReadRecorder() = default;
    // An empty `end` stands for the single key `begin`.
    virtual void RecordRead(std::string_view begin, std::string_view end) = 0;
  };
  void SetReadRecorder(ReadRecorder* recorder) const { read_recorder_ = recorder; }

  ShardId shard() const { return shard_; }
  // Of the entry being applied. The index is unique, so it serves as an id and as an epoch.
  uint64_t entry_index() const { return entry_index_; }
  WallTime entry_time() const { return entry_time_; }
  pb::CommandVersion entry_version() const { return entry_version_; }

  const ChangeAuthor& change_author() const { return change_author_; }
  // Until the entry is finished.
  void set_change_author(ChangeAuthor author) { change_author_ = author; }

  const pb::ShardHeader& header() const { return header_; }
  // Counts the entry as a change of the history, which storage nodes insist on once they have seen it.
  pb::ShardHeader& mutable_header();
  // For a change whose loss would harm nothing.
  pb::ShardHeader& mutable_uncounted_header();
  pb::ShardCounters& mutable_counters() { return *mutable_header().mutable_counters(); }
  const UsageTable& usage() const { return usage_; }
  UsageTable& mutable_usage() { return usage_; }
  InventoryIndex& mutable_inventory() { return inventory_; }
  Effects& effects() { return effects_; }

  std::optional<std::string> Get(std::string_view key) const;
  // Visits [begin, end) in order. The visitor must not write.
  void Scan(std::string_view begin, std::string_view end, KeyValueReader::Visitor visitor) const;
  void ScanPrefix(const std::string& prefix, KeyValueReader::Visitor visitor) const;
  void Put(std::string key, std::string value);
  void Delete(std::string key);

  template <typename Message>
  std::optional<Message> GetRecord(std::string_view key) const {
    const std::optional<std::string> value = Get(key);
    return value ? std::optional(ParseStored<Message>(*value)) : std::nullopt;
  }

  std::optional<pb::Inode> GetInode(Fid fid) const;
  // For an inode that other records name. Only a diverged store lacks it, and then the process aborts.
  pb::Inode GetCheckedInode(Fid fid) const;
  pb::Inode DecodeStoredInode(Fid fid, std::string_view value) const;
  // For an inode that is only read, or is about to be read again: it stays decoded. Returns null if it does not exist.
  std::shared_ptr<const pb::Inode> GetSharedInode(Fid fid) const;
  // Derives is_archived and is_dirty, the usage, and the leases that the change invalidates.
  void PutInode(pb::Inode& inode);
  // For a new inode without resident data, in the stored form.
  void PutEncodedInode(Fid fid, std::string bytes);
  void DeleteInode(Fid fid);
  Fid AllocateFid();
  // Of a split directory or a partition. The layout of any other inode is empty.
  std::shared_ptr<const pb::DirectoryLayout> GetDirectoryLayout(Fid fid) const;

  std::optional<pb::DirectoryEntry> GetEntry(Fid parent, std::string_view name) const;
  // Visits the entries with names above `after_name` until the visitor returns false.
  void ScanEntries(Fid parent, std::string_view after_name, FunctionRef<bool(pb::DirectoryEntry&)> visitor) const;
  // Reads up to `count` entries from `first_name` on with one scan, for the GetEntry calls of the current log entry.
  void PrefetchEntries(Fid parent, std::string_view first_name, int count);
  void PutEntry(Fid parent, const pb::DirectoryEntry& entry);
  void DeleteEntry(Fid parent, std::string_view name);
  static pb::DirectoryEntry DecodeEntry(std::string_view key, std::string_view value);

  // Counts an extent that starts (+1) or stops (-1) referencing `chunk`. FinishEntry turns the net change into chunk
  // records and events.
  void AddChunkReferences(const ChunkId& chunk, int delta) { chunk_reference_deltas_[chunk] += delta; }

  // Counts one extent against kExtentBudget. Returns false if that is exhausted. Earlier formats have no budget.
  bool TakeExtentBudget() { return !rules::kExtentsHaveABudget.AppliesTo(entry_version_) || --extent_budget_ >= 0; }
  size_t GetExtentBudget() const {
    return !rules::kExtentsHaveABudget.AppliesTo(entry_version_) ? SIZE_MAX / 2 : std::max(extent_budget_, 0);
  }

 private:
  struct DecodedInode {
    Fid fid = 0;
    std::shared_ptr<const pb::Inode> inode;
  };

  DecodedInode& GetDecodedInodeSlot(Fid fid) const { return decoded_inodes_[fid % decoded_inodes_.size()]; }
  std::optional<pb::Inode> LoadInode(Fid fid) const;
  bool IsRecordingReads() const { return read_recorder_ != nullptr && !is_in_entry_; }
  void RecordRead(Table table, Fid fid) const;
  void UpdateOutcomeHash(const pb::CommandResult& result, WriteBatch& batch);
  void Write(std::string key, std::optional<std::string> value);
  void FinishChunkReferences();
  void CountEntries(int delta);
  void RecordEntryChange(Fid parent, std::string_view name);

  const ShardId shard_;
  KeyValueStore& store_;
  pb::ShardHeader header_;
  uint64_t outcome_hash_ = 0;
  mutable ReadRecorder* read_recorder_ = nullptr;

  uint64_t entry_index_ = 0;
  WallTime entry_time_ = 0;
  pb::CommandVersion entry_version_ = pb::COMMAND_VERSION_INITIAL;
  ChangeAuthor change_author_;
  int extent_budget_ = 0;
  bool is_in_entry_ = false;
  bool is_header_changed_ = false;
  bool is_history_changed_ = false;
  Overlay writes_;
  Overlay prefetched_;  // Hidden by writes_.
  // A direct-mapped cache. A write drops the inode and only a directory is put back, so it holds mostly directories.
  mutable std::array<DecodedInode, 509> decoded_inodes_;
  mutable std::array<std::pair<Fid, std::shared_ptr<const pb::DirectoryLayout>>, 127> decoded_layouts_;
  std::map<ChunkId, int64_t> chunk_reference_deltas_;
  UsageTable usage_{*this};
  InventoryIndex inventory_{*this};
  Effects effects_;
};

}  // namespace firn::meta
