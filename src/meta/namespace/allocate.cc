#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "common/limits.h"
#include "meta/namespace/inode_operations.h"
#include "meta/state/layout.h"

namespace firn::meta {

ErrorCode Allocate(ShardState& state, const pb::Credentials& caller, const pb::Allocate& request, pb::Inode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (!S_ISREG(attributes.mode()) || request.length() == 0) return pb::INVALID_ARGUMENT;
  if (request.offset() > kMaxFileSize || request.length() > kMaxFileSize - request.offset()) return pb::FILE_TOO_LARGE;
  const bool is_initial_version = !rules::kPrivilegesAreStrict.AppliesTo(state.entry_version());
  if (is_initial_version && request.punch_hole() && request.offset() < inode.released_length())
    return pb::NOT_SUPPORTED;

  const uint64_t end = request.offset() + request.length();
  const bool does_grow = !request.keep_size() && end > attributes.size();
  if (const ErrorCode error = state.usage().CheckChange(inode, does_grow ? end : attributes.size()); error != pb::OK)
    return error;
  if (request.punch_hole()) PunchHole(state, inode, request.offset(), end);
  const bool is_append = !request.punch_hole() && attributes.size() != 0;
  if (does_grow) attributes.set_size(end);
  // A compaction must commit at the data_version that its copy chunks state.
  if (does_grow && rules::kGrowthChangesLayoutGeneration.AppliesTo(state.entry_version()))
    attributes.set_layout_generation(attributes.layout_generation() + 1);
  if (request.punch_hole() || does_grow) {
    RecordContentChange(state, caller, inode, is_append);
  } else if (!is_initial_version) {
    RecordModification(state, caller, attributes);
  }
  return pb::OK;
}

}  // namespace firn::meta
