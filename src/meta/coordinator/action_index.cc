#include "meta/coordinator/action_index.h"

#include <algorithm>

#include "cluster/hsm_methods.h"
#include "data/data_methods.h"

namespace firn::meta::hsm {
namespace {

constexpr Duration kRetryDelayStep = 250ms;
constexpr uint32_t kMaxRetryDelaySteps = 8;
// A node whose disk fails for some seconds should not use up the attempts of an archive.
constexpr Duration kIoErrorDelay = 1s;
// Until then the chunks of this and of earlier attempts may take the space that the restore was admitted for.
constexpr Duration kFullDiskDelay = kFenceDelay + 3s;

Duration GetRetryDelay(const pb::Action& action) {
  if (action.last_error() == pb::NO_SPACE && GetCurrentKind(action) == pb::ACTION_RESTORE) return kFullDiskDelay;
  if (action.last_error() == pb::IO_ERROR)
    return kIoErrorDelay * (1 << std::min(action.failure_count(), kMaxRetryDelaySteps));
  return kRetryDelayStep * std::min(action.attempt(), kMaxRetryDelaySteps);
}

}  // namespace

void ActionIndex::Update(Fid fid, const pb::Action* action, TimePoint now) {
  Entry previous;
  if (const auto iterator = entries_.find(fid); iterator != entries_.end()) {
    previous = iterator->second;
    Detach(fid, iterator->second);
    entries_by_age_.erase({previous.priority == Priority::kBlockedReader, previous.action_id, fid});
    if (previous.is_admitted) admitted_bytes_ -= previous.required_space;
    if (previous.is_admitted || previous.priority == Priority::kArchive) pending_file_bytes_ -= previous.size;
    if (previous.priority == Priority::kArchive) --archive_count_;
    if (action == nullptr) entries_.erase(iterator);
  }
  if (action == nullptr) return;

  Entry& entry = entries_[fid] = MakeEntry(*action);
  entries_by_age_.emplace(entry.priority == Priority::kBlockedReader, entry.action_id, fid);
  if (entry.priority == Priority::kArchive) {
    ++archive_count_;
    pending_file_bytes_ += entry.size;
  } else if (action->mover() != 0 || (previous.is_admitted && previous.action_id == entry.action_id)) {
    Admit(entry);
  } else if (HasBacklog() || !TryAdmit(entry)) {
    AddToBacklog(fid, entry, previous.state == State::kWaitingForSpace ? previous.deadline : now);
    return;
  }
  const bool is_same_attempt = entry.action_id == previous.action_id && entry.attempt == previous.attempt;
  const auto start_or_keep_timer = [&](State state, Duration duration) {
    StartTimer(fid, entry, state, is_same_attempt && previous.state == state ? previous.deadline : now + duration);
  };
  if (action->mover() != 0) {
    start_or_keep_timer(State::kRunning, kClaimTimeout);
  } else if (action->last_error() != pb::OK && !(is_same_attempt && previous.state == State::kQueued)) {
    start_or_keep_timer(State::kDelayed, GetRetryDelay(*action));
  } else {
    Enqueue(fid, entry, now);
  }
}

void ActionIndex::TakeRestores(const pb::ClaimRestoresRequest& request, pb::ClaimCommand& command) {
  while (command.items_size() < kMaxClaimsPerCall) {
    const std::optional<RestoreKey> key = FindRestore(request.volume(), Priority::kBlockedReader, 0);
    if (!key) break;
    Take(std::get<3>(*key), command);
  }
  for (uint32_t count = 0; count < request.max_count() && command.items_size() < kMaxClaimsPerCall; ++count) {
    const std::optional<RestoreKey> key = FindRestore(request.volume(), Priority::kRestore, request.begin_offset());
    if (!key || std::get<2>(*key) >= request.end_offset()) break;
    Take(std::get<3>(*key), command);
  }
}

void ActionIndex::TakeArchives(const pb::ClaimArchivesRequest& request, pb::ClaimCommand& command) {
  const uint32_t uid = request.uid();
  const auto max_count = std::min<uint32_t>(request.max_count(), kMaxClaimsPerCall);
  const auto is_of_user = [&](auto iterator) {
    return iterator != archive_queue_.end() && std::get<0>(*iterator) == uid;
  };
  const ArchiveKey first_key{uid, 0, 0, 0};
  ArchiveKey& cursor = archive_cursors_.try_emplace(uid, first_key).first->second;
  uint64_t byte_count = 0;
  for (uint32_t count = 0; count < max_count && byte_count < request.max_bytes(); ++count) {
    auto iterator = archive_queue_.lower_bound(cursor);
    if (!is_of_user(iterator)) iterator = archive_queue_.lower_bound(first_key);
    if (!is_of_user(iterator)) {
      archive_cursors_.erase(uid);
      return;
    }
    cursor = *iterator;
    byte_count += Take(std::get<3>(cursor), command);
  }
}

std::optional<uint64_t> ActionIndex::FindNextOffset(uint64_t volume, uint64_t begin_offset) const {
  const std::optional<RestoreKey> key = FindRestore(volume, Priority::kRestore, begin_offset);
  return key ? std::optional(std::get<2>(*key)) : std::nullopt;
}

bool ActionIndex::Renew(const pb::ObjectId& attempt, TimePoint now) {
  const auto iterator = entries_.find(attempt.fid());
  if (iterator == entries_.end()) return false;
  Entry& entry = iterator->second;
  if (entry.state != State::kRunning || entry.action_id != attempt.action_id() || entry.attempt != attempt.attempt()) {
    return false;
  }
  Detach(attempt.fid(), entry);
  StartTimer(attempt.fid(), entry, State::kRunning, now + kClaimTimeout);
  return true;
}

std::vector<pb::ObjectId> ActionIndex::HandleTimers(TimePoint now, size_t max_count) {
  std::vector<pb::ObjectId> expired_attempts;
  while (GetNextTimer() <= now && expired_attempts.size() < max_count) {
    const Fid fid = timers_.begin()->second;
    Entry& entry = entries_.at(fid);
    const bool is_running = entry.state == State::kRunning;
    Detach(fid, entry);
    if (is_running) {
      expired_attempts.push_back(ObjectId{fid, entry.action_id, entry.attempt}.ToProto());
      StartTimer(fid, entry, State::kRunning, now + kRenewInterval);
    } else {
      Enqueue(fid, entry, now);
    }
  }
  return expired_attempts;
}

bool ActionIndex::IsPending(const pb::ActionReference& action) const {
  const auto iterator = entries_.find(action.fid());
  return iterator != entries_.end() &&
         (iterator->second.action_id == action.action_id() || iterator->second.archive_id == action.action_id());
}

std::optional<Fid> ActionIndex::FindOldestAction(bool has_blocked_reader) const {
  const auto iterator = entries_by_age_.lower_bound({has_blocked_reader, 0, 0});
  if (iterator == entries_by_age_.end() || std::get<0>(*iterator) != has_blocked_reader) return std::nullopt;
  return std::get<2>(*iterator);
}

std::vector<Fid> ActionIndex::ListActions(pb::QueueSection section, std::optional<pb::QueueCursor>& cursor,
                                          size_t max_count, size_t search_limit) const {
  const auto is_in_section = [section](const Entry& entry) {
    if (section == pb::QUEUE_RUNNING) return entry.state == State::kRunning;
    if (section == pb::QUEUE_BLOCKED_READERS) return entry.priority == Priority::kBlockedReader;
    return (entry.priority == Priority::kArchive) == (section == pb::QUEUE_ARCHIVES);
  };
  // Merges both halves of entries_by_age_, so that a restore keeps its position when it gets a blocked reader.
  const auto get_order = [](const AgeKey& key) { return std::pair(std::get<1>(key), std::get<2>(key)); };
  const auto others_end = entries_by_age_.lower_bound({true, 0, 0});
  auto other = section == pb::QUEUE_BLOCKED_READERS
                   ? others_end
                   : entries_by_age_.upper_bound({false, cursor->action_id(), cursor->fid()});
  auto reader = entries_by_age_.upper_bound({true, cursor->action_id(), cursor->fid()});
  std::vector<Fid> fids;
  for (size_t count = 0; other != others_end || reader != entries_by_age_.end(); ++count) {
    if (count == search_limit || fids.size() == max_count) return fids;
    const bool takes_other =
        other != others_end && (reader == entries_by_age_.end() || get_order(*other) < get_order(*reader));
    const auto [action_id, fid] = get_order(takes_other ? *other++ : *reader++);
    cursor->set_action_id(action_id);
    cursor->set_fid(fid);
    if (is_in_section(entries_.at(fid))) fids.push_back(fid);
  }
  cursor.reset();
  return fids;
}

void ActionIndex::ListDemands(TimePoint now, size_t limit, pb::DemandReport& report) const {
  ListOnlineDemands(now, limit, limit, [](NodeId, uint64_t) { return true; }, report);
}

void ActionIndex::ListOnlineDemands(TimePoint now, size_t limit, size_t search_limit,
                                    FunctionRef<bool(NodeId, uint64_t)> is_online, pb::DemandReport& report) const {
  const auto is_volume_online = [&](const auto& volume) { return is_online(volume.first, volume.second); };
  auto iterator = demands_by_age_.begin();
  while (iterator != demands_by_age_.end()) {
    const Priority priority = std::get<0>(*iterator);
    const uint32_t uid = std::get<1>(*iterator);
    const auto end = demands_by_age_.lower_bound({priority, uid, std::get<2>(*iterator), TimePoint::max(), {}});
    for (size_t count = 0, index = 0; count < limit && index < search_limit && iterator != end; ++index, ++iterator) {
      const Volumes& volumes = std::get<4>(*iterator);
      if (!volumes.empty() && std::ranges::none_of(volumes, is_volume_online)) continue;
      ++count;
      pb::Demand& demand = *report.add_demands();
      demand.set_uid(uid);
      demand.set_has_blocked_reader(priority == Priority::kBlockedReader);
      const Demand& totals = demands_.at({priority, uid, volumes});
      demand.set_byte_count(totals.byte_count);
      demand.set_max_action_size(totals.max_action_size);
      demand.set_age_ms(ToMilliseconds(now - std::get<3>(*iterator)));
      for (const auto& [node, id] : volumes) {
        if (!is_online(node, id)) continue;
        pb::Volume& volume = *demand.add_volumes();
        volume.set_node(node);
        volume.set_id(id);
      }
    }
    iterator = end;
  }
}

size_t ActionIndex::AdmitRestores(TimePoint now, size_t max_count, pb::Overtaking overtaking) {
  const auto try_admit = [&](std::optional<Fid> fid) {
    if (!fid || !TryAdmit(entries_.at(*fid))) return false;
    Detach(*fid, entries_.at(*fid));
    Enqueue(*fid, entries_.at(*fid), now);
    return true;
  };
  size_t count = 0;
  while (count < max_count && HasBacklog() &&
         (try_admit(std::get<2>(*backlog_.begin())) ||
          (overtaking != pb::OVERTAKING_NONE && try_admit(FindSmallestWaiter(Priority::kBlockedReader))) ||
          (overtaking == pb::OVERTAKING_ALL && try_admit(FindSmallestWaiter(Priority::kRestore))))) {
    ++count;
  }
  return count;
}

void ActionIndex::ListRestores(const pb::Demand& demand, size_t max_count,
                               google::protobuf::RepeatedPtrField<pb::ActionReference>& restores) const {
  const uint64_t volume = demand.volumes(0).id();
  for (auto key = restore_queue_.lower_bound({volume, Priority::kBlockedReader, 0, 0});
       key != restore_queue_.end() && std::get<0>(*key) == volume && std::cmp_less(restores.size(), max_count); ++key) {
    const Entry& entry = entries_.at(std::get<3>(*key));
    if (!std::ranges::equal(entry.locations, demand.volumes(), {}, &Location::volume, &pb::Volume::id)) continue;
    pb::ActionReference& restore = *restores.Add();
    restore.set_fid(std::get<3>(*key));
    restore.set_action_id(entry.action_id);
  }
}

void ActionIndex::SuspendRestore(Fid fid) {
  Entry& entry = entries_.at(fid);
  if (entry.state != State::kQueued) return;
  Detach(fid, entry);
  admitted_bytes_ -= entry.required_space;
  pending_file_bytes_ -= entry.size;
  entry.is_admitted = false;
  entry.state = State::kSuspended;
  suspended_fids_.insert(fid);
}

size_t ActionIndex::ResumeRestores(TimePoint now, size_t max_count) {
  size_t count = 0;
  for (; count < max_count && !suspended_fids_.empty(); ++count) {
    const Fid fid = *suspended_fids_.begin();
    Detach(fid, entries_.at(fid));
    AddToBacklog(fid, entries_.at(fid), now);
  }
  return count;
}

void ActionIndex::ListOversizedRestores(uint64_t max_size, size_t max_count,
                                        google::protobuf::RepeatedPtrField<pb::ActionReference>& restores) const {
  for (const auto& [priority, action_id, fid] : backlog_) {
    if (std::cmp_equal(restores.size(), max_count) || entries_.at(fid).required_space <= max_size) return;
    pb::ActionReference& restore = *restores.Add();
    restore.set_fid(fid);
    restore.set_action_id(action_id);
  }
}

pb::SpaceReport::Backlog ActionIndex::GetBacklog(TimePoint now) const {
  pb::SpaceReport::Backlog backlog;
  if (!HasBacklog()) return backlog;
  const Entry& next = entries_.at(std::get<2>(*backlog_.begin()));
  backlog.set_reader_bytes(reader_backlog_bytes_);
  backlog.set_bulk_bytes(bulk_backlog_bytes_);
  backlog.set_next_size(next.required_space);
  if (const auto fid = FindSmallestWaiter(Priority::kBlockedReader))
    backlog.set_min_reader_size(entries_.at(*fid).required_space);
  if (const auto fid = FindSmallestWaiter(Priority::kRestore))
    backlog.set_min_bulk_size(entries_.at(*fid).required_space);
  backlog.set_next_wait_ms(ToMilliseconds(now - next.deadline));
  return backlog;
}

bool ActionIndex::IsWaitingForSpace(Fid fid) const {
  const auto iterator = entries_.find(fid);
  return iterator != entries_.end() && iterator->second.state == State::kWaitingForSpace;
}

bool ActionIndex::TryAdmit(Entry& entry) {
  if (entry.required_space > restore_allowance_) return false;
  restore_allowance_ -= entry.required_space;
  Admit(entry);
  return true;
}

void ActionIndex::Admit(Entry& entry) {
  admitted_bytes_ += entry.required_space;
  pending_file_bytes_ += entry.size;
  entry.is_admitted = true;
}

std::optional<Fid> ActionIndex::FindSmallestWaiter(Priority priority) const {
  const auto key = backlog_by_size_.lower_bound({priority, 0, 0});
  return key != backlog_by_size_.end() && std::get<0>(*key) == priority ? std::optional(std::get<2>(*key))
                                                                        : std::nullopt;
}

void ActionIndex::AddToBacklog(Fid fid, Entry& entry, TimePoint start_time) {
  entry.state = State::kWaitingForSpace;
  entry.deadline = start_time;
  backlog_.emplace(entry.priority, entry.action_id, fid);
  backlog_by_size_.emplace(entry.priority, entry.required_space, fid);
  GetBacklogBytes(entry) += entry.required_space;
}

ActionIndex::Entry ActionIndex::MakeEntry(const pb::Action& action) {
  Entry entry{.action_id = GetCurrentActionId(action),
              .archive_id = action.archive_id(),
              .size = action.size(),
              .required_space = action.size() - action.unneeded_size(),
              .parent = action.parent(),
              .attempt = action.attempt(),
              .uid = action.archive_uid(),
              .priority = Priority::kArchive};
  if (GetCurrentKind(action) == pb::ACTION_ARCHIVE) return entry;
  entry.uid = action.restore_uid();
  entry.priority = action.has_blocked_reader() ? Priority::kBlockedReader : Priority::kRestore;
  for (const pb::ArchiveLocation& location : action.locations()) {
    entry.locations.push_back({location.node(), location.volume(), location.offset()});
  }
  return entry;
}

ActionIndex::DemandKey ActionIndex::MakeDemandKey(const Entry& entry) {
  Volumes volumes;
  for (const Location& location : entry.locations) volumes.emplace_back(location.node, location.volume);
  return {entry.priority, entry.uid, std::move(volumes)};
}

ActionIndex::DemandAgeKey ActionIndex::MakeDemandAgeKey(const DemandKey& key, TimePoint start_time) {
  const auto& [priority, uid, volumes] = key;
  const Nodes nodes = volumes.empty() ? Nodes() : Nodes(volumes.front().first, volumes.back().first);
  return {priority, uid, nodes, start_time, volumes};
}

void ActionIndex::Enqueue(Fid fid, Entry& entry, TimePoint now) {
  entry.state = State::kQueued;
  if (entry.priority == Priority::kArchive) archive_queue_.emplace(entry.uid, entry.parent, entry.action_id, fid);
  for (const Location& location : entry.locations) {
    restore_queue_.emplace(location.volume, entry.priority, location.offset, fid);
  }
  const auto [iterator, is_new] = demands_.try_emplace(MakeDemandKey(entry), Demand{.start_time = now});
  if (is_new) demands_by_age_.insert(MakeDemandAgeKey(iterator->first, now));
  ++iterator->second.action_count;
  iterator->second.byte_count += entry.size;
  iterator->second.max_action_size = std::max(iterator->second.max_action_size, entry.size);
  ++demand_version_;
}

void ActionIndex::StartTimer(Fid fid, Entry& entry, State state, TimePoint deadline) {
  entry.state = state;
  entry.deadline = deadline;
  timers_.emplace(deadline, fid);
}

// Removes `entry` from the backlog, the queues or the timers.
void ActionIndex::Detach(Fid fid, Entry& entry) {
  const State state = std::exchange(entry.state, State::kTaken);
  if (state == State::kDelayed || state == State::kRunning) timers_.erase({entry.deadline, fid});
  if (state == State::kSuspended) suspended_fids_.erase(fid);
  if (state == State::kWaitingForSpace) {
    backlog_.erase({entry.priority, entry.action_id, fid});
    backlog_by_size_.erase({entry.priority, entry.required_space, fid});
    GetBacklogBytes(entry) -= entry.required_space;
  }
  if (state != State::kQueued) return;

  if (entry.priority == Priority::kArchive) archive_queue_.erase({entry.uid, entry.parent, entry.action_id, fid});
  for (const Location& location : entry.locations) {
    restore_queue_.erase({location.volume, entry.priority, location.offset, fid});
  }
  ++demand_version_;
  const auto iterator = demands_.find(MakeDemandKey(entry));
  Demand& demand = iterator->second;
  demand.byte_count -= entry.size;
  if (--demand.action_count > 0) return;
  demands_by_age_.erase(MakeDemandAgeKey(iterator->first, demand.start_time));
  demands_.erase(iterator);
}

// Returns the action's size.
uint64_t ActionIndex::Take(Fid fid, pb::ClaimCommand& command) {
  Entry& entry = entries_.at(fid);
  Detach(fid, entry);
  pb::ClaimCommand::Item& item = *command.add_items();
  item.set_fid(fid);
  item.set_action_id(entry.action_id);
  return entry.size;
}

std::optional<ActionIndex::RestoreKey> ActionIndex::FindRestore(uint64_t volume, Priority priority,
                                                                uint64_t begin_offset) const {
  const auto iterator = restore_queue_.lower_bound({volume, priority, begin_offset, 0});
  const bool is_found =
      iterator != restore_queue_.end() && std::get<0>(*iterator) == volume && std::get<1>(*iterator) == priority;
  return is_found ? std::optional(*iterator) : std::nullopt;
}

}  // namespace firn::meta::hsm
