#pragma once

#include "common/ids.h"

// Each restore and each accepted rollback begins a generation of a shard's history. The high bits of entry indexes, and
// of the ids and versions that must not repeat, hold that generation. See journal/metadata-history.md.
namespace firn {

inline constexpr int kEntryIndexBits = 48;
inline constexpr uint64_t kEntryIndexMask = (uint64_t{1} << kEntryIndexBits) - 1;

constexpr uint32_t GetEntryGeneration(uint64_t unique_entry_index) { return unique_entry_index >> kEntryIndexBits; }
constexpr uint32_t GetGeneration(const ChunkId& chunk) { return GetEntryGeneration(chunk.epoch); }
constexpr uint32_t GetGeneration(const ObjectId& object) { return GetEntryGeneration(object.action_id / 2); }

}  // namespace firn
