#include "cli/import/importer.h"

#include <sys/stat.h>

#include <algorithm>
#include <numeric>

#include <absl/cleanup/cleanup.h>

#include "archive/archive_methods.h"
#include "archive/imported_volume.h"
#include "archive/object_lookup.h"
#include "cli/import/existing_files.h"
#include "cli/import/link_import.h"
#include "cli/output.h"
#include "cluster/placement.h"
#include "cluster/shard_router.h"
#include "common/escape.h"
#include "io/future.h"
#include "runtime/worker_pool.h"

namespace firn {
namespace {

// Longer than a failover or a compaction stall.
constexpr Duration kImportTimeout = 120s;
constexpr size_t kMaxCachedDirectories = 65536;
constexpr uint32_t kImplicitDirectoryMode = 0755;

using Batches = Result<std::vector<ManifestBatch>>;

Task<> ReadAhead(ManifestReader& reader, Future<Batches> batches) {
  batches.Set(co_await RunBlocking([&reader] { return reader.ReadBatches(); }));
}

// The copies on synthetic volumes need no catalog entry.
bool IsStoredCopy(const pb::ArchiveLocation& location) { return !IsSyntheticVolume(location.volume()); }

// Whether both copies are in one failure domain, although an archive could put one into another.
bool SharesDomain(const pb::ClusterMap& map, const pb::Import::File& file) {
  if (file.locations_size() < 2) return false;
  const std::vector<NodeId> first_node = {file.locations(0).node()};
  const auto is_elsewhere = [&](NodeId node) {
    return node != first_node[0] && CountDomainConflicts(map, node, first_node) == 0;
  };
  return !is_elsewhere(file.locations(1).node()) && std::ranges::any_of(map.archive_nodes(), is_elsewhere);
}

// Whether `batch` sets the attributes of the directory of `other`, or of one of its ancestors.
bool ChangesPathOf(const ManifestBatch& batch, const ManifestBatch& other) {
  return batch.owner && (batch.directory.empty() || (other.directory + '/').starts_with(batch.directory + '/'));
}

pb::ArchiveObject MakeObject(Fid fid, const pb::Import::File& file) {
  pb::ArchiveObject object;
  object.mutable_id()->set_fid(fid);
  object.set_size(file.size());
  object.set_checksum(file.checksum());
  *object.mutable_locations() = file.locations();
  AssignSiteVolumes(*object.mutable_locations(), fid);
  return object;
}

}  // namespace

Importer::Importer(Network& network, const ClusterConfig& config, size_t job_count, bool checks_all_objects,
                   bool reapplies)
    : network_(network),
      config_(config),
      job_count_(job_count),
      reapplies_(reapplies),
      checks_all_objects_(checks_all_objects),
      client_(network, config),
      maps_(network, config),
      archive_(ArchiveClient::Create(network, config)),
      records_(client_.GetRouter(), config, kImportTimeout) {
  caller_.timeout = kImportTimeout;
}

Task<Status> Importer::Check(ManifestReader& reader) {
  const Status status = co_await ReadManifest(reader, false);
  checks_all_objects_ = false;
  co_return status;
}

Task<Status> Importer::Import(ManifestReader& reader) {
  const Status status = co_await ReadManifest(reader, true);
  co_await client_.Shutdown();
  co_return status;
}

ImportProgress Importer::GetProgress() const {
  ImportProgress progress = progress_;
  if (!unfinished_lines_.empty()) progress.finished_line_count = *unfinished_lines_.begin() - 1;
  return progress;
}

// A worker thread parses the next lines while this task sends the previous ones.
Task<Status> Importer::ReadManifest(ManifestReader& reader, bool should_import) {
  co_await maps_.FetchLatestMap();
  TaskScope reads;
  TaskScope jobs;
  Status status;
  Batches batches = std::vector<ManifestBatch>();
  do {
    const Future<Batches> next_batches;
    reads.Spawn(ReadAhead(reader, next_batches));
    for (ManifestBatch& batch : *batches) {
      co_await jobs.WaitUntilAtMost(job_count_ - 1);
      status = co_await KeepValidLines(reader, batch);
      if (!failure_.ok()) break;
      if (should_import && (status.ok() || batch.owner || !batch.line_numbers.empty()))
        jobs.Spawn(RunBatch(reader, std::move(batch)));
      if (!status.ok()) break;
    }
    batches = co_await next_batches.Take();
    if (status.ok()) status = batches.status();
  } while (status.ok() && failure_.ok() && !batches->empty());
  co_await jobs.WaitUntilAtMost(0);
  co_return failure_.ok() ? status : failure_;
}

Task<Result<Importer::ObjectSizes>> Importer::FetchObjectSizes(const ManifestReader& reader,
                                                               const ManifestBatch& batch) {
  std::map<NodeId, pb::SiteObjectSizesRequest> requests;
  for (const pb::Import::File& file : batch.request.files()) {
    for (const pb::ArchiveLocation& location : file.locations()) {
      if (!location.has_site_object() || !Contains(maps_.GetMap().archive_nodes(), location.node())) continue;
      // An empty file is never read, and some copytools store no object for it.
      if (file.size() > 0 && (checked_nodes_.insert(location.node()).second || checks_all_objects_))
        requests[location.node()].add_keys(location.site_object().key());
    }
  }
  ObjectSizes sizes;
  for (const auto& [node, request] : requests) {
    const auto response = co_await CallNode(network_, {node}, methods::kGetSiteObjectSizes, request, kImportTimeout);
    if (!response.ok()) {
      co_return reader.MakeLineError(response.code(), batch.first_line_number,
                                     fmt::format("{} cannot look up the objects from this line on: {}",
                                                 FindNode(config_, node)->name, DescribeError(response.status())));
    }
    for (int index = 0; index < std::min(request.keys_size(), response->sizes_size()); ++index) {
      const pb::SiteObjectSizesResponse::Size& entry = response->sizes(index);
      sizes[{node, request.keys(index)}] = entry.has_size() ? std::optional(entry.size()) : std::nullopt;
    }
  }
  co_return sizes;
}

Task<Status> Importer::CheckCopies(const ManifestReader& reader, const pb::Import::File& file, uint64_t line_number,
                                   const ObjectSizes& object_sizes) {
  for (const pb::ArchiveLocation& location : file.locations()) {
    const std::string& node_name = FindNode(config_, location.node())->name;
    if (!Contains(maps_.GetMap().archive_nodes(), location.node())) {
      co_return reader.MakeLineError(
          pb::INVALID_ARGUMENT, line_number,
          fmt::format("node {} takes no copies: it is drained, removed or not yet in use", node_name));
    }
    if (location.has_site_object()) {
      if (const FeatureLevel level = GetFeatureLevel(maps_.GetMap()); level < kSiteObjectsLevel) {
        co_return reader.MakeLineError(
            pb::INVALID_ARGUMENT, line_number,
            fmt::format("an object needs feature level {}, and the cluster has {}; run `firn upgrade finalize`",
                        kSiteObjectsLevel, level));
      }
      const std::string& key = location.site_object().key();
      const auto size = object_sizes.find({location.node(), key});
      if (size == object_sizes.end() || size->second == file.size()) continue;
      co_return reader.MakeLineError(
          pb::INVALID_ARGUMENT, line_number,
          fmt::format("object {} on {}: {}", EscapeName(key), node_name,
                      size->second ? fmt::format("it has {} bytes, but size is {}", *size->second, file.size())
                                   : "it does not exist"));
    }
    if (!IsStoredCopy(location)) continue;
    const auto make_error = [&](ErrorCode code, std::string_view problem) {
      return reader.MakeLineError(
          code, line_number,
          fmt::format("volume imported/{} on {}: {}", GetVolumeNumber(location.volume()), node_name, problem));
    };
    if (!volume_sizes_.contains(location.volume())) {
      const Result<uint64_t> size =
          co_await archive_->GetVolumeSize(location.node(), location.volume(), kRequestTimeout);
      if (!size.ok()) co_return make_error(size.code(), DescribeError(size.status()));
      volume_sizes_[location.volume()] = *size;
    }
    const uint64_t volume_size = volume_sizes_[location.volume()];
    if (location.offset() + file.size() <= volume_size) continue;
    co_return make_error(pb::INVALID_ARGUMENT, volume_size == 0
                                                   ? "the file is missing or empty"
                                                   : fmt::format("it has {} bytes, but the copy ends at offset {}",
                                                                 volume_size, location.offset() + file.size()));
  }
  co_return Status();
}

// Returns the error of the first line that has one, and removes the files from that line on.
Task<Status> Importer::KeepValidLines(const ManifestReader& reader, ManifestBatch& batch) {
  std::vector<int> indexes(batch.line_numbers.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&batch](int index) { return batch.line_numbers[index]; });
  const Result<ObjectSizes> object_sizes = co_await FetchObjectSizes(reader, batch);
  for (const int failed_index : indexes) {
    const uint64_t line_number = batch.line_numbers[failed_index];
    Status status = object_sizes.status();
    if (status.ok())
      status = co_await CheckCopies(reader, batch.request.files(failed_index), line_number, *object_sizes);
    if (status.ok()) continue;
    for (int index = batch.request.files_size() - 1; index >= 0; --index) {
      if (batch.line_numbers[index] >= line_number) batch.request.mutable_files()->DeleteSubrange(index, 1);
    }
    std::erase_if(batch.line_numbers, [line_number](uint64_t other) { return other >= line_number; });
    co_return status;
  }
  co_return Status();
}

Task<> Importer::RunBatch(const ManifestReader& reader, ManifestBatch batch) {
  unfinished_lines_.insert(batch.first_line_number);
  progress_.finished_line_count =
      batch.line_numbers.empty() ? batch.first_line_number : std::ranges::max(batch.line_numbers);
  const Status status = co_await ImportBatch(reader, batch);
  if (status.code() == pb::INVALID_ARGUMENT) {
    // A shard also refuses a node whose drain has begun since the check.
    co_await maps_.FetchLatestMap();
    const Status line_status = co_await KeepValidLines(reader, batch);
    if (failure_.ok()) failure_ = line_status;
  }
  if (status.ok()) {
    unfinished_lines_.erase(batch.first_line_number);
  } else if (failure_.ok()) {
    failure_ = reader.MakeLineError(status.code(), batch.first_line_number,
                                    fmt::format("/{}: {}", EscapeName(batch.directory), DescribeError(status)));
  }
  batch_ended_.NotifyAll();
}

Task<Status> Importer::ImportBatch(const ManifestReader& reader, ManifestBatch& batch) {
  const Result<Fid> parent = co_await PrepareDirectory(batch);
  if (parent.code() == pb::NOT_DIRECTORY) {
    if (batch.owner || batch.link) ReportConflict(reader, batch.first_line_number, parent.status().message());
    for (const uint64_t line_number : batch.line_numbers)
      ReportConflict(reader, line_number, parent.status().message());
    co_return Status();
  }
  FIRN_CO_RETURN_IF_ERROR(parent);
  if (*parent == 0) {
    progress_.skipped_count += batch.request.files_size() + (batch.link ? 1 : 0);
    co_return Status();
  }
  if (batch.owner && IsApplied(*batch.owner)) FIRN_CO_RETURN_IF_ERROR(co_await records_.RecordOwner(batch));
  if (batch.link) co_return co_await ImportLinkBatch(reader, batch, *parent);
  co_return batch.request.files().empty() ? Status() : co_await ImportFileBatch(reader, batch, *parent);
}

Task<Status> Importer::ImportFileBatch(const ManifestReader& reader, ManifestBatch& batch, Fid parent) {
  batch.request.set_parent(parent);
  for (pb::Import::File& file : *batch.request.mutable_files()) {
    file.set_shares_domain(SharesDomain(maps_.GetMap(), file));
    file.set_reapplies(reapplies_ && file.line_hash() != 0);
  }
  Result<std::vector<pb::ItemResult>> items = co_await client_.ImportFiles(caller_, batch.request);
  FIRN_CO_RETURN_IF_ERROR(items);
  const auto existing_objects = co_await CompareExistingFiles(batch.request, *items);
  FIRN_CO_RETURN_IF_ERROR(existing_objects);

  const ShardId record_shard = GetImportShard(config_, batch.directory);
  std::vector<pb::ArchiveObject> stored_objects;
  std::vector<const pb::Import::File*> unrecorded_lines;
  for (int index = 0; index < batch.request.files_size(); ++index) {
    const pb::Import::File& file = batch.request.files(index);
    const pb::ItemResult& item = (*items)[index];
    const bool has_stored_copy = std::ranges::any_of(file.locations(), IsStoredCopy);
    if (item.error() == pb::OK) {
      ++progress_.created_count;
      progress_.created_bytes += file.size();
      if (has_stored_copy) stored_objects.push_back(MakeObject(item.fid(), file));
    } else if (item.error() == pb::NOT_FOUND) {
      ++progress_.skipped_count;
    } else if (item.fid() != 0) {
      ++progress_.unchanged_count;
      const auto object = existing_objects->find({.fid = item.fid()});
      if (has_stored_copy && object != existing_objects->end()) stored_objects.push_back(object->second);
    } else {
      ReportConflict(reader, batch.line_numbers[index],
                     fmt::format("{} exists with other content, attributes or locations, and is left as it is",
                                 EscapeName(file.name())));
      continue;
    }
    // The entry that creates a file records its line on the file's shard.
    if (item.error() != pb::OK || GetShard(item.fid()) != record_shard) unrecorded_lines.push_back(&file);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await records_.RecordLines(batch, std::move(unrecorded_lines)));
  co_return co_await RegisterCopies(std::move(stored_objects));
}

Task<Status> Importer::ImportLinkBatch(const ManifestReader& reader, const ManifestBatch& batch, Fid parent) {
  const auto follows_unfinished_line = [&] { return *unfinished_lines_.begin() < batch.first_line_number; };
  const pb::Import::File& line = batch.link->file;
  const bool may_lack_target = IsApplied(line) && follows_unfinished_line();
  const Status presence = IsApplied(line) ? Status() : (co_await client_.Lookup(caller_, parent, line.name())).status();
  Result<bool> is_new =
      presence.ok() ? co_await ImportLink(client_, caller_, parent, *batch.link) : Result<bool>(presence);
  if (is_new.code() == pb::NOT_FOUND && !IsApplied(line)) {
    ++progress_.skipped_count;
    co_return Status();
  }
  if (is_new.code() == pb::NOT_FOUND && may_lack_target) {
    while (follows_unfinished_line() && failure_.ok()) co_await batch_ended_.Wait();
    FIRN_CO_RETURN_IF_ERROR(failure_);
    is_new = co_await ImportLink(client_, caller_, parent, *batch.link);
  }
  if (is_new.code() == pb::NOT_FOUND || is_new.code() == pb::ALREADY_EXISTS) {
    ReportConflict(reader, batch.first_line_number, DescribeError(is_new.status()));
    co_return Status();
  }
  FIRN_CO_RETURN_IF_ERROR(is_new);
  ++(*is_new ? progress_.created_count : progress_.unchanged_count);
  co_return co_await records_.RecordLines(batch, std::vector(1, &line));
}

Task<Result<std::map<ObjectId, pb::ArchiveObject>>> Importer::CompareExistingFiles(const pb::Import& request,
                                                                                   std::vector<pb::ItemResult>& items) {
  const auto is_existing = [](const pb::ItemResult& item) { return item.error() != pb::OK && item.fid() != 0; };
  std::set<ObjectId> ids;
  for (const pb::ItemResult& item : items) {
    if (is_existing(item)) ids.insert({.fid = item.fid()});
  }
  auto objects = co_await FetchObjects(client_.GetRouter(), std::move(ids), kImportTimeout);
  FIRN_CO_RETURN_IF_ERROR(objects);
  std::vector<Task<Status>> comparisons;
  for (int index = 0; pb::ItemResult & item : items) {
    const pb::Import::File& line = request.files(index++);
    if (!is_existing(item)) continue;
    const auto object = objects->find({.fid = item.fid()});
    if (!HasContentOfLine(object == objects->end() ? nullptr : &object->second, line)) {
      item.clear_fid();
    } else if (!line.only_compares()) {
      comparisons.push_back(CompareAttributes(line, item));
    }
  }
  for (const Status& status : co_await WhenAll(std::move(comparisons))) FIRN_CO_RETURN_IF_ERROR(status);
  co_return objects;
}

// Without a record of `line`, a difference may be a correction of the manifest instead of a user's change.
Task<Status> Importer::CompareAttributes(const pb::Import::File& line, pb::ItemResult& item) {
  const Result<InodeInfo> inode = co_await client_.GetAttributes(caller_, item.fid());
  if (inode.code() != pb::STALE && inode.code() != pb::NOT_FOUND) FIRN_CO_RETURN_IF_ERROR(inode);
  if (!inode.ok() || !HasOwnerAndMode(inode->attributes, line) || inode->attributes.mtime() != line.mtime())
    item.clear_fid();
  co_return Status();
}

void Importer::ReportConflict(const ManifestReader& reader, uint64_t line_number, std::string_view problem) {
  ++progress_.conflict_count;
  PrintError(reader.MakeLineError(pb::ALREADY_EXISTS, line_number, problem).message());
}

// An archive node also finds these copies by itself, at a restore or at its next inventory comparison.
Task<Status> Importer::RegisterCopies(std::vector<pb::ArchiveObject> objects) {
  std::map<NodeId, std::vector<pb::ArchiveObject>> objects_by_node;
  for (const pb::ArchiveObject& object : objects) {
    for (const pb::ArchiveLocation& location : object.locations()) objects_by_node[location.node()].push_back(object);
  }
  for (auto& [node, node_objects] : objects_by_node) {
    FIRN_CO_RETURN_IF_ERROR(co_await archive_->ConfirmCopies(node, std::move(node_objects), kImportTimeout));
  }
  co_return Status();
}

// A new directory inherits from its parent, so a directory's line keeps its order with the lines at and below it.
Task<Result<Fid>> Importer::PrepareDirectory(ManifestBatch& batch) {
  const auto position = preparing_batches_.insert(preparing_batches_.end(), &batch);
  const absl::Cleanup finish = [&] {
    preparing_batches_.erase(position);
    directory_prepared_.NotifyAll();
  };
  const auto conflicts = [&](const ManifestBatch* other) {
    return ChangesPathOf(*other, batch) || ChangesPathOf(batch, *other);
  };
  if (HasLineRecords()) FIRN_CO_RETURN_IF_ERROR(co_await records_.MarkRecordedLines(batch));
  while (std::any_of(preparing_batches_.begin(), position, conflicts)) co_await directory_prepared_.Wait();
  const auto is_applied = [this](const pb::Import::File& line) { return IsApplied(line); };
  const bool sets_owner = batch.owner && IsApplied(*batch.owner);
  const bool adds_names =
      (batch.link && IsApplied(batch.link->file)) || std::ranges::any_of(batch.request.files(), is_applied);
  if (!sets_owner && (batch.owner || !adds_names)) {
    const Result<Fid> existing = co_await FindDirectory(batch);
    if (!existing.ok() || !adds_names) co_return existing;
  }
  // The import may end before SetAttributes, so a private directory is created with its mode.
  const std::optional<uint32_t> mode = sets_owner ? std::optional(batch.owner->mode()) : std::nullopt;
  const Result<Fid> directory = co_await ResolveDirectory(batch.directory, mode);
  if (directory.ok() && sets_owner) FIRN_CO_RETURN_IF_ERROR(co_await SetOwner(*directory, *batch.owner));
  co_return directory;
}

// Returns 0 if it is absent. The directory's own line, if `batch` has it, is one that is not applied.
Task<Result<Fid>> Importer::FindDirectory(const ManifestBatch& batch) {
  const Result<InodeInfo> inode = co_await client_.LookupPath(caller_, batch.directory);
  if (inode.code() != pb::NOT_FOUND && inode.code() != pb::NOT_DIRECTORY) FIRN_CO_RETURN_IF_ERROR(inode);
  const bool exists = inode.ok() && S_ISDIR(inode->attributes.mode());
  if (batch.owner && !(exists && HasOwnerAndMode(inode->attributes, *batch.owner))) ++progress_.skipped_count;
  co_return exists ? inode->attributes.fid() : Fid{0};
}

Task<Status> Importer::SetOwner(Fid directory, const pb::Import::File& line) {
  pb::SetAttributes change;
  change.set_fid(directory);
  change.set_uid(line.uid());
  change.set_gid(line.gid());
  change.set_mode(line.mode());
  change.set_ignores_quotas(true);
  co_return (co_await client_.SetAttributes(caller_, std::move(change))).status();
}

Task<Result<Fid>> Importer::ResolveDirectory(std::string path, std::optional<uint32_t> mode) {
  if (path.empty()) co_return kRootFid;
  if (directories_.size() >= kMaxCachedDirectories) directories_.clear();
  const auto [entry, is_new] = directories_.try_emplace(path, std::make_shared<Directory>());
  const std::shared_ptr<Directory> directory = entry->second;
  if (is_new) {
    directory->fid = co_await CreateDirectory(path, mode);
    directory->resolved.NotifyAll();
  }
  while (!directory->fid) co_await directory->resolved.Wait();
  co_return *directory->fid;
}

// Every directory is placed by a hash. The client's own policy keeps a deep subtree on one shard, which would then take
// all the batches in flight.
Task<Result<Fid>> Importer::CreateDirectory(const std::string& path, std::optional<uint32_t> mode) {
  const size_t name_begin = path.rfind('/') + 1;
  const std::string name = path.substr(name_begin);
  const Result<Fid> parent =
      co_await ResolveDirectory(path.substr(0, std::max<size_t>(name_begin, 1) - 1), std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(parent);
  Result<std::optional<pb::Import::File>> owner = std::optional<pb::Import::File>();
  if (!mode && HasLineRecords()) owner = co_await records_.FindOwner(path);
  FIRN_CO_RETURN_IF_ERROR(owner);
  if (*owner) mode = (*owner)->mode();
  const Result<pb::Attributes> created =
      co_await client_.CreateDirectory(caller_, *parent, name, mode.value_or(kImplicitDirectoryMode),
                                       GetImportShard(config_, path), /*ignores_quotas=*/true);
  if (created.ok() && *owner) FIRN_CO_RETURN_IF_ERROR(co_await SetOwner(created->fid(), **owner));
  if (created.ok()) co_return created->fid();
  if (created.code() != pb::ALREADY_EXISTS) co_return created.status();
  const Result<InodeInfo> existing = co_await client_.LookupForTraversal(caller_, *parent, name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  if (S_ISDIR(existing->attributes.mode())) co_return existing->attributes.fid();
  co_return Status(pb::NOT_DIRECTORY, fmt::format("/{} exists and is not a directory", EscapeName(path)));
}

}  // namespace firn
