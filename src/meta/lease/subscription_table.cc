#include "meta/lease/subscription_table.h"

#include <algorithm>

namespace firn::meta {
namespace {

constexpr size_t kMaxDirectoryCount = 32'768;
constexpr Duration kRefusalDuration = 10s;
constexpr Duration kSweepInterval = 1s;

}  // namespace

bool SubscriptionTable::CanAdd(Fid directory, uint64_t session_id, TimePoint now) {
  const auto position = directories_.find(directory);
  if (position == directories_.end()) return directories_.size() < kMaxDirectoryCount;
  RemoveExpiredSubscribers(position->second, now);
  const auto& [subscribers, refusal_end] = position->second;
  return std::ranges::count(subscribers, session_id, &Subscriber::session_id) != 0 ||
         (subscribers.size() < kMaxSubscriberCount && refusal_end <= now);
}

void SubscriptionTable::RecordTooLarge(Fid directory, TimePoint now) {
  directories_[directory].refusal_end = now + kRefusalDuration;
}

void SubscriptionTable::Add(Fid directory, Subscriber subscriber) {
  auto& subscribers = directories_[directory].subscribers;
  auto* existing = std::ranges::find(subscribers, subscriber.session_id, &Subscriber::session_id);
  if (existing == subscribers.end()) return subscribers.push_back(subscriber);
  existing->id = std::max(existing->id, subscriber.id);  // The request may be a late duplicate.
  existing->expiry = std::max(existing->expiry, subscriber.expiry);
}

void SubscriptionTable::Cancel(Fid directory, uint64_t session_id, uint64_t id) {
  const auto position = directories_.find(directory);
  if (position == directories_.end()) return;
  auto& subscribers = position->second.subscribers;
  auto* existing = std::ranges::find(subscribers, session_id, &Subscriber::session_id);
  if (existing != subscribers.end() && existing->id <= id) subscribers.erase(existing);
}

std::span<const SubscriptionTable::Subscriber> SubscriptionTable::FindSubscribers(Fid directory, TimePoint now) {
  const auto position = directories_.find(directory);
  if (position == directories_.end()) return {};
  RemoveExpiredSubscribers(position->second, now);
  return position->second.subscribers;
}

void SubscriptionTable::RemoveExpiredSubscribers(Directory& directory, TimePoint now) {
  const auto expired =
      std::ranges::remove_if(directory.subscribers, [now](const Subscriber& each) { return each.expiry <= now; });
  directory.subscribers.erase(expired.begin(), expired.end());
}

void SubscriptionTable::RemoveExpired(TimePoint now) {
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kSweepInterval;
  absl::erase_if(directories_, [now](auto& item) {
    RemoveExpiredSubscribers(item.second, now);
    return item.second.subscribers.empty() && item.second.refusal_end <= now;
  });
}

}  // namespace firn::meta
