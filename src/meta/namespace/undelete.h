#pragma once

#include <map>

#include "meta/namespace/plan.h"

// An undelete is a create whose inode comes from a deletion record. The record's shard also purges the archive copy, so
// one log decides between the two: an undelete needs a record that has not expired, and a purge one that has.
namespace firn::meta {

using Intents = std::map<uint64_t, pb::PrepareRequest>;  // By log index.

// `state` is the shard of request.parent().
Result<Plan> PlanUndelete(const ShardState& state, const pb::Undelete& request, bool keeps_parent_mtime);

// Precedes CheckSteps. Fills in the inode of a step with an undelete_source. Never waits: if an intent is undeleting
// the same file, the error is ENTRY_CHANGED.
void CheckUndelete(const ShardState& state, const Intents& intents, const pb::Credentials& caller, Steps& steps,
                   pb::CheckResults& check_results);

// Gives the new `inode` its extended attributes and its archive object, and marks the records as used. The caller
// stores the inode.
void ApplyUndelete(ShardState& state, const pb::Step::UndeleteSource& undelete, pb::Inode& inode);

// Lets the records that are `retention_ns` old expire, but none that an intent is undeleting.
void AdvanceExpiryClock(ShardState& state, const Intents& intents, uint64_t retention_ns);

}  // namespace firn::meta
