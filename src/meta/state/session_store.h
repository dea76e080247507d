#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "meta/state/shard_state.h"

namespace firn::meta {

// The durable sessions of a shard and their stored replies (exactly-once execution). Every replica mirrors them in
// memory, so that dropping old replies needs no scan over deleted keys.
class SessionStore {
 public:
  struct Session {
    pb::SessionRecord record;
    uint64_t lowest_live_request_id = 0;
    absl::btree_map<uint64_t, std::string> replies;  // Request id to serialized StoredReply.
  };

  explicit SessionStore(ShardState& state) : state_(state) {}

  // Builds the mirror from the store.
  void Reload();

  // The session's id is the index of the entry. Does nothing if the session of `request` exists.
  void Open(const pb::OpenSessionRequest& request);
  // Returns the id of the session that `request` has opened, or 0.
  uint64_t FindOpenedSession(const pb::OpenSessionRequest& request) const;
  void Update(const pb::SessionUpdates& updates);
  void Close(uint64_t session_id);

  // The order of iteration differs between processes.
  const absl::flat_hash_map<uint64_t, Session>& GetSessions() const { return sessions_; }
  uint64_t GetClientId(uint64_t session_id) const { return sessions_.at(session_id).record.client_id(); }
  // The session of `command` may have ended.
  ChangeAuthor GetChangeAuthor(const pb::MutateCommand& command) const {
    const auto session = sessions_.find(command.session_id());
    return {command.caller().uid(),
            session == sessions_.end() ? std::string_view() : session->second.record.client_name()};
  }

  // The answer to a request that must not be executed: its stored reply, or a rejection if the session has ended or
  // has abandoned it.
  std::optional<pb::CommandResult> FindEarlierResult(uint64_t session_id, uint64_t request_id) const;

  // Requires that FindEarlierResult found nothing.
  void StoreResult(const pb::MutateCommand& command, const pb::CommandResult& result);

 private:
  void AddRecord(uint64_t session_id, pb::SessionRecord record);
  void DropRepliesBelow(uint64_t session_id, Session& session, uint64_t request_id);

  ShardState& state_;
  absl::flat_hash_map<uint64_t, Session> sessions_;
  absl::btree_map<std::pair<uint64_t, uint64_t>, uint64_t> session_ids_;  // By client_id and open_request_id.
};

}  // namespace firn::meta
