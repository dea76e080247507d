#include "fuse/kernel/call_record.h"

namespace firn {

Duration CallRecord::RecordRequest(TimePoint now) {
  const TimePoint previous_time = std::exchange(request_time_, now);
  return request_count_++ == 0 ? Duration::max() : now - previous_time;
}

void CallRecord::RecordLookup(LookupResult lookup) {
  if (by_name_) {
    if (lookup.fid != 0) by_name_->last_names.Update(lookup.fid) = lookup.key;
    by_name_->lookups.Update(lookup.key) = lookup;
    return;
  }
  if (last_lookup_.key != lookup.key) std::swap(last_lookup_, lookup_of_previous_name_);
  last_lookup_ = std::move(lookup);
}

const CallRecord::LookupResult* CallRecord::FindLookup(const EntryKey& key) const {
  if (by_name_) return by_name_->lookups.Find(key);
  if (last_lookup_.key == key) return &last_lookup_;
  return lookup_of_previous_name_.key == key ? &lookup_of_previous_name_ : nullptr;
}

bool CallRecord::HasLookedUpAllNames(const Change& change) const {
  return FindLookup(change.removed) != nullptr && (!change.source || FindLookup(*change.source) != nullptr);
}

void CallRecord::BeginRetry(Change change) {
  ClearLookups();
  if (by_name_) {
    // Without a placeholder, the kernel finds one inode under both names and needs no request.
    if (change.source == change.removed) return;
    by_name_->retries.Update(change.removed) = {};
  } else {
    retried_change_ = std::move(change);
  }
}

void CallRecord::IdentifyRetriedName(const EntryKey& key, bool is_absent) {
  Change* retry = HasUnidentifiedRetry(key) ? FindRetry(key.second) : nullptr;
  if (retry == nullptr) return;
  if (retry->source == GetLookupBefore(key).key) {
    retry->removed = key;
  } else if (is_absent) {
    retried_change_.reset();
  } else {
    retry->source = key;
  }
}

bool CallRecord::CountRetriedLookup(const EntryKey& key) {
  RetryByName* retry = by_name_->retries.Find(key);
  return retry != nullptr && retry->lookup_count++ < kMaxLookupsOfOneName;
}

void CallRecord::RecordNonEmptyTarget(const EntryKey& key, Fid fid) {
  if (RetryByName* retry = by_name_ ? by_name_->retries.Find(key) : nullptr) retry->non_empty_target = fid;
  if (Change* retry = FindRetry(key.second)) retry->non_empty_target = fid;
}

void CallRecord::RecordUncheckedTarget(const EntryKey& key, Fid fid) {
  if (RetryByName* retry = by_name_ ? by_name_->retries.Find(key) : nullptr) retry->unchecked_target = fid;
}

CallRecord::Change* CallRecord::FindRetry(std::string_view name) {
  if (!retried_change_) return nullptr;
  Change& change = *retried_change_;
  return change.removed.second == name || (change.source && change.source->second == name) ? &change : nullptr;
}

// A retry uses no cached dentry, so it has looked up all of its names.
CallRecord::Attempt CallRecord::EndRetry(const Change& change) {
  if (by_name_) {
    const RetryByName* retry = by_name_->retries.Find(change.removed);
    Attempt attempt{.may_be_last = retry != nullptr, .may_be_first = retry == nullptr};
    if (retry != nullptr && change.source) {
      attempt.non_empty_target = retry->non_empty_target;
      attempt.unchecked_target = retry->unchecked_target;
    }
    by_name_->retries.Erase(change.removed);
    return attempt;
  }
  const Change* retry = FindRetry(change.removed.second);
  Attempt attempt{.may_be_last = retry != nullptr && HasLookedUpAllNames(change)};
  attempt.may_be_first = !attempt.may_be_last || (retry != nullptr && retry->removed != change.removed);
  if (retry != nullptr && change.source) attempt.non_empty_target = retry->non_empty_target;
  retried_change_.reset();
  return attempt;
}

void CallRecord::BeginXattrRetry() {
  constexpr size_t kMaxInvisibleRetryCount = 1024;
  if (retry_xattrs_) return;
  retry_xattrs_ =
      std::make_unique<ExpiringMap<Fid, XattrSnapshot>>(IsVisible() ? 1 : kMaxInvisibleRetryCount, kRequestTimeout);
}

void CallRecord::BeginInodeRetry(Fid fid) {
  EndXattrRetry();
  inode_retry_end_ = GetNow() + kInodeRetryDuration;
  if (const EntryKey* key = by_name_ ? by_name_->last_names.Find(fid) : nullptr) by_name_->inode_retries.Update(*key);
}

bool CallRecord::MayBeInInodeRetry(const EntryKey& key) const {
  return MayBeInInodeRetry() || (by_name_ && by_name_->inode_retries.Find(key) != nullptr);
}

bool CallRecord::MayBeInInodeRetry(Fid fid) const {
  const EntryKey* key = by_name_ ? by_name_->last_names.Find(fid) : nullptr;
  return key != nullptr ? MayBeInInodeRetry(*key) : MayBeInInodeRetry();
}

}  // namespace firn
