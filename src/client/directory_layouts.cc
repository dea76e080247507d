#include "client/directory_layouts.h"

#include <fmt/format.h>

#include "cluster/meta_methods.h"
#include "common/retry_delays.h"

namespace firn {
namespace {

// A rename can be refused once for the splits of each of its two directories.
constexpr int kMaxImmediateRetryCount = 2;

}  // namespace

Task<Status> DirectoryLayouts::PrepareRetry(Parents parents, int earlier_refusal_count, TimePoint deadline) {
  if (earlier_refusal_count >= kMaxImmediateRetryCount) co_await Sleep(kForegroundRetryDelay);
  if (GetNow() >= deadline) co_return Status(pb::UNAVAILABLE, "a partition of a split directory refuses its names");
  if (parents[1] == parents[0]) parents[1] = 0;
  for (const Fid directory : parents) {
    if (directory == 0) continue;
    pb::GetInodeRequest request;
    request.set_fid(directory);
    request.set_needs_only_permissions(true);
    request.set_include_directory_layout(true);
    Result<pb::GetInodeResponse> response =
        co_await router_.Call(GetShard(directory), methods::kGetInode, request, deadline);
    if (response.ok() && response->has_directory_layout()) {
      layouts_.Update(directory) = std::move(*response->mutable_directory_layout());
    } else if (response.ok() || response.code() == pb::STALE) {
      layouts_.Erase(directory);
    } else {
      co_return Status(pb::UNAVAILABLE, fmt::format("cannot read the layout of directory {:#x}: {}", directory,
                                                    response.status().ToString()));
    }
  }
  co_return Status();
}

}  // namespace firn
