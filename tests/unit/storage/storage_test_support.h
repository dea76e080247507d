#pragma once

#include <cstring>
#include <string>

#include <gtest/gtest.h>

#include "cluster/meta_methods.h"
#include "rpc/server.h"
#include "sim/runtime/world.h"

namespace firn {

// Bytes that depend only on `seed`, and in which no run of 16 repeats.
inline std::string MakeContent(uint64_t seed, size_t size) {
  sim::Random random(seed);
  std::string content(size + sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random.GetNext();
    std::memcpy(&content[offset], &word, sizeof(word));
  }
  content.resize(size);
  return content;
}

// Flips a bit of `bytes` in each file of `disk` that contains them. Returns the number of files.
inline int CorruptStoredBytes(sim::SimDisk& disk, std::string_view bytes) {
  int count = 0;
  for (const std::string& path : disk.ListAllFiles()) {
    const sim::PagedBytes& file = disk.FindFile(path)->GetVisible();
    const size_t offset = file.Read(0, file.GetSize()).find(bytes);
    if (offset == std::string::npos) continue;
    disk.FlipBit(path, offset);
    ++count;
  }
  return count;
}

// Lets a fake shard have a history that never changes: the default position.
inline void ServeConstantHistory(RpcServer& server) {
  server.Register(methods::kFollowHistory,
                  [](const CallContext&, pb::HistoryClaim& claim) -> Task<Result<pb::FollowHistoryResponse>> {
                    if (claim.has_position()) co_await Sleep(kLongPollDuration);
                    pb::FollowHistoryResponse response;
                    response.mutable_position();
                    response.set_is_continuous(claim.has_position());
                    co_return response;
                  });
}

inline void RestartWithImage(sim::Process& process, sim::DiskImage image) {
  process.Crash();
  process.GetDisk().RestoreImage(std::move(image));
  process.Start();
}

}  // namespace firn
