#include "client/directory_subscriptions.h"

#include <algorithm>

#include "common/name_hash.h"

namespace firn {
namespace {

constexpr size_t kMaxSubscriptionCount = 128;
constexpr size_t kMaxCandidateCount = 1024;
constexpr size_t kMaxNameCount = 100'000;

constexpr Duration kMissPeriod = 1s;
constexpr Duration kCandidateRetention = 3s;
constexpr Duration kRejectionDuration = 10s;
constexpr Duration kRequestInterval = 20ms;

// In saved lookups. An announcement costs a poll, and the change waits for it.
constexpr int kAnnouncementCost = 4;
constexpr int kMaxBalance = 32;

}  // namespace

DirectorySubscriptions::DirectorySubscriptions(const ClientOptions& options, Duration lease_duration)
    : min_miss_count_(options.misses_before_subscription),
      renewal_margin_(lease_duration / 3),
      subscriptions_(kMaxSubscriptionCount, lease_duration),
      candidates_(kMaxCandidateCount, kCandidateRetention),
      rejected_directories_(kMaxCandidateCount, kRejectionDuration) {}

void DirectorySubscriptions::RecordMiss(Fid directory) {
  Candidate& candidate = candidates_.Update(directory);
  if (candidate.period_end <= GetNow()) candidate = {.period_end = GetNow() + kMissPeriod};
  ++candidate.miss_count;
}

void DirectorySubscriptions::RecordName(Fid directory, std::string_view name) {
  Subscription* subscription = subscriptions_.Find(directory);
  if (subscription == nullptr) return;
  subscription->name_hashes.insert(HashName(name));
  // Most of those names may have been removed since, which a new subscription shows.
  if (subscription->name_hashes.size() > kMaxNameCount) Cancel(directory, *subscription);
}

void DirectorySubscriptions::RecordAnnouncement(Fid directory, std::string_view name) {
  Subscription* subscription = subscriptions_.Find(directory);
  if (subscription == nullptr) return;
  subscription->balance -= kAnnouncementCost;
  if (subscription->balance >= 0) return RecordName(directory, name);
  rejected_directories_.Update(directory);
  Cancel(directory, *subscription);
}

void DirectorySubscriptions::Cancel(Fid directory, const Subscription& subscription) {
  pb::Subscription& cancellation = cancellations_.emplace_back();
  cancellation.set_directory(directory);
  cancellation.set_id(subscription.id);
  subscriptions_.Erase(directory);
}

bool DirectorySubscriptions::IsAbsent(Fid directory, std::string_view name) {
  Subscription* subscription = subscriptions_.Find(directory);
  if (subscription == nullptr || subscription->expiry <= GetNow() + renewal_margin_) return false;
  if (subscription->name_hashes.contains(HashName(name))) return false;
  subscription->balance = std::min(subscription->balance + 1, kMaxBalance);
  return true;
}

void DirectorySubscriptions::PrepareLookup(pb::LookupRequest& request, uint64_t& last_request_id) {
  const Fid directory = request.parent();
  const TimePoint now = GetNow();
  Subscription* subscription = subscriptions_.Find(directory);
  if (subscription == nullptr) {
    const Candidate* candidate = candidates_.Find(directory);
    if (candidate == nullptr || candidate->miss_count < min_miss_count_) return;
    if (rejected_directories_.Find(directory) != nullptr) return;
    candidates_.Erase(directory);
    subscription = &subscriptions_.Update(directory);
    *subscription = {.id = ++last_request_id, .balance = kMaxBalance};
  } else if (now + renewal_margin_ < subscription->expiry || now < subscription->next_request_time ||
             subscription->name_hashes.contains(HashName(request.name()))) {
    return;
  }
  subscription->next_request_time = now + kRequestInterval;
  request.mutable_session()->set_requested_lease_bits(request.session().requested_lease_bits() | pb::LEASE_NAMES);
  request.set_subscription_id(subscription->id);
  request.set_include_name_hashes(subscription->expiry <= now);
}

void DirectorySubscriptions::RecordResponse(const pb::LookupRequest& request, const pb::LookupResponse& response,
                                            bool is_granted, TimePoint expiry) {
  const Fid directory = request.parent();
  Subscription* subscription = subscriptions_.Find(directory);
  if (subscription == nullptr || subscription->id != request.subscription_id()) return;
  if (response.is_subscription_refused()) {
    rejected_directories_.Update(directory);
    return subscriptions_.Erase(directory);
  }
  // A renewal is valid only if the subscription has not lapsed, because names may have been added meanwhile.
  if (!is_granted || (!request.include_name_hashes() && subscription->expiry <= GetNow())) return;
  Subscription renewed = std::move(*subscription);  // The entry may expire before the update.
  renewed.name_hashes.insert(response.name_hashes().begin(), response.name_hashes().end());
  renewed.expiry = std::max(renewed.expiry, expiry);
  subscriptions_.Update(directory) = std::move(renewed);
}

void DirectorySubscriptions::MoveCancellationsTo(pb::PollRequest& request) {
  for (pb::Subscription& cancellation : cancellations_)
    *request.add_cancelled_subscriptions() = std::move(cancellation);
  cancellations_.clear();
}

void DirectorySubscriptions::EvictExpired() { subscriptions_.EvictExpired(kMaxSubscriptionCount); }

void DirectorySubscriptions::Clear() {
  subscriptions_.Clear();
  cancellations_.clear();
}

}  // namespace firn
