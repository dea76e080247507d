#include "meta/state/session_store.h"

#include <algorithm>
#include <limits>

#include "meta/state/history.h"

namespace firn::meta {

void SessionStore::Reload() {
  sessions_.clear();
  session_ids_.clear();
  state_.ScanPrefix(MakeKey(Table::kSession), [this](std::string_view key, std::string_view value) {
    AddRecord(GetKeyInteger(key, 0), ParseStored<pb::SessionRecord>(value));
    return true;
  });
  state_.ScanPrefix(MakeKey(Table::kReply), [this](std::string_view key, std::string_view value) {
    Session& session = sessions_.at(GetKeyInteger(key, 0));
    session.replies.emplace(GetKeyInteger(key, 1), value);
    session.lowest_live_request_id =
        std::max(session.lowest_live_request_id, ParseStored<pb::StoredReply>(value).lowest_live_request_id());
    return true;
  });
}

uint64_t SessionStore::FindOpenedSession(const pb::OpenSessionRequest& request) const {
  if (request.request_id() == 0) return 0;
  const auto position = session_ids_.find({request.client_id(), request.request_id()});
  return position == session_ids_.end() ? 0 : position->second;
}

void SessionStore::AddRecord(uint64_t session_id, pb::SessionRecord record) {
  session_ids_.try_emplace({record.client_id(), record.open_request_id()}, session_id);
  sessions_[session_id].record = std::move(record);
}

void SessionStore::Open(const pb::OpenSessionRequest& request) {
  if (FindOpenedSession(request) != 0) return;
  pb::SessionRecord record;
  record.set_client_id(request.client_id());
  record.set_client_name(request.client_name());
  record.set_client_scope(request.client_scope());
  record.set_highest_feature_level(request.highest_feature_level());
  if (request.session_lease_ms() != 0) record.mutable_times()->set_session_lease_ms(request.session_lease_ms());
  record.set_open_request_id(request.request_id());
  const uint64_t session_id = MakeSessionId(state_, state_.entry_index());
  state_.Put(MakeKey(Table::kSession, session_id), record.SerializeAsString());
  AddRecord(session_id, std::move(record));
}

void SessionStore::Update(const pb::SessionUpdates& updates) {
  for (const pb::SessionUpdates::Update& update : updates.updates()) {
    const auto session = sessions_.find(update.session_id());
    if (session == sessions_.end()) continue;
    *session->second.record.mutable_times() = update.times();
    state_.Put(MakeKey(Table::kSession, update.session_id()), session->second.record.SerializeAsString());
  }
}

void SessionStore::Close(uint64_t session_id) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  DropRepliesBelow(session_id, session->second, std::numeric_limits<uint64_t>::max());
  state_.Delete(MakeKey(Table::kSession, session_id));
  session_ids_.erase({session->second.record.client_id(), session->second.record.open_request_id()});
  sessions_.erase(session);
}

std::optional<pb::CommandResult> SessionStore::FindEarlierResult(uint64_t session_id, uint64_t request_id) const {
  pb::CommandResult result;
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) {
    result.set_error(pb::SESSION_EXPIRED);
  } else if (request_id < session->second.lowest_live_request_id) {
    result.set_error(pb::TIMED_OUT);
  } else if (const auto reply = session->second.replies.find(request_id); reply != session->second.replies.end()) {
    result = ParseStored<pb::StoredReply>(reply->second).result();
  } else {
    return std::nullopt;
  }
  result.set_is_replay(true);
  return result;
}

void SessionStore::StoreResult(const pb::MutateCommand& command, const pb::CommandResult& result) {
  Session& session = sessions_.at(command.session_id());
  session.lowest_live_request_id = std::max(session.lowest_live_request_id, command.lowest_live_request_id());
  DropRepliesBelow(command.session_id(), session, session.lowest_live_request_id);

  pb::StoredReply reply;
  reply.set_lowest_live_request_id(session.lowest_live_request_id);
  *reply.mutable_result() = result;
  const std::string& bytes = session.replies[command.request_id()] = reply.SerializeAsString();
  state_.Put(MakeKey(Table::kReply, command.session_id(), command.request_id()), bytes);
}

void SessionStore::DropRepliesBelow(uint64_t session_id, Session& session, uint64_t request_id) {
  const auto end = session.replies.lower_bound(request_id);
  for (auto reply = session.replies.begin(); reply != end; ++reply) {
    state_.Delete(MakeKey(Table::kReply, session_id, reply->first));
  }
  session.replies.erase(session.replies.begin(), end);
}

}  // namespace firn::meta
