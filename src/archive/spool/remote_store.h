#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/catalog.h"
#include "archive/spool/transfer_directory.h"
#include "archive/spool/volume_backend.h"
#include "archive/volume_device.h"

namespace firn {

std::string GetVolumeObjectName(VolumeId volume);
std::string GetIndexObjectName(VolumeId volume);
std::string GetLedgerObjectName(uint64_t entry_number);

// One node's objects in a back end, which it does not trust. An absence, a size or bytes other than the expected ones
// count only if the back end repeats them, and shows the node's identity object before and after. The volumes have an
// identity object of their own, because a site may keep them on another medium. No name is removed and then used again,
// because a removal of unknown outcome may be applied at any later time. Each error is UNAVAILABLE unless stated.
class RemoteStore {
 public:
  // The vectors are sorted.
  struct Listing {
    std::vector<VolumeId> volumes;
    std::vector<VolumeId> indexes;
    uint64_t ledger_entry_count = 0;  // The highest listed number of an entry.
  };
  struct Download {
    std::string path;  // In the transfer directory. The caller removes or renames it.
    FileDigest digest;
    std::shared_ptr<void> guard;  // Of `path`.
  };

  // `owner` is unique among the nodes of all clusters.
  RemoteStore(std::unique_ptr<VolumeBackend> backend, TransferDirectory& transfers, Catalog& catalog,
              const std::string& owner);

  VolumeBackend& GetBackend() { return *backend_; }

  // Checks the back end's contract, that it is this node's, and that it has the catalog's stored volumes. If there are
  // none, one without an owner becomes this node's. Fails with INVALID_ARGUMENT.
  Task<Status> Claim();
  // Of the medium that has the objects of `kind`. The error's detail is NOT_FOUND if the back end has answered.
  Task<Status> CheckIdentity(VolumeBackend::ObjectKind kind);
  // Succeeds if a download returns the right bytes of that medium's identity object.
  Task<Status> CheckIdentityContent(VolumeBackend::ObjectKind kind);

  Task<Result<Listing>> List();
  // 0 if the object is absent. Calls `on_unexpected_size` before it checks any other answer than `expected_size`.
  Task<Result<uint64_t>> GetSize(
      std::string name, std::optional<uint64_t> expected_size, Function<void()> on_unexpected_size = [] {});
  // Once both have succeeded, the back end has shown that it has the bytes of `path`, which have `digest`.
  Task<Status> Upload(std::string path, uint64_t file_size, std::string name, VolumeBackend::ObjectKind kind);
  Task<Status> Verify(std::string name, FileDigest digest);
  // Accepts at once a file for which `is_expected` holds. Fails with NOT_FOUND if the object is absent.
  Task<Result<Download>> DownloadObject(
      std::string name, Function<Task<bool>(const Download&)> is_expected,
      DownloadObserver observer = [](const std::string&) {});
  Task<Status> RemoveVolume(VolumeId volume);

 private:
  std::string GetIdentityName(VolumeBackend::ObjectKind kind) const;
  Task<Status> CheckIdentityObject(VolumeBackend::ObjectKind kind);
  Task<Status> PutIdentity(VolumeBackend::ObjectKind kind);
  // Checks the volumes' identity object, and creates an absent one if the medium proves to be the right one.
  Task<Status> EstablishVolumeIdentity(const Listing& listing);
  Task<Status> CheckStoredVolumes(const Listing& listing);
  Task<Result<Download>> DownloadOnce(std::string name, std::string path);
  Task<Result<FileDigest>> DownloadDigest(std::string name);
  Task<Status> ConfirmDownload(std::string name, FileDigest digest);

  std::unique_ptr<VolumeBackend> backend_;
  TransferDirectory& transfers_;
  Catalog& catalog_;
  const std::string identity_name_;
  const std::string identity_content_;
  // While the volumes' identity object cannot be stored, the object that has justified the attempt. Otherwise empty.
  std::string substitute_name_;
};

}  // namespace firn
