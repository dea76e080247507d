#include "fuse/kernel/directory_times.h"

namespace firn {
namespace {

constexpr Duration kPeriod = 1s;
// In this period and the previous one. A lease and its revocation cost as much as four inspected permission checks.
constexpr uint32_t kMinBusyLookupCount = 4;
// Between the requests for such a directory, if the kernel can keep its permissions.
constexpr Duration kMinRequestInterval = 4ms;
constexpr Duration kMaxRequestInterval = 2s;

// For any other lease, which ends with the next change. It was worth its requests if it has covered this many lookups.
constexpr uint32_t kMinLeasedLookupCount = 16;
// The inspected checks before the next one.
constexpr uint32_t kMinCheckCount = 8;
constexpr uint32_t kMaxCheckCount = 256;

constexpr Duration kMaxOutdatedDuration = 900ms;

// The holder of the lock may be a change that waits for the acknowledgement of this revocation.
constexpr Duration kLockTimeout = 1ms;

}  // namespace

void DirectoryTimes::Directory::AdvancePeriod(TimePoint now) {
  if (now < period_end) return;
  previous_lookup_count = now < period_end + kPeriod ? lookup_count : 0;
  lookup_count = 0;
  period_end = now + kPeriod;
}

void DirectoryTimes::RecordLookup(const EntryKey& key) {
  Directory& directory = directories_.Update(key.first);
  directory.AdvancePeriod(GetNow());
  ++directory.lookup_count;
  if (directory.check_count == 0) ++directory.unchecked_lookup_count;
  directory.last_name = key.second;
}

TimePoint DirectoryTimes::GetOutdatedTimesExpiry(Fid directory) {
  const Directory* state = allows_outdated_times_ ? directories_.Find(directory) : nullptr;
  return state != nullptr ? state->response_expiry : TimePoint();
}

void DirectoryTimes::RecordResponse(Fid directory, TimePoint request_time) {
  if (!allows_outdated_times_) return;
  Directory& state = directories_.Update(directory);
  state.response_expiry = request_time + kMaxOutdatedDuration;
  state.request_interval = {};
}

bool DirectoryTimes::ShouldRequestLease(Fid directory) {
  const TimePoint now = GetNow();
  Directory& state = directories_.Update(directory);
  state.AdvancePeriod(now);
  if (state.check_count++ == 0) {
    const bool was_useful = state.unchecked_lookup_count >= kMinLeasedLookupCount;
    state.max_check_count = std::clamp(was_useful ? 0 : 2 * state.max_check_count, kMinCheckCount, kMaxCheckCount);
  }
  const bool is_due = IsRequestedPeriodically(state) ? now >= state.request_time + state.request_interval
                                                     : state.check_count > state.max_check_count;
  if (!is_due) return false;
  state.request_time = now;
  state.request_interval = std::clamp(2 * state.request_interval, kMinRequestInterval, kMaxRequestInterval);
  state.check_count = state.unchecked_lookup_count = 0;
  return true;
}

bool DirectoryTimes::IsRequestedPeriodically(const Directory& state) const {
  return (can_invalidate_ || allows_outdated_times_) &&
         state.lookup_count + state.previous_lookup_count >= kMinBusyLookupCount;
}

DirectoryTimes::CheckAllowance DirectoryTimes::GetCheckAllowance(Fid directory) {
  const Directory* state = directories_.Find(directory);
  if (state == nullptr || state->check_count == 0) return {};
  if (IsRequestedPeriodically(*state)) return {UINT16_MAX, state->request_time + state->request_interval};
  const uint32_t count = state->max_check_count - std::min(state->check_count, state->max_check_count);
  // The directory may be about to become busy.
  return {can_invalidate_ || allows_outdated_times_ ? std::min(count, kMinBusyLookupCount) : count};
}

void DirectoryTimes::RecordChecks(Fid directory, uint32_t check_count) {
  if (Directory* state = check_count > 0 ? directories_.Find(directory) : nullptr) state->check_count += check_count;
}

// The kernel treats the expiry of any dentry as a change of its parent.
Task<bool> DirectoryTimes::InvalidateTimes(Fid directory) {
  if (allows_outdated_times_) co_return true;
  Directory* state = can_invalidate_ ? directories_.Find(directory) : nullptr;
  if (state == nullptr || state->last_name.empty()) co_return false;
  const int error_number = co_await notifier_.ExpireEntry(directory, state->last_name, GetNow() + kLockTimeout);
  if (error_number == 0) directories_.Update(directory).request_interval = {};
  co_return error_number == 0;
}

}  // namespace firn
