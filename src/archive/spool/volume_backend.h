#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "archive/spool/transfer_directory.h"
#include "common/function.h"
#include "common/result.h"
#include "io/task.h"

namespace firn {

// Whole, named objects outside the node: in a site's tape system, or in a bucket. Paths are those of the node's Disk.
// NOT_FOUND means that the store has answered "no such object". Any other error means nothing. Calls may overlap.
class ObjectSource {
 public:
  virtual ~ObjectSource() = default;

  // The part of a recall that needs no local space. May take days.
  virtual Task<Status> Prepare(std::string /*name*/) { co_return Status(); }
  // Creates the file `path`. May take hours.
  virtual Task<Status> Get(std::string name, std::string path) = 0;
  virtual Task<Result<uint64_t>> GetSize(std::string name) = 0;
};

// The store of a node's volumes. A call that has failed or was cancelled may still take effect.
class VolumeBackend : public ObjectSource {
 public:
  // Only a volume may go to a medium that needs a recall.
  enum class ObjectKind { kVolume, kMetadata };

  // The archive that the site had before Firn, whose names are arbitrary bytes. Fails if none is configured.
  virtual Result<ObjectSource*> GetSiteObjects() = 0;

  // Changes with each setting that could make the back end unusable. Never 0.
  virtual uint64_t GetFingerprint() const = 0;
  // Whether a successful Put proves that the store has the file's bytes.
  virtual bool VerifiesUploads() const { return false; }
  // Whether ComputeDigest works. It is a Get that needs no local space.
  virtual bool ComputesDigests() const { return false; }
  virtual Task<Result<FileDigest>> ComputeDigest(std::string /*name*/) { co_return pb::NOT_SUPPORTED; }
  // Fails if a property that only this kind of back end needs is missing. `path` is a small file, and `name` is unused.
  virtual Task<Status> CheckSettings(std::string /*name*/, std::string /*path*/) { co_return Status(); }

  // Durably stores the file `path` under `name`.
  virtual Task<Status> Put(std::string path, std::string name, ObjectKind kind) = 0;
  // After a success, `visitor` has seen every name.
  virtual Task<Status> List(Function<void(std::string_view name)> visitor) = 0;
  // Succeeds for an absent object.
  virtual Task<Status> Remove(std::string name) = 0;
};

}  // namespace firn
