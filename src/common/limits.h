#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace firn {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 50;
inline constexpr uint64_t kLockEndOfFile = uint64_t{1} << 63;  // Extends a lock to any future end of the file.
inline constexpr uint64_t kMaxChunkSize = 4 * kMiB;
inline constexpr uint64_t kMaxInlineFileSize = 64 * kKiB;
inline constexpr uint64_t kMaxMessageSize = 32 * kMiB;

// Bytes per second that a client may still write when the fast tier is almost full.
inline constexpr uint64_t kMinWriteRate = 1 * kMiB;
inline constexpr Duration kMaxPinDuration = 30 * 24h;

// Items in one batched request or response: directory entries, FIDs, extents, chunks or actions.
inline constexpr int kMaxBatchSize = 4096;

// How long a client retries one metadata request. It covers an election followed by the expiry of a lease.
inline constexpr Duration kRequestTimeout = 10s;

// The longest time that a server holds a long-polling request before it answers without events.
inline constexpr Duration kLongPollDuration = 1s;
// The same for a session's poll on a shard with many sessions. See journal/polls.md.
inline constexpr Duration kMaxSessionPollDuration = 5s;

}  // namespace firn
