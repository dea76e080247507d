#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/sparse_map.h"
#include "mover/job.h"

namespace firn::mover {

// A file that is being archived, as the object that the archive stores: its bytes or, if it has holes, its data ranges
// followed by their lengths. See docs/reference/formats.md.
class ClaimedFile {
 public:
  // Reads the whole layout of a file with holes. Fails with FILE_TOO_LARGE if the file has more than
  // SparseMap::kMaxRangeCount data ranges and is mostly holes.
  static Task<Result<std::shared_ptr<ClaimedFile>>> Open(JobContext context, std::shared_ptr<ActiveClaim> claim);
  ClaimedFile(JobContext context, std::shared_ptr<ActiveClaim> claim);

  ActiveClaim& GetClaim() const { return *claim_; }
  const pb::CopyDescriptor& GetDescriptor() const { return descriptor_; }

  // The bytes [offset, offset + length) of the object.
  Task<Result<std::string>> Read(uint64_t offset, uint64_t length) const;

 private:
  Task<Status> LoadSparseMap();
  Task<Result<std::string>> ReadData(uint64_t offset, uint64_t length, bool is_layout_stale) const;
  Task<Result<std::vector<pb::Extent>>> ListExtents(uint64_t begin, uint64_t end, bool is_layout_stale) const;
  Task<Result<pb::Layout>> FetchLayout(uint64_t offset) const;

  JobContext context_;
  std::shared_ptr<ActiveClaim> claim_;
  pb::CopyDescriptor descriptor_;
  std::optional<SparseMap> sparse_map_;
  std::string encoded_lengths_;  // The end of a sparse object.
};

}  // namespace firn::mover
