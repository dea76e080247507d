#include "meta/lease/handle_table.h"

#include <algorithm>

namespace firn::meta {

void HandleTable::Open(uint64_t session_id, Fid fid, uint64_t sequence) {
  uint64_t& registered_sequence = sequences_[{fid, session_id}];
  registered_sequence = std::max(registered_sequence, sequence);
  session_files_.emplace(session_id, fid);
}

void HandleTable::Close(uint64_t session_id, const pb::Handle& handle) {
  const auto registration = sequences_.find({handle.fid(), session_id});
  if (registration == sequences_.end() || registration->second > handle.sequence()) return;
  sequences_.erase(registration);
  session_files_.erase({session_id, handle.fid()});
  changed_.NotifyAll();
}

void HandleTable::CloseAll(uint64_t session_id) {
  auto file = session_files_.lower_bound({session_id, 0});
  while (file != session_files_.end() && file->first == session_id) {
    sequences_.erase({file->second, session_id});
    file = session_files_.erase(file);
  }
  changed_.NotifyAll();
}

bool HandleTable::IsOpen(Fid fid) const {
  const auto registration = sequences_.lower_bound({fid, 0});
  return registration != sequences_.end() && registration->first.first == fid;
}

bool HandleTable::IsOpenByOther(uint64_t session_id, Fid fid) const {
  auto handle = sequences_.lower_bound({fid, 0});
  if (handle != sequences_.end() && handle->first == std::pair(fid, session_id)) ++handle;
  return handle != sequences_.end() && handle->first.first == fid;
}

std::vector<uint64_t> HandleTable::GetHolders(Fid fid) const {
  std::vector<uint64_t> holders;
  for (auto registration = sequences_.lower_bound({fid, 0});
       registration != sequences_.end() && registration->first.first == fid; ++registration) {
    holders.push_back(registration->first.second);
  }
  return holders;
}

void HandleTable::Unreserve(Fid fid) {
  reservations_.erase(reservations_.find(fid));
  changed_.NotifyAll();
}

}  // namespace firn::meta
