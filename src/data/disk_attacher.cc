#include "data/disk_attacher.h"

#include <ranges>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "cluster/disk_paths.h"
#include "common/escape.h"

namespace firn {
namespace {

constexpr std::string_view kDirectoryPrefix = "firn-disk.";
constexpr uint64_t kUnknownId = 0;
constexpr Duration kCheckInterval = 1s;
// For a path to answer. A replay may take longer.
constexpr Duration kAttemptTimeout = 5s;

bool IsDiskDirectory(const std::string& name) { return name.starts_with(kDirectoryPrefix); }

// Without the directory that mkfs creates.
Task<Result<std::vector<std::string>>> ListNames(Disk& disk) {
  Result<std::vector<std::string>> names = co_await disk.ListDirectory(".");
  if (names.ok()) std::erase(*names, "lost+found");
  co_return names;
}

// Whether `disk` has been missing since the loss of the index, or is being replayed.
bool IsUnindexed(DataDisk& disk) {
  return !disk.GetSegments().IsOpen() && (disk.GetRecord().id() == kUnknownId || disk.GetGuard().IsConnected());
}

std::string DescribeContent(const std::vector<std::string>& names) {
  if (names.empty()) return "the directory is empty";
  const auto name = std::ranges::find_if(names, IsDiskDirectory);
  if (name != names.end()) return "the directory has another disk, " + EscapeName(*name);
  return "the directory has other files, such as " + EscapeName(names.front());
}

}  // namespace

DiskAttacher::DiskAttacher(const Environment& environment, ChunkIndex& index, DiskSet& disks)
    : environment_(environment),
      index_(index),
      disks_(disks),
      name_prefix_(fmt::format("{}{}.{}.", kDirectoryPrefix, environment.config.cluster_id, environment.node)) {}

Task<Status> DiskAttacher::Start() {
  DataDisk& data_directory = disks_.GetDisks().at(kDataDirectoryDisk);
  if (data_directory.GetRecord().next_segment() == 1 && disks_.AllowsDisks())
    FIRN_CO_RETURN_IF_ERROR(co_await DetectLostIndex(*environment_.disk, "segments"));
  FIRN_CO_RETURN_IF_ERROR(co_await data_directory.GetSegments().Open());
  FIRN_CO_RETURN_IF_ERROR(co_await data_directory.MeasureSpace());

  std::map<std::string, bool> paths;  // Whether the index has never seen each.
  for (const std::string& path : ListConfiguredDisks(environment_)) paths[path] = true;
  for (const pb::DiskRecord& record : index_.GetDisks() | std::views::values) {
    if (record.state() != pb::DiskRecord::REMOVED || paths.contains(record.path())) paths[record.path()] = false;
  }
  paths.erase(std::string(kDataDirectoryPath));
  for (const auto& [path, is_new] : paths) StartSlot(path, is_new);
  co_await WaitForAttempts();

  may_format_ = true;
  for (const auto& [path, is_new] : paths) {
    if (!is_new || disks_.FindDisk(path) != nullptr) continue;
    if (slots_.contains(path) && slots_.at(path).has_finished_attempt) StartSlot(path, is_new);
  }
  co_await WaitForAttempts();
  has_started_ = true;
  co_return Status();
}

// An empty path may be the mount point of another such disk. The records precede all that the replay adds to the index,
// because a start after a crash could no longer tell that it was lost.
Task<Status> DiskAttacher::DetectLostIndex(Disk& disk, std::string directory) {
  const std::vector<std::string> paths = ListConfiguredDisks(environment_);
  if (std::ranges::all_of(paths, [this](const std::string& path) { return HasRecord(path); })) co_return Status();
  const Result<std::vector<std::string>> names = co_await disk.ListDirectory(std::move(directory));
  if (may_format_ || names.code() == pb::NOT_FOUND || (names.ok() && names->empty())) co_return Status();
  for (const std::string& path : paths) {
    if (HasRecord(path)) continue;
    FIRN_CO_RETURN_IF_ERROR(StoreLevel());
    disks_.AddDisk(kUnknownId, path);
  }
  co_return Status();
}

bool DiskAttacher::HasRecord(uint64_t id) const {
  return std::ranges::count(index_.GetDisks() | std::views::values, id, &pb::DiskRecord::id) > 0;
}

bool DiskAttacher::HasRecord(const std::string& path) const {
  return std::ranges::count(index_.GetDisks() | std::views::values, path, &pb::DiskRecord::path) > 0;
}

Task<> DiskAttacher::WaitForAttempts() {
  const auto is_awaited = [&](const auto& entry) {
    DataDisk* disk = disks_.FindDisk(entry.first);
    const bool is_replaying = disk != nullptr && disk->GetGuard().IsConnected();
    return !entry.second.has_finished_attempt && (is_replaying || GetNow() < entry.second.deadline);
  };
  while (std::ranges::any_of(slots_, is_awaited)) co_await attempt_finished_.Wait(GetNow() + kCheckInterval);
}

void DiskAttacher::StartSlot(const std::string& path, bool may_add_disk) {
  slots_.erase(path);
  Slot& slot = slots_[path];
  slot.may_add_disk = may_add_disk;
  slot.deadline = GetNow() + kAttemptTimeout;
  slot.error = {pb::IO_ERROR, "the directory has not answered yet"};
  slot.tasks.Spawn(WatchPath(path, slot));
}

Task<> DiskAttacher::WatchPath(std::string path, Slot& slot) {
  while (true) {
    DataDisk* disk = disks_.FindDisk(path);
    if (disk != nullptr && disk->GetGuard().IsConnected()) {
      std::ignore = co_await disk->MeasureSpace();
    } else {
      const Status status = co_await AttachDisk(path, slot.may_add_disk);
      if (!status.ok() && status.code() != pb::BUSY && status.message() != slot.error.message())
        spdlog::error("cannot use the disk {}: {}", path, status.message());
      slot.error = status;
      slot.has_finished_attempt = true;
      attempt_finished_.NotifyAll();
    }
    co_await Sleep(GetRandomDuration(kCheckInterval / 2, kCheckInterval));
  }
}

Task<Status> DiskAttacher::AttachDisk(const std::string& path, bool may_add_disk) {
  if (DataDisk* expected = disks_.FindDisk(path)) {
    if (!expected->GetGuard().IsIdle()) co_return expected->GetGuard().GetError();
  } else if (may_add_disk && !path.starts_with('/') && disks_.AllowsDisks()) {
    FIRN_CO_RETURN_IF_ERROR(co_await environment_.disk->CreateDirectory(path));
  }
  Disk& target = environment_.get_data_disk(path);
  const Result<std::vector<std::string>> names = co_await ListNames(target);
  if (!names.ok()) co_return disks_.AllowsDisks() ? names.status() : RequireLevel();
  if (const std::optional<uint64_t> id = FindOwnId(*names); id && !may_format_ && !HasRecord(*id))
    FIRN_CO_RETURN_IF_ERROR(co_await DetectLostIndex(target, GetDirectoryName(*id) + "/segments"));
  const Result<DataDisk*> known_disk = FindKnownDisk(path, *names);
  FIRN_CO_RETURN_IF_ERROR(known_disk);
  DataDisk* disk = *known_disk;
  if (disk == nullptr) {
    if (disks_.FindDisk(path) != nullptr)
      co_return Status(pb::IO_ERROR, DescribeContent(*names) + "; mount the disk, or run `firn disk replace`");
    if (!may_add_disk) co_return Status(pb::IO_ERROR, "the disk was removed or has moved; run `firn disk add`");
    const Result<uint64_t> id = co_await ClaimDisk(path, *names);
    FIRN_CO_RETURN_IF_ERROR(id);
    FIRN_CO_RETURN_IF_ERROR(StoreLevel());
    disk = &disks_.AddDisk(*id, path);
  }
  disk->GetGuard().Connect(target, GetDirectoryName(disk->GetRecord().id()));
  Status status = co_await disk->MeasureSpace();
  if (status.ok()) status = co_await index_.Sync();
  if (status.ok()) status = co_await disk->GetSegments().Open();
  if (!status.ok()) {
    disk->GetGuard().Disconnect(status.message());
    co_return status;
  }
  spdlog::info("attached the disk {}, with {} chunks", path, disk->GetRecord().chunk_count());
  disk->may_have_forgotten_segments = true;
  // The inventory of a start checks all chunks.
  disk->has_returned = has_started_ && disk->GetRecord().chunk_count() > 0;
  disks_.GetChangeNotifier().NotifyAll();
  co_return Status();
}

Result<DataDisk*> DiskAttacher::FindKnownDisk(const std::string& path, const std::vector<std::string>& names) {
  const auto is_present = [&](const DataDisk& disk) {
    return !disk.IsRemoved() && std::ranges::count(names, GetDirectoryName(disk.GetRecord().id())) > 0;
  };
  DataDisk* expected = disks_.FindDisk(path);
  if (expected != nullptr && is_present(*expected)) return expected;
  const auto disks = disks_.GetDisks() | std::views::values;
  const auto found = std::ranges::find_if(disks, is_present);
  if (found == disks.end()) {
    const std::optional<uint64_t> id = FindOwnId(names);
    if (!id || expected == nullptr || expected->GetRecord().id() != kUnknownId) return static_cast<DataDisk*>(nullptr);
    index_.EditDisk(expected->GetNumber(), [&id](pb::DiskRecord& record) { record.set_id(*id); });
    return expected;
  }

  DataDisk& disk = *found;
  const std::string earlier_path = disk.GetRecord().path();
  if (disk.GetGuard().IsConnected() || !disk.GetGuard().IsIdle())
    return Status(pb::IO_ERROR, "the directory has the same disk as " + earlier_path);
  spdlog::warn("the disk of {} is now at {}", earlier_path, path);
  // The earlier path keeps a record, so that it is not formatted if it is a bare mount point now.
  if (expected == nullptr) {
    expected = &disks_.AddDisk(kUnknownId, path);
    disks_.SetState(*expected, pb::DiskRecord::REMOVED);
    slots_.erase(earlier_path);
  }
  index_.SwapDiskPaths(disk.GetNumber(), expected->GetNumber());
  return &disk;
}

std::optional<uint64_t> DiskAttacher::FindOwnId(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    uint64_t id = 0;
    if (name.starts_with(name_prefix_) && absl::SimpleHexAtoi(name.substr(name_prefix_.size()), &id) &&
        name == GetDirectoryName(id))
      return id;
  }
  return std::nullopt;
}

Task<Result<uint64_t>> DiskAttacher::ClaimDisk(const std::string& path, const std::vector<std::string>& names) {
  if (index_.GetDisks().size() > kMaxDiskNumber)
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("the node has had {} disks already", kMaxDiskNumber));
  if (const std::optional<uint64_t> id = FindOwnId(names)) co_return *id;
  if (!names.empty()) co_return Status(pb::INVALID_ARGUMENT, DescribeContent(names) + "; a new disk must be empty");
  FIRN_CO_RETURN_IF_ERROR(RequireLevel());
  if (!may_format_) co_return Status(pb::BUSY, "the node is starting");
  Disk& target = environment_.get_data_disk(path);
  const Result<DiskSpace> space = co_await target.GetSpace();
  FIRN_CO_RETURN_IF_ERROR(space);
  const Status conflict(pb::INVALID_ARGUMENT, "another path of the node leads to the same directory");
  if (space->directory_id != 0 && !claimed_directories_.insert(space->directory_id).second) co_return conflict;
  const absl::Cleanup release = [&] { claimed_directories_.erase(space->directory_id); };
  const Result<std::vector<std::string>> present_names = co_await ListNames(target);
  FIRN_CO_RETURN_IF_ERROR(present_names);
  if (!present_names->empty()) co_return conflict;
  const uint64_t id = GetRandom();
  FIRN_CO_RETURN_IF_ERROR(co_await target.CreateDirectory(GetDirectoryName(id)));
  if (HasRecord(id)) co_return conflict;
  co_return id;
}

// Keeps the programs that know no disks off the data directory.
Status DiskAttacher::StoreLevel() const {
  return environment_.require_feature_level ? environment_.require_feature_level(kDataDisksLevel) : Status();
}

Status DiskAttacher::RequireLevel() const {
  if (disks_.AllowsDisks()) return {};
  return {pb::NOT_SUPPORTED,
          fmt::format("further disks need feature level {}; run `firn upgrade finalize`", kDataDisksLevel)};
}

pb::DiskList DiskAttacher::ListDisks() {
  std::map<std::string, pb::DiskStatus> statuses;
  for (const auto& [path, slot] : slots_) {
    statuses[path].set_path(path);
    statuses[path].set_state("failed");
    statuses[path].set_error(slot.error.message());
  }
  for (DataDisk& disk : disks_.GetDisks() | std::views::values) {
    if (disks_.IsInUse(disk)) statuses[disk.GetRecord().path()] = DescribeDisk(disk);
  }
  pb::DiskList list;
  for (pb::DiskStatus& status : statuses | std::views::values) *list.add_disks() = std::move(status);
  return list;
}

pb::DiskStatus DiskAttacher::DescribeDisk(DataDisk& disk) {
  const pb::DiskRecord& record = disk.GetRecord();
  pb::DiskStatus status;
  status.set_path(record.path());
  status.set_total_bytes(disk.GetTotalBytes());
  status.set_available_bytes(disk.IsWorking() ? disk.GetAvailableBytes() : 0);
  status.set_bytes_used(record.bytes_used());
  status.set_chunk_count(record.chunk_count());
  status.set_bad_chunks_found(disk.GetSegments().GetBadChunkCount());
  if (!disk.GetSegments().IsOpen()) {
    const Status& error = slots_.at(record.path()).error;
    status.set_error((error.ok() ? disk.GetGuard().GetError() : error).message());
  } else if (!disk.IsWorking()) {
    status.set_error(disk.GetSegments().GetWriteMonitor().GetLastError());
  }
  if (!disks_.IsActive(disk)) {
    status.set_state(record.chunk_count() == 0 && disk.pending_bytes == 0 && !IsUnindexed(disk) ? "drained"
                                                                                                : "draining");
  } else if (!disk.IsWorking()) {
    status.set_state("failed");
  } else {
    status.set_state(disk.GetAvailableBytes() < kMaxChunkSize ? "full" : "active");
  }
  return status;
}

Task<Status> DiskAttacher::ChangeDisk(const pb::ChangeDiskRequest& request) {
  using Request = pb::ChangeDiskRequest;
  FIRN_CO_RETURN_IF_ERROR(ValidateDiskPath(request.path()));
  FIRN_CO_RETURN_IF_ERROR(RequireLevel());
  FIRN_CO_RETURN_IF_ERROR(StoreLevel());
  const std::string path = NormalizeDiskPath(request.path());
  DataDisk* disk = disks_.FindDisk(path);
  Status status(pb::INVALID_ARGUMENT, fmt::format("the node has no disk {}; see `firn disk list`", path));
  if (request.action() == Request::ADD) {
    status = co_await AddDisk(path);
  } else if (request.action() == Request::REMOVE && disk == nullptr) {
    if (slots_.erase(path) > 0 || HasRecord(path)) status = {};
  } else if (disk == nullptr) {
    co_return status;
  } else if (request.action() == Request::REMOVE) {
    status = RemoveDisk(*disk, request.is_forced());
  } else if (request.action() == Request::REPLACE) {
    status = co_await ReplaceDisk(path);
  } else if (request.action() == Request::DRAIN) {
    status = DrainDisk(*disk);
  } else {
    disks_.SetState(*disk, pb::DiskRecord::ACTIVE);
    status = {};
  }
  FIRN_CO_RETURN_IF_ERROR(status);
  co_return co_await index_.Sync();
}

Task<Status> DiskAttacher::AddDisk(std::string path) {
  if (path == kDataDirectoryPath) {
    disks_.SetState(disks_.GetDisks().at(kDataDirectoryDisk), pb::DiskRecord::ACTIVE);
    co_return Status();
  }
  if (disks_.FindDisk(path) != nullptr) co_return Status();
  const bool was_watched = slots_.contains(path);
  if (!was_watched && slots_.size() >= kMaxDiskCount)
    co_return Status(pb::INVALID_ARGUMENT, fmt::format("the node has {} disks already", kMaxDiskCount));
  StartSlot(path, /*may_add_disk=*/true);
  const TimePoint deadline = slots_.at(path).deadline;
  while (slots_.contains(path) && !slots_.at(path).has_finished_attempt && co_await attempt_finished_.Wait(deadline)) {
  }
  if (disks_.FindDisk(path) != nullptr) co_return Status();
  if (!slots_.contains(path)) co_return Status(pb::CANCELED, "another command has removed " + path);
  const Status error = slots_.at(path).error;
  if (!was_watched) slots_.erase(path);
  co_return Status(error.code(), fmt::format("{}: {}", path, error.message()));
}

Task<Status> DiskAttacher::ReplaceDisk(std::string path) {
  if (path == kDataDirectoryPath) {
    co_return Status(pb::INVALID_ARGUMENT, "to replace the data directory, start the node with an empty one");
  }
  if (!path.starts_with('/')) FIRN_CO_RETURN_IF_ERROR(co_await environment_.disk->CreateDirectory(path));
  const Result<std::vector<std::string>> names = co_await ListNames(environment_.get_data_disk(path));
  FIRN_CO_RETURN_IF_ERROR(names);
  DataDisk* disk = disks_.FindDisk(path);
  if (disk == nullptr) co_return Status(pb::CANCELED, "another command has removed " + path);
  if (std::ranges::count(*names, GetDirectoryName(disk->GetRecord().id())) > 0)
    co_return Status(pb::INVALID_ARGUMENT, path + " still has the present disk; mount an empty one there first");
  if (!names->empty() && !FindOwnId(*names)) {
    co_return Status(pb::INVALID_ARGUMENT,
                     fmt::format("{}: {}; a new disk must be empty", path, DescribeContent(*names)));
  }
  disks_.SetState(*disk, pb::DiskRecord::REMOVED);
  co_return co_await AddDisk(path);
}

Status DiskAttacher::CheckOtherDiskIsActive(const DataDisk& disk) {
  const auto is_other = [&](const DataDisk& other) { return &other != &disk && disks_.IsActive(other); };
  if (std::ranges::any_of(disks_.GetDisks() | std::views::values, is_other)) return {};
  return {pb::INVALID_ARGUMENT,
          disk.GetRecord().path() + " is the node's last active disk; add another one, or run `firn node drain`"};
}

Status DiskAttacher::DrainDisk(DataDisk& disk) {
  FIRN_RETURN_IF_ERROR(CheckOtherDiskIsActive(disk));
  disks_.SetState(disk, pb::DiskRecord::DRAINING);
  return {};
}

Status DiskAttacher::RemoveDisk(DataDisk& disk, bool is_forced) {
  FIRN_RETURN_IF_ERROR(CheckOtherDiskIsActive(disk));
  const std::string path = disk.GetRecord().path();
  const bool may_be_forced = !disk.IsWorking() && disk.GetNumber() != kDataDirectoryDisk;
  if (IsUnindexed(disk) && !is_forced)
    return {pb::BUSY, path + " may have chunks that the index lacks; attach it, or give them up with --force"};
  if ((disk.GetRecord().chunk_count() > 0 || disk.pending_bytes > 0) && !(may_be_forced && is_forced)) {
    return {pb::BUSY, fmt::format("{} still has {} chunks; {}", path, disk.GetRecord().chunk_count(),
                                  may_be_forced ? "wait for their repair, or give them up with --force"
                                                : "run `firn disk drain --wait` first")};
  }
  slots_.erase(path);
  disks_.SetState(disk, pb::DiskRecord::REMOVED);
  return {};
}

}  // namespace firn
