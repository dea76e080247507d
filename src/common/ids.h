#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "proto/common.pb.h"

namespace firn {

// A server or mover in the cluster configuration. 0 is no node.
using NodeId = uint32_t;

// A metadata shard, which is also the id of its Raft group. Shards are numbered from 1.
using ShardId = uint32_t;

// A permanent file identifier: 16 bits of shard, then 48 bits of sequence number. Never reused. 0 is no file.
using Fid = uint64_t;

inline constexpr int kFidSequenceBits = 48;
inline constexpr ShardId kFirstShard = 1;

constexpr Fid MakeFid(ShardId shard, uint64_t sequence) { return (Fid{shard} << kFidSequenceBits) | sequence; }
constexpr ShardId GetShard(Fid fid) { return static_cast<ShardId>(fid >> kFidSequenceBits); }

inline constexpr Fid kRootFid = MakeFid(kFirstShard, 1);

// pb::ChunkId as an ordered, hashable value.
struct ChunkId {
  Fid fid = 0;
  uint64_t epoch = 0;
  uint64_t nonce = 0;

  static ChunkId FromProto(const pb::ChunkId& id) { return {id.fid(), id.epoch(), id.nonce()}; }
  pb::ChunkId ToProto() const {
    pb::ChunkId id;
    id.set_fid(fid);
    id.set_epoch(epoch);
    id.set_nonce(nonce);
    return id;
  }

  auto operator<=>(const ChunkId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ChunkId& id) {
    return Hash::combine(std::move(hash), id.fid, id.epoch, id.nonce);
  }
};

// pb::ObjectId as an ordered, hashable value.
struct ObjectId {
  Fid fid = 0;
  uint64_t action_id = 0;
  uint32_t attempt = 0;

  static ObjectId FromProto(const pb::ObjectId& id) { return {id.fid(), id.action_id(), id.attempt()}; }
  pb::ObjectId ToProto() const {
    pb::ObjectId id;
    id.set_fid(fid);
    id.set_action_id(action_id);
    id.set_attempt(attempt);
    return id;
  }

  auto operator<=>(const ObjectId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ObjectId& id) {
    return Hash::combine(std::move(hash), id.fid, id.action_id, id.attempt);
  }
};

}  // namespace firn
