#pragma once

#include <concepts>
#include <string>
#include <string_view>

#include "common/coding.h"
#include "common/ids.h"

namespace firn::meta {

// The first byte of each key in a shard's store. Integers in keys are big-endian. Part of the stored format.
enum class Table : char {
  kHeader = 'H',           // -> ShardHeader
  kOutcomeHash = 'W',      // -> the hash of all entries' writes and results, in 8 bytes
  kBranch = 'B',           // branch id -> the HistoryPosition at which it ended, if it has a change
  kFinding = 'b',          // complement of a fid -> RecoveryFinding, during a restore
  kInode = 'i',            // fid -> Inode
  kEntry = 'e',            // parent, name -> fid, type
  kExtent = 'x',           // fid, layer unless it is 0, end offset -> Extent
  kChunk = 'c',            // chunk id -> number of extents that reference it
  kChunkEvent = 'C',       // sequence -> ChunkEvent
  kRemovedChunk = 'Z',     // chunk id -> empty, from its removal event until its epoch is fenced
  kOrphan = 'O',           // fid -> its kDeletion key, or empty
  kSession = 'S',          // session id -> SessionRecord
  kReply = 'R',            // session id, request id -> StoredReply
  kIntent = 'I',           // log index -> PrepareRequest
  kDecision = 'D',         // term, sequence -> Decision
  kXattrs = 'X',           // fid -> XattrList
  kDirectoryLayout = 'y',  // fid of a split directory or of a partition -> DirectoryLayout
  kLock = 'K',             // fid, session id, owner, is_flock -> LockRecord

  kLayoutCleanup = 'w',  // fid -> empty, or the Inode of a collected orphan whose extents are still stored
  kReclamation = 'v',    // fid -> empty, while NeedsReclamation holds

  kOverflowParent = 'p',  // fid, directory -> number of the names there that Inode.parents has no room for

  kUsage = 'g',        // uid, gid, project -> OwnerUsage
  kQuota = 'q',        // account kind, id -> Quota
  kPropagation = 'j',  // fid -> Propagation

  // See meta/state/change_log.h.
  kChange = 'L',           // sequence -> ChangeRecord
  kNameChange = 'm',       // fid, sequence -> empty
  kChangeConsumers = 'n',  // -> ChangeConsumers, on the first shard

  // See meta/state/class_state.h.
  kClassRegistry = 'a',  // -> ClassRegistry
  kClassClock = 'k',     // -> ClassClock

  // See meta/state/inventory_index.h.
  kGroupChunk = 'G',  // placement group (2 bytes), chunk id -> empty
  kDigest = 'r',      // range of FIDs -> RangeDigest

  // For undelete; see meta/state/deletions.h.
  kDeletion = 'd',        // parent, name, 0, ~sequence -> DeletionRecord
  kDeletionQueue = 'z',   // queue, sequence -> purge clock, the key that expires
  kUserQueue = 'f',       // kind, caller's uid, owner's uid -> DeletionQueue
  kLastLink = 'u',        // fid -> the kDeletion key of the last name of a file that had several
  kDetachedObject = 'o',  // object id -> DetachedObject
  kUndeleteMark = 'M',    // fid -> UndeleteMark, until the archive nodes have it

  // The coordinator's tables; see meta/hsm.
  kAction = 'A',
  kTemporaryFile = 'T',
  kPurge = 'P',
  kPurgeByObject = 'Q',
  kPolicy = 'U',    // See meta/state/policy_index.h.
  kPinTotal = 'N',  // uid, in 8 bytes -> bytes that the user has pinned

  kImportedLine = 'J',  // directory hash, line hash -> empty; see pb::ImportedLines

  // For staging requests; see meta/state/stage_shares.h.
  kStage = 'V',       // uid, name -> StageRecord, on the registry's shard
  kStageShare = 'E',  // id -> StageShare
  kStageFile = 'F',   // id, StageFileState, fid -> empty
};

inline void AppendKeyPart(std::string& key, std::unsigned_integral auto part) { AppendBigEndian(key, part); }
inline void AppendKeyPart(std::string& key, std::string_view part) { key.append(part); }
inline void AppendKeyPart(std::string& key, const ChunkId& part) {
  for (uint64_t field : {part.fid, part.epoch, part.nonce}) AppendBigEndian(key, field);
}

template <typename... Parts>
std::string MakeKey(Table table, const Parts&... parts) {
  std::string key(1, static_cast<char>(table));
  (AppendKeyPart(key, parts), ...);
  return key;
}

// The lowest key above all keys that start with `prefix`, which starts with a Table.
inline std::string GetPrefixEnd(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

// The uint64_t at `position` (0 for the first) after the table byte of `key`.
inline uint64_t GetKeyInteger(std::string_view key, size_t position) {
  key.remove_prefix(1 + position * sizeof(uint64_t));
  return ConsumeBigEndian<uint64_t>(key);
}

}  // namespace firn::meta
