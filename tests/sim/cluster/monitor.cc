#include "sim/cluster/monitor.h"

#include <algorithm>
#include <cstring>

#include "archive/archive_methods.h"
#include "archive/volume_format.h"
#include "cluster/cluster_map.h"
#include "cluster/hsm_methods.h"
#include "cluster/map_methods.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "common/checksum.h"
#include "common/coding.h"
#include "common/partitions.h"
#include "data/data_methods.h"
#include "meta/state/deletions.h"
#include "meta/state/inode_encoding.h"
#include "meta/txn/methods.h"
#include "sim/cluster/inventory_checker.h"
#include "sim/cluster/scenario.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

template <typename Request, typename Response>
const Request* MatchRequest(const Message& message, Method<Request, Response> method) {
  return message.method == method.id ? static_cast<const Request*>(message.body) : nullptr;
}

std::optional<ObjectId> GetNamedObject(const std::optional<pb::Inode>& inode) {
  if (!inode || !inode->hsm().has_object()) return std::nullopt;
  ObjectId object = ObjectId::FromProto(inode->hsm().object().id());
  if (object.fid == 0) object.fid = inode->attributes().fid();
  return object;
}

// Decodes a sparse object without the product's SparseMap.
std::string ExpandSparseObject(std::string_view bytes, uint64_t data_size) {
  const auto lengths = ParseStored<pb::RangeLengths>(bytes.substr(data_size));
  std::string content;
  for (int index = 0; index < lengths.lengths_size(); ++index) {
    if (index % 2 == 0) {
      content.append(lengths.lengths(index), '\0');
    } else {
      content.append(bytes.substr(0, lengths.lengths(index)));
      bytes.remove_prefix(std::min(bytes.size(), lengths.lengths(index)));
    }
  }
  return content;
}

// Whether `volume` has bytes that match the checksum of `object` and hold `content`.
bool HasCopy(std::string_view volume, const pb::ArchiveObject& object, const std::string& content) {
  if (!object.has_sparse()) return memmem(volume.data(), volume.size(), content.data(), content.size()) != nullptr;
  const std::string trailer = EncodeCopyTrailer(object.checksum());
  for (size_t end = volume.find(trailer, object.size()); end != volume.npos; end = volume.find(trailer, end + 1)) {
    const std::string_view bytes = volume.substr(end - object.size(), object.size());
    if (ComputeHash(bytes) == object.checksum() && ExpandSparseObject(bytes, object.sparse().data_size()) == content)
      return true;
  }
  return false;
}

bool HasDurableCopy(Process& node, const pb::ArchiveObject& object, const std::string& content) {
  const auto has_copy = [&](const auto& item) {
    return item.first.ends_with(".volume") && HasCopy(item.second, object, content);
  };
  if (std::ranges::any_of(node.GetObjectStore().GetObjects(), has_copy)) return true;
  return std::ranges::any_of(node.GetDisk().TakeImage().files, [&](const auto& file) {
    const PagedBytes& durable = file.second.GetDurable();
    return HasCopy(durable.Read(0, durable.GetSize()), object, content);
  });
}

}  // namespace

Monitor::Monitor(World& world, const ClusterConfig& config, uint32_t max_shard_count, History& history)
    : world_(world), config_(config), history_(history), contents_(config.lease_duration) {
  for (ShardId shard = kFirstShard; shard <= max_shard_count; ++shard) mirrors_.emplace_back(shard);
  for (const NodeId node : ListAllNodes(config, kMetaRole)) {
    world.GetNode(node).GetDisk().SetStoreObserver([this](const std::string& path, const WriteBatch& batch) {
      const ShardId group = std::stoi(path.substr(path.rfind('-') + 1));
      if (group == kMapGroup && !ignores_stores_) maps_.ObserveBatch(batch);
      if (group == kMapGroup) return;
      ignores_stores_ ? ObserveBatchOnWrongDisks(group, batch) : ObserveBatch(group, batch);
    });
  }
  world.GetFabric().SetFilter([this](const Message& message) {
    if (spdlog::should_log(spdlog::level::trace)) spdlog::trace("{}", message.ToString());
    if (message.response_status == nullptr) {
      ObserveRequest(message);
    } else if (message.method == methods::kPoll.id && message.response_status->ok()) {
      CheckPollResponse(message);
    }
    if (message_listener_) message_listener_(message);
    return true;
  });
}

void Monitor::ObserveRequest(const Message& message) {
  const Role source = message.source.GetRole();
  const Role target = message.target.GetRole();
  if (const auto* request = MatchRequest(message, methods::kForward)) return ObserveForwardedRequest(message, *request);
  // A node answers GetClusterMap from memory, and no request waits for the other map methods.
  if (methods::IsMapMethod(message.method)) return;
  if (source == kMoverRole && target == kMetaRole && message.method / 100 != methods::kComplete.id / 100) {
    ReportViolation("a mover called method {}, which is not the coordinator's", message.method);
  }
  // An operator's command has rank 1, although it uses the certificate of a metadata node.
  const bool is_from_shard = source == kMetaRole && message.source.GetNodeId() != 0;
  if (target == kMoverRole || (is_from_shard && target == kDataRole)) {
    ReportViolation("{} waits for {}, which has a lower rank", message.source.GetName(), message.target.GetName());
  }
  if (const auto* request = MatchRequest(message, methods::kMutate)) ObserveMutation(message, *request);
  if (const auto* request = MatchRequest(message, methods::kPrepare)) CheckIntentOrder(message.reactor_key, *request);
  if (const auto* request = MatchRequest(message, methods::kPurgeObjects)) {
    for (const pb::ObjectId& object : request->ids()) CheckPurge(ObjectId::FromProto(object));
  }
}

// Observes the request that `forwarded` carries, as if its caller had sent it to the leader.
void Monitor::ObserveForwardedRequest(const Message& message, const pb::ForwardRequest& forwarded) {
  pb::MutateRequest mutate;
  pb::PrepareRequest prepare;
  google::protobuf::MessageLite* body = nullptr;
  if (forwarded.method() == methods::kMutate.id) body = &mutate;
  if (forwarded.method() == methods::kPrepare.id) body = &prepare;
  FIRN_CHECK(body == nullptr || body->ParseFromString(forwarded.payload()));
  ObserveRequest({message.source, message.target, static_cast<MethodId>(forwarded.method()), message.reactor_key, body,
                  nullptr, forwarded.payload()});
}

void Monitor::ObserveMutation(const Message& message, const pb::MutateRequest& request) {
  const pb::Mutation& mutation = request.mutation();
  uint32_t id = request.caller().gid();
  if (mutation.has_set_lock() || mutation.set_attributes().has_mtime()) return;
  if (mutation.has_set_quota() || mutation.has_set_project()) return;
  if (mutation.has_update_directory() && !mutation.update_directory().has_set_attributes()) return;
  if (mutation.has_hsm()) {
    if (mutation.hsm().verb() == pb::HSM_CANCEL) cancelled_files_.insert(mutation.hsm().files(0).fid());
    return;
  }
  if (mutation.has_commit_write()) {
    if (mutation.commit_write().has_compacted_layout_generation()) {
      ++compaction_count_;
      return;
    }
    id = writers_.at({&message.source, mutation.commit_write().fid()});
    history_.at(id - 1).precedes_other_changes = mutation.commit_write().precedes_other_changes();
  }
  const RequestKey key(message.reactor_key, request.session().session_id(), request.request_id());
  operation_ids_.emplace(key, id);
}

// The directory-move lock comes first, then intents in ascending shard order, and the coordinator's own keys last. A
// new inode has no key for which anything could wait, and a prepare with no_wait waits for nothing.
void Monitor::CheckIntentOrder(ShardId shard, const pb::PrepareRequest& request) {
  if (request.no_wait() || std::ranges::all_of(request.steps(), &pb::Step::has_create_inode)) return;
  const pb::TransactionId& id = request.transaction();
  const bool is_move_lock = std::ranges::any_of(request.steps(), &pb::Step::has_lock_directory_moves);
  auto& ranks = prepared_shards_[{id.shard(), id.term(), id.sequence()}];
  const auto part = ranks.emplace(request.part(), is_move_lock ? 0 : shard).first;
  if (part->second >= id.shard() || (part != ranks.begin() && std::prev(part)->second >= part->second)) {
    ReportViolation("a transaction takes shard {} out of order: {}", shard, request.ShortDebugString());
  }
}

// A poll needs the leader's read lease, like a read. Polls are frequent enough to find a lease that outlasts its term,
// whereas a read would also have to race with a change.
void Monitor::CheckPollResponse(const Message& message) {
  const uint64_t term = static_cast<const pb::PollResponse*>(message.body)->term();
  auto& first_response_times = first_poll_response_times_[message.reactor_key];
  first_response_times.try_emplace(term, world_.GetNow());
  const auto later_term = first_response_times.upper_bound(term);
  if (later_term != first_response_times.end() && later_term->second < message.handler_start_time) {
    ReportViolation("shard {} used a read lease of term {} after one of term {}", message.reactor_key, term,
                    later_term->first);
  }
}

// A shard whose old disks lack nothing serves, and its policy may archive a dirty file, as it would on the right disks.
void Monitor::ObserveBatchOnWrongDisks(ShardId shard, const WriteBatch& batch) {
  for (const WriteBatch::Operation& change : batch.operations) {
    if (change.kind != WriteBatch::Kind::kPut || static_cast<meta::Table>(change.key.front()) != meta::Table::kInode)
      continue;
    const std::optional<pb::Inode> right_inode = GetMirror(shard).FindInode(meta::GetKeyInteger(change.key, 0));
    if (!right_inode || !right_inode->attributes().is_dirty() || right_inode->attributes().is_released()) continue;
    const auto hsm = meta::DecodeInode(change.value).hsm();
    if (!hsm.has_object() || hsm.archived_data_version() != right_inode->attributes().data_version()) continue;
    superseded_objects_.emplace(*GetNamedObject(right_inode), shard);
  }
}

// The mirror holds only committed entries, so the entry that dropped the object is durable.
void Monitor::CheckPurge(const ObjectId& object) {
  if (ignores_stores_ && superseded_objects_.contains(object)) {
    purging_shards_on_wrong_disks_.insert(superseded_objects_.at(object));
    named_objects_.erase(object);
    return;
  }
  const Fid owner = object_owners_.contains(object) ? object_owners_.at(object) : object.fid;
  if (GetNamedObject(GetMirror(GetShard(owner)).FindInode(owner)) == object) {
    ReportViolation("purge of the archive copy that file {} still names", FormatFid(owner));
  }
  purged_objects_.insert(object);
}

// A one-round commit takes effect when its last intent is applied. Only its decision shows that it has committed.
std::optional<const Operation*> Monitor::ObserveOneRoundCommit(ShardId shard, const WriteBatch& batch) {
  for (const WriteBatch::Operation& change : batch.operations) {
    if (change.kind != WriteBatch::Kind::kPut) continue;
    const auto table = static_cast<meta::Table>(change.key.front());
    if (table == meta::Table::kIntent) {
      const auto intent = ParseStored<pb::PrepareRequest>(change.value);
      intent_operation_ids_[{shard, change.key}] = intent.caller().gid();
      if (!intent.no_wait()) continue;
      const pb::TransactionId& id = intent.transaction();
      OneRoundCommit& commit = one_round_commits_[{id.shard(), id.term(), id.sequence()}];
      commit.last_intent_time = world_.GetNow();
      if (intent.has_staging()) commit.request = {shard, intent.staging().session_id(), intent.origin().request_id()};
    } else if (table == meta::Table::kDecision) {
      const pb::TransactionId id = ParseStored<pb::Decision>(change.value).transaction();
      const auto commit = one_round_commits_.find({id.shard(), id.term(), id.sequence()});
      if (commit == one_round_commits_.end()) continue;
      return ObserveReply(commit->second.request, {}, commit->second.last_intent_time);
    }
  }
  return std::nullopt;
}

void Monitor::ObserveBatch(ShardId shard, const WriteBatch& batch) {
  ShardMirror& mirror = mirrors_[shard - kFirstShard];
  if (!mirror.CheckBatch(batch)) return;
  std::map<Fid, std::optional<pb::Inode>> earlier_inodes;
  const std::optional<const Operation*> one_round_cause = ObserveOneRoundCommit(shard, batch);
  const Operation* cause = one_round_cause.value_or(nullptr);
  const Operation* intent_cause = nullptr;
  for (const WriteBatch::Operation& change : batch.operations) {
    const auto table = static_cast<meta::Table>(change.key.front());
    if (table == meta::Table::kInode) {
      const Fid fid = meta::GetKeyInteger(change.key, 0);
      earlier_inodes.emplace(fid, mirror.FindInode(fid));
    } else if (table == meta::Table::kIntent && change.kind == WriteBatch::Kind::kDelete) {
      const auto id = intent_operation_ids_.extract({shard, change.key});
      if (id && id.mapped() != 0) intent_cause = &history_.at(id.mapped() - 1);
    } else if (table == meta::Table::kDetachedObject && change.kind == WriteBatch::Kind::kPut) {
      // From the expiry on, the purge may start at any moment.
      const Fid owner = ParseStored<pb::DetachedObject>(change.value).owner();
      if (owner != 0 && mirror.HasObjectExpired(change.key)) {
        ReportViolation("file {} was undeleted with an archive copy that had expired", FormatFid(owner));
      }
    } else if (table == meta::Table::kDeletion && change.kind == WriteBatch::Kind::kPut) {
      undeletes_.AddName(shard, meta::DecodeDeletionKey(change.key), world_.GetNow());
    } else if (table == meta::Table::kReply && change.kind == WriteBatch::Kind::kPut && !one_round_cause) {
      cause = ObserveReply({shard, meta::GetKeyInteger(change.key, 0), meta::GetKeyInteger(change.key, 1)},
                           ParseStored<pb::StoredReply>(change.value).result(), world_.GetNow());
    }
  }
  const Fid count_cursor = mirror.GetHeader().usage().count_cursor();
  mirror.Apply(batch);
  if (mirror.FollowGeneration()) {
    mirror.ScanTable(meta::Table::kInode, [&](std::string_view key, std::string_view /*value*/) {
      attributes_.AddVersion(mirror.FindInode(meta::GetKeyInteger(key, 0))->attributes(), nullptr);
    });
  }
  // The indexes stay wrong after a faulty entry, so a sample of the entries is enough.
  if (++batch_count_ % 8 == 0) CheckInventoryIndexes(shard, mirror);
  if (!earlier_inodes.empty() || count_cursor != UINT64_MAX) usage_.CheckUsage(shard);
  for (const auto& [fid, earlier_inode] : earlier_inodes) {
    const std::optional<pb::Inode> inode = mirror.FindInode(fid);
    CheckInodeChange(fid, earlier_inode, inode);
    if (!inode) continue;
    const bool is_split = inode->attributes().has_partitions();
    if (is_split && earlier_inode && !earlier_inode->attributes().has_partitions()) ++split_count_;
    attributes_.AddVersion(inode->attributes(), is_split && cause == nullptr ? intent_cause : cause);
    usage_.RecordProject(*inode, world_.GetNow());
  }
}

const Operation* Monitor::ObserveReply(const RequestKey& key, const pb::CommandResult& result, TimePoint apply_time) {
  const auto id = operation_ids_.find(key);
  if (id == operation_ids_.end()) return nullptr;
  Operation& operation = history_.at(id->second - 1);
  const uint64_t new_size = IsContentChange(operation.kind) ? contents_.GetContentAfter(operation).size() : 0;
  usage_.CheckEnforcement(std::get<0>(key), operation, new_size, result.error());
  if (result.error() != pb::OK) return nullptr;
  // The item of a commit is the result of its set_times.
  const auto& items = result.mutate().items();
  if (!IsContentChange(operation.kind) && !items.empty() && items[0].error() != pb::OK) return nullptr;
  if (operation.applied_at) ReportViolation("applied twice: {}", operation.ToString());
  operation.applied_at = apply_time;
  if (operation.kind == OperationKind::kCreate || operation.kind == OperationKind::kMakeDirectory) {
    operation.fid = result.mutate().attributes().fid();
  }
  if (operation.kind == OperationKind::kUndelete) {
    operation.fid = items.empty() ? result.mutate().attributes().fid() : items[0].fid();
    undeletes_.Apply(operation);
  }
  if (IsContentChange(operation.kind)) contents_.Apply(operation);
  return &operation;
}

void Monitor::CheckInodeChange(Fid fid, const std::optional<pb::Inode>& before, const std::optional<pb::Inode>& after) {
  const pb::Attributes old_state = before.value_or(pb::Inode()).attributes();
  const pb::Attributes new_state = after.value_or(pb::Inode()).attributes();
  spdlog::debug("inode {}: {}", FormatFid(fid), after ? after->ShortDebugString() : "deleted");
  if (new_state.link_count() == 0) {
    deleted_files_.insert(fid);
    if (old_state.link_count() != 0) undeletes_.AddFile(old_state);
    if (new_state.action() != pb::ACTION_NONE) ReportViolation("deleted file {} has an action", FormatFid(fid));
  } else if (deleted_files_.contains(fid)) {
    ReportViolation("deleted file {} was resurrected", FormatFid(fid));
  }
  if (const auto object = GetNamedObject(after)) {
    if (purged_objects_.contains(*object))
      ReportViolation("file {} names an archive copy that was purged", FormatFid(fid));
    const Fid owner = std::exchange(object_owners_[*object], fid);
    if (owner != 0 && owner != fid && !deleted_files_.contains(owner)) {
      ReportViolation("files {} and {} name the same archive copy", FormatFid(owner), FormatFid(fid));
    }
  }
  if (const auto object = GetNamedObject(after)) named_objects_.insert(*object);
  if (GetNamedObject(after)) archived_files_.insert(fid);
  if (!before && new_state.is_released()) released_files_.insert(fid);
  if (old_state.action() != pb::ACTION_RESTORE && new_state.action() == pb::ACTION_RESTORE) ++begun_restore_count_;
  if (!before || !after) return;
  const ErrorCode failure = after->hsm().restore_failure().error();
  if (failure != pb::OK && failure != pb::CANCELED && failure != pb::STALE &&
      !(failure == pb::NO_SPACE && was_disk_full_)) {
    ReportViolation("the restore of file {} failed although an archive copy was intact", FormatFid(fid));
  }
  if (!old_state.is_released() && new_state.is_released()) CheckRelease(*after);
  if (old_state.is_released() && !new_state.is_released() && old_state.data_version() == new_state.data_version()) {
    CheckSwap(old_state, new_state);
  }
}

void Monitor::CheckSwap(const pb::Attributes& before, const pb::Attributes& after) {
  ++swap_count_;
  const bool is_immediate = before.size() == 0 && before.action() != pb::ACTION_RESTORE;
  if (is_immediate) ++begun_restore_count_;
  if ((before.action() != pb::ACTION_RESTORE && !is_immediate) || after.link_count() == 0 ||
      before.size() != after.size() || before.mtime() != after.mtime() || before.ctime() != after.ctime()) {
    ReportViolation("invalid swap from {} to {}", before.ShortDebugString(), after.ShortDebugString());
  }
}

void Monitor::CheckRelease(const pb::Inode& inode) {
  const Fid fid = inode.attributes().fid();
  released_files_.insert(fid);
  const std::string& content = contents_.GetLatest(fid);
  const pb::ArchiveObject& object = inode.hsm().object();
  if (!object.has_sparse() && object.checksum() != ComputeHash(content)) {
    ReportViolation("file {} was released with the archive copy of other content", FormatFid(fid));
  }
  const size_t copy_count = std::ranges::count_if(ListAllNodes(config_, kArchiveRole), [&](NodeId node) {
    return HasDurableCopy(world_.GetNode(node), object, content);
  });
  if (!content.empty() && copy_count < kArchiveCopyCount - (is_archive_damaged_ ? 1 : 0)) {
    ReportViolation("file {} was released with {} durable archive copies", FormatFid(fid), copy_count);
  }
}

void Monitor::CheckRestoreCounters() const {
  int64_t completed_count = 0;
  int64_t ended_count = 0;
  for (const ShardMirror& mirror : mirrors_) {
    const pb::ShardCounters counters = mirror.GetCounters();
    completed_count += counters.restores_completed();
    ended_count += counters.restores_completed() + counters.restores_cancelled() + counters.restores_failed();
  }
  if (ended_count != begun_restore_count_ || completed_count != swap_count_) {
    ReportViolation("{} restores began and {} swapped, but {} are counted as ended and {} as completed",
                    begun_restore_count_, swap_count_, ended_count, completed_count);
  }
}

}  // namespace firn::sim
