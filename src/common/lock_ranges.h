#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include "proto/meta.pb.h"

namespace firn {

// One owner's locks on one file, sorted and disjoint.
using LockRanges = google::protobuf::RepeatedPtrField<pb::FileLock>;

// Whether two locks exclude each other, if their owners differ.
bool AreLocksInConflict(const pb::FileLock& first, const pb::FileLock& second);

// `ranges` with `lock` in place of what they had on its range. Adjacent ranges of one type are merged.
LockRanges ReplaceLockRange(const LockRanges& ranges, const pb::FileLock& lock);

// What `ranges` have on the range of `lock`, as copies of `lock` that cover it. A gap has the type LOCK_NONE.
LockRanges GetLockRange(const LockRanges& ranges, const pb::FileLock& lock);

}  // namespace firn
