#include "meta/lease/handle_table.h"

#include <algorithm>

namespace firn::meta {
namespace {

// A query can be lost, or ignored at first. The product is the time that a sole writer has to commit its buffer.
constexpr Duration kQueryInterval = 100ms;
constexpr int kMaxQueryCount = 20;

}  // namespace

void HandleTable::Open(uint64_t session_id, Fid fid, uint64_t sequence, pb::WriteMode write_mode) {
  session_files_.emplace(session_id, fid);
  Registration& registration = registrations_[{fid, session_id}];
  registration.sequence = std::max(registration.sequence, sequence);
  // Only a later write mode supersedes this one. An open for reading may have overtaken it.
  if (write_mode == pb::WRITE_NONE || sequence < registration.write_sequence) return;
  registration.write_sequence = sequence;
  if (std::exchange(registration.write_mode, write_mode) != pb::WRITE_SOLE || write_mode == pb::WRITE_SOLE) return;
  registration.query_count = 0;
  changed_.NotifyAll();
}

void HandleTable::Close(uint64_t session_id, const pb::Handle& handle) {
  const auto registration = registrations_.find({handle.fid(), session_id});
  if (registration == registrations_.end()) return;
  if (registration->second.sequence <= handle.sequence()) {
    registrations_.erase(registration);
    session_files_.erase({session_id, handle.fid()});
  } else if (registration->second.write_sequence <= handle.sequence()) {
    // An open for reading has overtaken the close of the writer.
    registration->second = {.sequence = registration->second.sequence};
  }
  changed_.NotifyAll();
}

void HandleTable::CloseAll(uint64_t session_id) {
  auto file = session_files_.lower_bound({session_id, 0});
  while (file != session_files_.end() && file->first == session_id) {
    registrations_.erase({file->second, session_id});
    file = session_files_.erase(file);
  }
  changed_.NotifyAll();
}

bool HandleTable::IsOpen(Fid fid) const {
  const auto registration = registrations_.lower_bound({fid, 0});
  return registration != registrations_.end() && registration->first.first == fid;
}

bool HandleTable::HasOtherWriter(uint64_t session_id, Fid fid) const {
  for (auto handle = registrations_.lower_bound({fid, 0}); handle != registrations_.end() && handle->first.first == fid;
       ++handle) {
    if (handle->first.second != session_id && handle->second.write_mode != pb::WRITE_NONE) return true;
  }
  return false;
}

std::optional<HandleTable::Recall> HandleTable::RecallSoleWriter(uint64_t session_id, Fid fid) {
  for (auto handle = registrations_.lower_bound({fid, 0}); handle != registrations_.end() && handle->first.first == fid;
       ++handle) {
    Registration& registration = handle->second;
    if (handle->first.second == session_id || registration.write_mode != pb::WRITE_SOLE) continue;
    const bool is_query_due = GetNow() >= registration.next_query_time;
    if (is_query_due) {
      ++registration.query_count;
      registration.next_query_time = GetNow() + kQueryInterval;
    }
    if (registration.query_count <= kMaxQueryCount) {
      return Recall{handle->first.second, is_query_due, registration.next_query_time};
    }
    registration.write_mode = pb::WRITE_SHARED;
    registration.query_count = 0;
  }
  return std::nullopt;
}

std::vector<uint64_t> HandleTable::GetHolders(Fid fid) const {
  std::vector<uint64_t> holders;
  for (auto registration = registrations_.lower_bound({fid, 0});
       registration != registrations_.end() && registration->first.first == fid; ++registration) {
    holders.push_back(registration->first.second);
  }
  return holders;
}

void HandleTable::Unreserve(Fid fid) {
  reservations_.erase(reservations_.find(fid));
  changed_.NotifyAll();
}

}  // namespace firn::meta
