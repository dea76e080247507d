#pragma once

#include "common/time.h"
#include "proto/common.pb.h"

// How a write changes a file's attributes. The shard applies this at the commit, and the client until then, so that
// the commit changes nothing that the writer has seen.
namespace firn {

// The setuid and setgid bits that a change of content or ownership by `caller` removes. As on Linux, a setgid bit that
// does not apply to execution survives for root and for members of the file's group.
uint32_t GetPrivilegeBits(const pb::Credentials& caller, const pb::Attributes& attributes);

// The earliest mtime of the next write. It is later than that of any earlier write, whatever the writers' clocks.
WallTime GetMinWriteTime(const pb::Attributes& attributes);

// The ctime for a change other than a write. It is `now`, unless a writer's clock has put the ctime ahead of that.
WallTime GetNextChangeTime(const pb::Attributes& attributes, WallTime now);

// Whether utimensat has overtaken buffered writes, which have replaced `base_mtime`.
bool IsMtimeSetAfterWrites(WallTime base_mtime, WallTime write_time, const pb::Attributes& attributes);

// Sets mtime and ctime for a write at `write_time`. A clock that is far ahead of `now` is not trusted.
void ApplyWriteTime(WallTime write_time, WallTime now, pb::Attributes& attributes);

}  // namespace firn
