#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/spool/transfer_directory.h"
#include "archive/spool/volume_backend.h"
#include "archive/volume_device.h"

namespace firn {

std::string GetVolumeObjectName(VolumeId volume);
std::string GetIndexObjectName(VolumeId volume);
std::string GetLedgerObjectName(uint64_t entry_number);

// One node's objects in a back end, which it does not trust. An absence, a size or bytes other than the expected ones
// count only if the back end repeats them, and shows the node's identity object before and after. Each error is
// UNAVAILABLE unless stated.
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
  RemoteStore(std::unique_ptr<VolumeBackend> backend, TransferDirectory& transfers, const std::string& owner);

  VolumeBackend& GetBackend() { return *backend_; }

  // Checks the back end's contract, and that it is this node's. If `may_be_empty`, one without an owner becomes so.
  // Fails with INVALID_ARGUMENT.
  Task<Status> Claim(bool may_be_empty);
  Task<Status> CheckIdentity();
  // Succeeds if a download returns the right bytes of the identity object.
  Task<Status> CheckIdentityContent();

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
  Task<Status> PutIdentity();
  Task<Result<Download>> DownloadOnce(std::string name, std::string path);
  Task<Result<FileDigest>> DownloadDigest(std::string name);
  Task<Status> ConfirmDownload(std::string name, FileDigest digest);

  std::unique_ptr<VolumeBackend> backend_;
  TransferDirectory& transfers_;
  const std::string identity_name_;
  const std::string identity_content_;
};

}  // namespace firn
