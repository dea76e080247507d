#include "fuse/dentry_tracker.h"

namespace firn {

bool DentryTracker::WasSeenUnderOtherName(const Lookup& lookup) {
  const Sighting* previous = last_lookups_.Find(lookup.thread);
  if (previous != nullptr && previous->fid == lookup.fid && previous->key != lookup.key) return true;
  // The source of a rename needs no lookup if its dentry is cached. A retry uses no cached dentry.
  const Sighting* cached = lookup.is_directory && !lookup.is_retry ? directory_sightings_.Find(lookup.fid) : nullptr;
  return cached != nullptr && cached->key != lookup.key && lookup.start_time < cached->time + kMaxDentryAge;
}

// The sightings stay, because the kernel repeats the lookup if this one was a revalidation.
Fid DentryTracker::CreatePlaceholder(const Lookup& lookup) {
  RecordEntry(lookup.key, 0, lookup.thread);
  return MakeFid(GetShard(lookup.fid), kPlaceholderBits + ++placeholder_count_ % kPlaceholderCount);
}

void DentryTracker::RecordLookup(const Lookup& lookup) {
  Sighting& sighting = last_lookups_.Update(lookup.thread);
  sighting.key = lookup.key;
  sighting.fid = lookup.fid;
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
  if (Sighting* sighting = last_lookups_.Find(thread)) sighting->fid = 0;
}

Result<Fid> DentryTracker::GetSeenDirectory(const EntryKey& key, pid_t thread) {
  Entry* entry = entries_.Find(key);
  if (entry == nullptr) return Fid{0};
  if (std::exchange(entry->was_replaced, false) && entry->last_thread != thread) return pb::STALE;
  return entry->directory;
}

}  // namespace firn
