#include "fuse/kernel/dentry_tracker.h"

namespace firn {

void DentryTracker::RecordLookup(pid_t thread, LookupResult lookup) {
  if (thread == 0) return;  // All callers outside the mount's PID namespace have this id.
  RecentLookups& recent = lookups_.Update(thread);
  if (recent.last.key != lookup.key) std::swap(recent.last, recent.of_previous_name);
  recent.last = std::move(lookup);
}

const DentryTracker::LookupResult* DentryTracker::FindLookup(pid_t thread, const EntryKey& key) {
  const RecentLookups* recent = lookups_.Find(thread);
  if (recent == nullptr) return nullptr;
  if (recent->last.key == key) return &recent->last;
  return recent->of_previous_name.key == key ? &recent->of_previous_name : nullptr;
}

bool DentryTracker::HasSeenAllNames(pid_t thread, const Change& change) {
  return FindLookup(thread, change.removed) != nullptr &&
         (!change.source || FindLookup(thread, *change.source) != nullptr);
}

bool DentryTracker::WasSeenUnderOtherName(pid_t thread, const EntryKey& key, Fid fid) {
  const RecentLookups* recent = lookups_.Find(thread);
  return recent != nullptr && (recent->last.key != key ? recent->last : recent->of_previous_name).fid == fid;
}

void DentryTracker::BeginRetry(pid_t thread, Change change) {
  lookups_.Erase(thread);
  retries_.Update(thread) = std::move(change);
}

DentryTracker::Change* DentryTracker::FindRetry(pid_t thread, std::string_view name) {
  Change* change = retries_.Find(thread);
  if (change == nullptr) return nullptr;
  return change->removed.second == name || (change->source && change->source->second == name) ? change : nullptr;
}

// A repeated call uses no cached dentry, so it has looked up all of its names.
DentryTracker::Attempt DentryTracker::EndRetry(pid_t thread, const Change& change) {
  const Change* retry = FindRetry(thread, change.removed.second);
  Attempt attempt{.may_be_last = thread == 0 || (retry != nullptr && HasSeenAllNames(thread, change))};
  attempt.may_be_first = !attempt.may_be_last || (retry != nullptr && retry->removed != change.removed);
  if (retry != nullptr && change.source) attempt.non_empty_target = retry->non_empty_target;
  retries_.Erase(thread);
  return attempt;
}

}  // namespace firn
