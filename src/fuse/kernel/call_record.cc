#include "fuse/kernel/call_record.h"

namespace firn {

Duration CallRecord::RecordRequest(TimePoint now) {
  if (excluded_source_ != 0) ExcludeSource(excluded_source_.exchange(0));
  // Permission checks can precede the lookup that finds out the retried call.
  is_final_request_expected_ = std::exchange(is_first_request_expected_, false) || IsFinalRequestExpected();
  if (is_final_request_expected_ && now < inode_retry_deadline_) inode_retry_end_ = now + kInodeRetryDuration;
  // Only a second lookup of an absent name can follow in the same call.
  if (retried_change_ && request_count_ > retried_change_->absence_request_count) retried_change_.reset();
  const TimePoint previous_time = std::exchange(request_time_, now);
  return request_count_++ == 0 ? Duration::max() : now - previous_time;
}

void CallRecord::RecordLookup(LookupResult lookup) {
  if (retried_change_ && lookup.key == retried_change_->source.value_or(retried_change_->removed)) {
    uint64_t& absence_request_count = retried_change_->absence_request_count;
    absence_request_count = lookup.node != 0 ? UINT64_MAX : std::min(absence_request_count, request_count_);
  }
  if (last_lookup_.key != lookup.key) std::swap(last_lookup_, lookup_of_previous_name_);
  last_lookup_ = std::move(lookup);
}

void CallRecord::ExcludeSource(Fid fid) {
  for (LookupResult* lookup : {&last_lookup_, &lookup_of_previous_name_}) {
    if (lookup->fid == fid) lookup->may_be_source = false;
  }
}

const CallRecord::LookupResult* CallRecord::FindLookup(const EntryKey& key) const {
  if (last_lookup_.key == key) return &last_lookup_;
  return lookup_of_previous_name_.key == key ? &lookup_of_previous_name_ : nullptr;
}

bool CallRecord::HasLookedUpAllNames(const Change& change) const {
  return FindLookup(change.removed) != nullptr && (!change.source || FindLookup(*change.source) != nullptr);
}

void CallRecord::BeginRetry(Change change) {
  ClearLookups();
  retried_change_ = std::move(change);
}

void CallRecord::IdentifyRetriedName(const EntryKey& key) {
  Change* retry = HasUnidentifiedRetry(key) ? FindRetry(key.second) : nullptr;
  if (retry == nullptr) return;
  if (retry->source == GetLookupBefore(key).key) {
    retry->removed = key;
  } else {
    retry->source = key;  // Also if it is absent, because the kernel may look it up a second time.
  }
}

void CallRecord::RecordNonEmptyTarget(const EntryKey& key, Fid fid) {
  if (Change* retry = FindRetry(key.second)) retry->non_empty_target = fid;
}

CallRecord::Change* CallRecord::FindRetry(std::string_view name) {
  if (!retried_change_) return nullptr;
  Change& change = *retried_change_;
  return change.removed.second == name || (change.source && change.source->second == name) ? &change : nullptr;
}

void CallRecord::DiscardRetryOfOtherNames(std::string_view source, std::string_view target) {
  const Change* retry = FindRetry(target);
  if (retry == nullptr || !retry->source || retry->source->second != source || retry->removed.second != target)
    DiscardRetry();
}

// A retry uses no cached dentry, so it has looked up all of its names.
CallRecord::Attempt CallRecord::EndRetry(const Change& change) {
  const Change* retry = FindRetry(change.removed.second);
  Attempt attempt{.may_be_last = retry != nullptr && HasLookedUpAllNames(change)};
  attempt.may_be_first = !attempt.may_be_last || (retry != nullptr && retry->removed != change.removed);
  if (retry != nullptr && change.source) attempt.non_empty_target = retry->non_empty_target;
  retried_change_.reset();
  return attempt;
}

void CallRecord::BeginInodeRetry() {
  EndXattrRetry();
  inode_retry_end_ = GetNow() + kInodeRetryDuration;
  inode_retry_deadline_ = GetNow() + kMaxCallDuration;
  is_first_request_expected_ = true;
}

}  // namespace firn
