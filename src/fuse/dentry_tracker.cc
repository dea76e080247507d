#include "fuse/dentry_tracker.h"

namespace firn {

bool DentryTracker::WasSeenUnderOtherName(const Lookup& lookup) {
  if (const RecentLookups* recent = last_lookups_.Find(lookup.thread)) {
    const Sighting& previous = recent->last.key != lookup.key ? recent->last : recent->of_previous_name;
    if (previous.fid == lookup.fid) return true;
  }
  // The source of a rename needs no lookup if its dentry is cached. A retry uses no cached dentry.
  const Sighting* cached = lookup.is_directory && !lookup.is_retry ? directory_sightings_.Find(lookup.fid) : nullptr;
  if (cached == nullptr || cached->key == lookup.key) return false;
  // A rename between directories holds the lock that the kernel needs to move a dentry of any age to another parent.
  return lookup.start_time < cached->time + kMaxDentryAge || cached->key.first != lookup.key.first;
}

std::optional<DentryTracker::EntryKey> DentryTracker::FindOldName(const Lookup& lookup) {
  const Sighting* cached = lookup.is_directory ? directory_sightings_.Find(lookup.fid) : nullptr;
  return cached != nullptr && cached->key.first != lookup.key.first ? std::optional(cached->key) : std::nullopt;
}

bool DentryTracker::HasDirectory(const EntryKey& key, Fid directory) {
  const Entry* entry = entries_.Find(key);
  return entry != nullptr && entry->directory == directory;
}

bool DentryTracker::IsRetriedRemoval(const EntryKey& key, pid_t thread) {
  const EntryKey* retried_key = retried_removals_.Find(thread);
  return retried_key != nullptr && *retried_key == key;
}

// The sightings stay, because the kernel repeats the lookup if this one was a revalidation.
Fid DentryTracker::CreatePlaceholder(const Lookup& lookup) {
  RecordEntry(lookup.key, 0, lookup.thread);
  return MakeFid(GetShard(lookup.fid), kPlaceholderBits + ++placeholder_count_ % kPlaceholderCount);
}

void DentryTracker::RecordLookup(const Lookup& lookup) {
  RecentLookups& recent = last_lookups_.Update(lookup.thread);
  Sighting& sighting = recent.last;
  if (sighting.key != lookup.key) std::swap(sighting, recent.of_previous_name);
  sighting.key = lookup.key;
  sighting.fid = lookup.fid;
  sighting.is_directory = lookup.is_directory;
}

void DentryTracker::RecordEntry(const EntryKey& key, Fid directory, pid_t thread) {
  if (directory == 0 && entries_.Find(key) == nullptr) return;
  Entry& entry = entries_.Update(key);
  entry.was_replaced |= entry.directory != 0 && entry.directory != directory;
  entry.directory = directory;
  entry.last_thread = thread;
  if (directory != 0) directory_sightings_.Update(directory) = {.key = key, .time = GetNow()};
}

void DentryTracker::RecordRename(const EntryKey& source, const EntryKey& target, pid_t thread) {
  const Entry* entry = entries_.Find(source);
  const Fid directory = entry != nullptr ? entry->directory : 0;
  entries_.Erase(source);
  entries_.Erase(target);
  RecordEntry(target, directory, thread);
  last_lookups_.Erase(thread);
}

Result<Fid> DentryTracker::GetSeenInode(const EntryKey& key, pid_t thread) {
  // The removed name is the last that a system call looks up. All callers outside the PID namespace have thread 0.
  const RecentLookups* recent = thread != 0 ? last_lookups_.Find(thread) : nullptr;
  if (recent != nullptr && recent->last.key == key && recent->last.fid != 0 && !recent->last.is_directory) {
    const Fid file = recent->last.fid;
    last_lookups_.Erase(thread);
    return IsRetriedRemoval(key, thread) ? 0 : file;
  }
  Entry* entry = entries_.Find(key);
  if (entry == nullptr) return Fid{0};
  if (std::exchange(entry->was_replaced, false) && entry->last_thread != thread) return pb::STALE;
  return entry->directory;
}

}  // namespace firn
