#pragma once

#include "meta/state/shard_state.h"

// The records of pb::ImportedLines. Nothing removes one. See journal/repeated-imports.md.
namespace firn::meta {

inline bool HasImportedLine(const ShardState& state, uint64_t directory_hash, uint64_t line_hash) {
  return state.Get(MakeKey(Table::kImportedLine, directory_hash, line_hash)).has_value();
}

inline void RecordImportedLine(ShardState& state, uint64_t directory_hash, uint64_t line_hash) {
  state.Put(MakeKey(Table::kImportedLine, directory_hash, line_hash), "");
}

// No line has the hash 0.
inline std::string MakeImportedOwnerKey(uint64_t directory_hash) {
  return MakeKey(Table::kImportedLine, directory_hash, uint64_t{0});
}

// For a `file` whose name is absent. Returns whether it is to be created, and then records its line.
inline bool ClaimImportedLine(ShardState& state, const pb::Import::File& file) {
  if (file.line_hash() == 0) return true;
  if (!file.reapplies() && (file.only_compares() || HasImportedLine(state, file.directory_hash(), file.line_hash())))
    return false;
  RecordImportedLine(state, file.directory_hash(), file.line_hash());
  return true;
}

}  // namespace firn::meta
