#include "archive/spool/remote_store.h"

#include <algorithm>
#include <charconv>
#include <set>
#include <tuple>

#include <spdlog/spdlog.h>

#include "archive/imported_volume.h"
#include "archive/spool/backend_check.h"
#include "archive/task_limits.h"
#include "common/checksum.h"
#include "common/escape.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr std::string_view kVolumeSuffix = ".volume";
constexpr std::string_view kIndexSuffix = ".index";
constexpr std::string_view kLedgerSuffix = ".ledger";
// The owner is in the name, so that a check needs no `get`, which may wait for a tape.
constexpr std::string_view kIdentityPrefix = "owner-";
constexpr size_t kIdLength = 16;
constexpr uint64_t kCheckObjectSize = 4 * kKiB;
constexpr Duration kCheckCallTimeout = 20s;
constexpr ptrdiff_t kMaxWitnessCount = 8;  // From each source of volume ids.

using ObjectKind = VolumeBackend::ObjectKind;

ObjectKind GetKind(std::string_view name) {
  return name.ends_with(kVolumeSuffix) ? ObjectKind::kVolume : ObjectKind::kMetadata;
}

// The stored volumes with copies that are not known to be damaged.
std::vector<VolumeId> ListExpectedVolumes(const Catalog& catalog, size_t limit = SIZE_MAX) {
  std::vector<VolumeId> volumes;
  for (std::vector<VolumeEntry> page = catalog.ListVolumes(0, kMaxBatchSize); !page.empty();
       page = catalog.ListVolumes(page.back().id, kMaxBatchSize)) {
    for (const auto& [volume, record] : page) {
      if (IsImportedVolume(volume) || volumes.size() == limit) return volumes;
      if (record.has_stored() && record.copy_count() > 0 && !record.stored().has_damaged_size())
        volumes.push_back(volume);
    }
  }
  return volumes;
}

Status MakeUnavailable(std::string message) { return {pb::UNAVAILABLE, std::move(message)}; }
Status MakeUnavailable(const Status& status) { return status.ok() ? status : MakeUnavailable(status.message()); }

std::optional<VolumeId> ParseName(std::string_view name, std::string_view suffix) {
  if (name.size() != kIdLength + suffix.size() || !name.ends_with(suffix)) return std::nullopt;
  VolumeId volume = 0;
  const bool is_number = std::from_chars(name.data(), &name[kIdLength], volume, 16).ptr == &name[kIdLength];
  return is_number && volume != 0 && volume < kSyntheticVolumeFlag ? std::optional(volume) : std::nullopt;
}

}  // namespace

std::string GetVolumeObjectName(VolumeId volume) { return fmt::format("{:016x}{}", volume, kVolumeSuffix); }
std::string GetIndexObjectName(VolumeId volume) { return fmt::format("{:016x}{}", volume, kIndexSuffix); }
std::string GetLedgerObjectName(uint64_t entry_number) { return fmt::format("{:016x}{}", entry_number, kLedgerSuffix); }

RemoteStore::RemoteStore(std::unique_ptr<VolumeBackend> backend, TransferDirectory& transfers, Catalog& catalog,
                         const std::string& owner)
    : backend_(std::move(backend)),
      transfers_(transfers),
      catalog_(catalog),
      identity_name_(fmt::format("{}{}", kIdentityPrefix, owner)),
      identity_content_(fmt::format("The volumes beside this object belong to the Firn node {}.\n", owner)) {}

Task<Status> RemoteStore::Claim() {
  FIRN_CO_RETURN_IF_ERROR(co_await CheckBackend(
      *backend_, transfers_,
      {.object_size = kCheckObjectSize, .call_timeout = kCheckCallTimeout, .allows_slow_get = true}));
  const bool may_be_empty = !catalog_.HasStoredVolumes();
  if (may_be_empty) catalog_.SetHasVolumeIdentity(false);
  const bool is_unowned = (co_await backend_->GetSize(identity_name_)).code() == pb::NOT_FOUND;
  Result<Listing> listing = co_await List();
  // A listing that only lacks the identity shows that the store has no other owner.
  if (is_unowned && may_be_empty && listing.status().detail() == pb::NOT_FOUND) {
    const Status status = co_await PutIdentity(ObjectKind::kMetadata);
    listing = status.ok() ? co_await List() : Result<Listing>(status);
  }
  const Status status = listing.ok() ? co_await CheckStoredVolumes(*listing) : listing.status();
  co_return status.ok() ? status : Status(pb::INVALID_ARGUMENT, status.message());
}

// New settings may name a copy of the store that is not complete yet.
Task<Status> RemoteStore::CheckStoredVolumes(const Listing& listing) {
  for (const VolumeId volume : ListExpectedVolumes(catalog_)) {
    if (std::ranges::binary_search(listing.volumes, volume)) continue;
    const Result<uint64_t> size = co_await GetSize(GetVolumeObjectName(volume), std::nullopt);
    FIRN_CO_RETURN_IF_ERROR(size);
    if (*size > 0) continue;
    co_return MakeUnavailable(
        fmt::format("the back end lacks the stored volume {}; if it is lost for good, remove the node's `catalog` "
                    "directory",
                    GetVolumeObjectName(volume)));
  }
  co_return Status();
}

std::string RemoteStore::GetIdentityName(ObjectKind kind) const {
  return fmt::format("{}{}", identity_name_, kind == ObjectKind::kVolume ? kVolumeSuffix : "");
}

// Neither identity object gets the storage class of the volumes.
Task<Status> RemoteStore::PutIdentity(ObjectKind kind) {
  const Result<std::string> path = co_await transfers_.CreateFile(identity_content_);
  FIRN_CO_RETURN_IF_ERROR(path);
  const Status status = co_await backend_->Put(*path, GetIdentityName(kind), ObjectKind::kMetadata);
  co_await transfers_.RemoveFile(*path);
  co_return status;
}

Task<Status> RemoteStore::CheckIdentity(ObjectKind kind) {
  if (kind == ObjectKind::kVolume && !substitute_name_.empty()) {
    const std::string name = substitute_name_;
    if ((co_await backend_->GetSize(name)).ok()) co_return Status();
  }
  co_return co_await CheckIdentityObject(kind);
}

Task<Status> RemoteStore::CheckIdentityObject(ObjectKind kind) {
  const Result<uint64_t> size = co_await backend_->GetSize(GetIdentityName(kind));
  if (size.ok() && *size == identity_content_.size()) co_return Status();
  if (!size.ok() && size.code() != pb::NOT_FOUND) co_return MakeUnavailable(size.status());
  co_return Status(pb::UNAVAILABLE,
                   fmt::format("the back end has no object {} of {} bytes, so it is not this node's",
                               GetIdentityName(kind), identity_content_.size()),
                   pb::NOT_FOUND);
}

// A store of version 0.4.0 has no such object. One of the node's volumes proves the medium, and only a store that has
// had neither needs no proof.
Task<Status> RemoteStore::EstablishVolumeIdentity(const Listing& listing) {
  const Status absence = co_await CheckIdentityObject(ObjectKind::kVolume);
  if (absence.ok()) {
    catalog_.SetHasVolumeIdentity(true);
    substitute_name_.clear();
  }
  if (absence.detail() != pb::NOT_FOUND) co_return absence;
  std::set<VolumeId> volumes;
  const std::vector<VolumeId> expected_volumes = ListExpectedVolumes(catalog_, kMaxWitnessCount);
  for (const std::vector<VolumeId>* source : {&listing.volumes, &listing.indexes, &expected_volumes})
    volumes.insert(source->begin(), source->begin() + std::min(kMaxWitnessCount, std::ssize(*source)));
  std::string witness;
  for (const VolumeId volume : volumes) {
    if (witness.empty() && (co_await backend_->GetSize(GetVolumeObjectName(volume))).ok())
      witness = GetVolumeObjectName(volume);
  }
  if (witness.empty() && (!volumes.empty() || catalog_.GetSummary().has_volume_identity())) {
    substitute_name_.clear();
    co_return MakeUnavailable(fmt::format("{}; it has none of the node's volumes either", absence.message()));
  }
  if (const Status status = co_await PutIdentity(ObjectKind::kVolume); !status.ok()) {
    // The store may be full, and only the removal of volumes frees it. The next listing tries again.
    if (substitute_name_.empty())
      spdlog::warn("cannot store {}: {}", GetIdentityName(ObjectKind::kVolume), status.message());
    substitute_name_ = witness.empty() ? identity_name_ : witness;
    co_return Status();
  }
  substitute_name_.clear();
  if (!witness.empty() && (co_await backend_->GetSize(witness)).code() == pb::NOT_FOUND) {
    // The object has gone below a bare mount point. If its removal is late, a later listing creates it again.
    std::ignore = co_await backend_->Remove(GetIdentityName(ObjectKind::kVolume));
    co_return MakeUnavailable(absence);
  }
  FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await CheckIdentity(ObjectKind::kVolume)));
  catalog_.SetHasVolumeIdentity(true);
  co_return Status();
}

Task<Result<RemoteStore::Listing>> RemoteStore::List() {
  Listing listing;
  bool has_identity = false;
  std::string other_owner;
  FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await backend_->List([&](std::string_view name) {
    if (const std::optional<VolumeId> volume = ParseName(name, kVolumeSuffix)) listing.volumes.push_back(*volume);
    if (const std::optional<VolumeId> volume = ParseName(name, kIndexSuffix)) listing.indexes.push_back(*volume);
    listing.ledger_entry_count = std::max(listing.ledger_entry_count, ParseName(name, kLedgerSuffix).value_or(0));
    has_identity |= name == identity_name_;
    if (name.starts_with(kIdentityPrefix) && !name.starts_with(identity_name_ + '.') && name != identity_name_)
      other_owner = name;
  })));
  if (!other_owner.empty()) {
    co_return MakeUnavailable(
        fmt::format("the back end has the object {} of another node; each node needs its own "
                    "directory or bucket",
                    EscapeName(other_owner)));
  }
  if (!has_identity) {
    co_return Status(pb::UNAVAILABLE,
                     fmt::format("the back end does not list the object {}, so it is not this node's", identity_name_),
                     pb::NOT_FOUND);
  }
  std::ranges::sort(listing.volumes);
  std::ranges::sort(listing.indexes);
  FIRN_CO_RETURN_IF_ERROR(co_await EstablishVolumeIdentity(listing));
  co_return listing;
}

Task<Result<uint64_t>> RemoteStore::GetSize(std::string name, std::optional<uint64_t> expected_size,
                                            Function<void()> on_unexpected_size) {
  for (std::optional<uint64_t> previous_size;;) {
    const Result<uint64_t> answer = co_await backend_->GetSize(name);
    if (!answer.ok() && answer.code() != pb::NOT_FOUND) co_return MakeUnavailable(answer.status());
    const uint64_t size = answer.ok() ? *answer : 0;
    if (size == expected_size) co_return size;
    on_unexpected_size();
    FIRN_CO_RETURN_IF_ERROR(co_await CheckIdentity(GetKind(name)));
    if (size == previous_size) co_return size;
    if (previous_size) co_return MakeUnavailable(fmt::format("the size of {} changes", name));
    previous_size = size;
  }
}

Task<Status> RemoteStore::Upload(std::string path, uint64_t file_size, std::string name,
                                 VolumeBackend::ObjectKind kind) {
  FIRN_CO_RETURN_IF_ERROR(co_await CheckIdentity(kind));
  FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await backend_->Put(std::move(path), name, kind)));
  const Result<uint64_t> size = co_await backend_->GetSize(name);
  FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(size.status()));
  if (*size != file_size)
    co_return MakeUnavailable(fmt::format("the upload of {} has stored {} bytes of {}", name, *size, file_size));
  if (!backend_->VerifiesUploads()) FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await backend_->Prepare(name)));
  co_return Status();
}

Task<Status> RemoteStore::Verify(std::string name, FileDigest digest) {
  if (!backend_->VerifiesUploads()) {
    const Result<FileDigest> stored_digest = co_await DownloadDigest(name);
    FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(stored_digest.status()));
    if (*stored_digest != digest)
      co_return MakeUnavailable(fmt::format("the download of {} differs from its upload", name));
  }
  // The object may have gone to a bare mount point.
  FIRN_CO_RETURN_IF_ERROR(co_await CheckIdentity(GetKind(name)));
  const Result<uint64_t> size = co_await GetSize(name, digest.size);
  FIRN_CO_RETURN_IF_ERROR(size);
  co_return *size == digest.size ? Status() : MakeUnavailable(fmt::format("{} has vanished after its upload", name));
}

Task<Result<RemoteStore::Download>> RemoteStore::DownloadOnce(std::string name, std::string path) {
  const std::shared_ptr<void> guard = transfers_.GuardFile(path);
  const Status status = co_await backend_->Get(std::move(name), path);
  const Result<FileDigest> digest =
      status.ok() ? co_await ComputeFileDigest(transfers_.GetDisk(), path) : Result<FileDigest>(status);
  if (digest.ok()) co_return Download{path, *digest, guard};
  co_await transfers_.RemoveFile(path);
  co_return digest.status();
}

Task<Result<FileDigest>> RemoteStore::DownloadDigest(std::string name) {
  if (backend_->ComputesDigests()) co_return co_await backend_->ComputeDigest(std::move(name));
  const Result<Download> download = co_await DownloadOnce(std::move(name), transfers_.MakePath());
  FIRN_CO_RETURN_IF_ERROR(download);
  co_await transfers_.RemoveFile(download->path);
  co_return download->digest;
}

Task<Result<RemoteStore::Download>> RemoteStore::DownloadObject(std::string name,
                                                                Function<Task<bool>(const Download&)> is_expected,
                                                                DownloadObserver observer) {
  for (std::optional<FileDigest> previous_digest;;) {
    const std::string path = transfers_.MakePath();
    observer(path);
    Result<Download> download = co_await DownloadOnce(name, path);
    if (!download.ok()) {
      // A site's `get` need not tell an absent object from another failure.
      const Result<uint64_t> size = co_await GetSize(name, std::nullopt);
      if (size.ok() && *size == 0) co_return Status(pb::NOT_FOUND, fmt::format("the back end has lost {}", name));
      co_return MakeUnavailable(download.status());
    }
    if (co_await is_expected(*download)) co_return download;
    Status status = MakeUnavailable(fmt::format("two downloads of {} differ", name));
    if (download->digest == previous_digest) status = co_await ConfirmDownload(name, download->digest);
    if (status.ok()) co_return download;
    co_await transfers_.RemoveFile(download->path);
    if (std::exchange(previous_digest, download->digest)) co_return status;
    // Otherwise one fault of `get` could damage both downloads alike, and end before the check that follows them.
    FIRN_CO_RETURN_IF_ERROR(co_await CheckIdentityContent(GetKind(name)));
  }
}

// Rules out a `get` that is wrong in the same way each time.
Task<Status> RemoteStore::ConfirmDownload(std::string name, FileDigest digest) {
  const Result<uint64_t> size = co_await GetSize(name, digest.size);
  FIRN_CO_RETURN_IF_ERROR(size);
  if (*size != digest.size)
    co_return MakeUnavailable(fmt::format("got {} bytes of {}, which has {}", digest.size, name, *size));
  co_return co_await CheckIdentityContent(GetKind(name));
}

Task<Status> RemoteStore::CheckIdentityContent(ObjectKind kind) {
  if (!substitute_name_.empty()) kind = ObjectKind::kMetadata;
  const std::string name = GetIdentityName(kind);
  // A rule of the site may have moved it to tape with the volumes.
  if (kind == ObjectKind::kVolume) FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await backend_->Prepare(name)));
  const Result<FileDigest> identity = co_await DownloadDigest(name);
  FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(identity.status()));
  if (*identity == FileDigest{identity_content_.size(), ComputeHash(identity_content_)}) co_return Status();
  co_return MakeUnavailable(fmt::format("the back end returns wrong bytes for {}", name));
}

// The index goes first, because one without its volume would stand for lost copies.
Task<Status> RemoteStore::RemoveVolume(VolumeId volume) {
  for (const std::string& name : {GetIndexObjectName(volume), GetVolumeObjectName(volume)}) {
    FIRN_CO_RETURN_IF_ERROR(MakeUnavailable(co_await backend_->Remove(name)));
    // A removal also succeeds on a bare mount point.
    const Result<uint64_t> size = co_await GetSize(name, std::nullopt);
    FIRN_CO_RETURN_IF_ERROR(size);
    if (*size > 0) co_return MakeUnavailable(fmt::format("{} still exists after its removal", name));
  }
  co_return Status();
}

}  // namespace firn
