// The parts of the mount's classes that a takeover needs beyond a list of fields.

#include <fcntl.h>

#include "client/state_archive.h"
#include "fuse/dispatcher.h"

namespace firn {

void KernelCache::SetGranting(bool is_granting) {
  is_granting_ = is_granting;
  if (is_granting) return;
  for (const Node node : nodes_with_acl_) notifier_.InvalidateAttributes(node);
}

bool KernelCache::HasGrants() {
  PostponeLateGrants();
  const TimePoint now = GetNow();
  return !stale_directories_.empty() ||
         std::ranges::any_of(attributes_, [now](const auto& entry) { return entry.second.GetEndTime() > now; }) ||
         std::ranges::any_of(entries_, [now](const auto& entry) { return !entry.second.HasEnded(now); });
}

// The index is sent as its nodes, in its order, so that the reader compares each key only with the previous one.
void NodeTable::Transfer(StateArchive& archive) {
  std::vector<Node> indexed_nodes;
  indexed_nodes.reserve(nodes_by_key_.size());
  for (const auto& [key, nodes] : nodes_by_key_) indexed_nodes.insert(indexed_nodes.end(), nodes.begin(), nodes.end());
  std::ranges::sort(indexed_nodes);  // A seed must reproduce its simulation.
  archive(nodes_, indexed_nodes, special_files_, root_status_, aliases_, alias_count_);
  if (!archive.IsReading() || archive.HasFailed()) return;
  for (const Node node : indexed_nodes) {
    const auto record = nodes_.find(node);
    if (record == nodes_.end()) return archive.RecordFailure();
    const std::optional<EntryKey>& key = record->second.key;
    if (!key) return archive.RecordFailure();
    IndexNode(node, *key);
  }
}

void CallTable::Transfer(StateArchive& archive) {
  std::map<pid_t, bool> threads;
  VisitRecords([&](const CallRecord& record) {
    if (GetNow() < record.GetRequestTime() + kRetention) threads.try_emplace(record.GetThread());
  });
  archive.TransferEntries(threads, [&](pid_t thread) { archive(*GetRecord(thread)); });
}

void MappingRegistry::Transfer(StateArchive& archive) {
  archive(handle_count_);
  if (archive.IsReading() && handle_count_ > 0) SetLock(F_RDLCK);
}

void MappedPageWriter::Transfer(StateArchive& archive) {
  archive.TransferEntries(files_, [&](Fid fid) { archive(*GetOrCreateFile(fid)); });
}

void DirectoryHandlers::Transfer(StateArchive& archive) {
  archive(last_handle_);
  archive.TransferEntries(streams_, [&](uint64_t handle) {
    std::shared_ptr<DirectoryStream>& stream = streams_[handle];
    Fid fid = stream ? stream->GetFid() : 0;
    pb::Credentials opener = stream ? stream->GetOpener() : pb::Credentials();
    archive(fid, opener);
    if (!stream) stream = std::make_shared<DirectoryStream>(client_, fid, std::move(opener));
    archive(*stream);
  });
}

}  // namespace firn
