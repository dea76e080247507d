#include "meta/recovery/path_restrictions.h"

#include "common/checksum.h"
#include "io/task_scope.h"
#include "meta/recovery/methods.h"

namespace firn::meta {
namespace {

constexpr uint32_t kReadAndSearchBits = 0555;
constexpr size_t kMaxHashCount = 32;  // They must fit into a copy's header.
constexpr int kFidsPerRequest = 256;

}  // namespace

std::optional<uint64_t> ComputeRestrictionHash(const pb::Attributes& directory) {
  const uint32_t mode = directory.mode() & kReadAndSearchBits;
  if (mode == kReadAndSearchBits && directory.access_acl().empty()) return std::nullopt;
  return ComputeHash(fmt::format("{} {} {:o} {}", directory.uid(), directory.gid(), mode, directory.access_acl())) | 1;
}

pb::PathRestrictions MakeUnsatisfiableRestrictions() {
  pb::PathRestrictions restrictions;
  restrictions.add_hashes(0);
  return restrictions;
}

PathRestrictionReader::PathRestrictionReader(ShardRouter& router, TimePoint deadline)
    : fetch_([&router, deadline](ShardId shard, const pb::DescribeDirectoriesRequest& request) {
        return router.Call(shard, methods::kDescribeDirectories, request, deadline);
      }) {}

Task<Status> PathRestrictionReader::ReadPaths(std::set<Fid> fids) {
  Status outcome;
  for (std::set<Fid> requested_fids = {0}; !fids.empty();) {
    std::vector<pb::DescribeDirectoriesRequest> requests;
    for (const Fid fid : std::exchange(fids, {})) {
      if (directories_.contains(fid) || !requested_fids.insert(fid).second) continue;
      if (requests.empty() || requests.back().fids_size() == kFidsPerRequest ||
          GetShard(requests.back().fids(0)) != GetShard(fid)) {
        requests.emplace_back();
      }
      requests.back().add_fids(fid);
    }
    std::vector<Task<Status>> reads;
    reads.reserve(requests.size());
    for (const auto& request : requests) reads.push_back(ReadDirectories(GetShard(request.fids(0)), request, fids));
    for (Status& status : co_await WhenAll(std::move(reads))) {
      if (!status.ok()) outcome = std::move(status);
    }
  }
  co_return outcome;
}

Task<Status> PathRestrictionReader::ReadDirectories(ShardId shard, pb::DescribeDirectoriesRequest request,
                                                    std::set<Fid>& parents) {
  const Result<pb::DescribeDirectoriesResponse> response = co_await fetch_(shard, request);
  FIRN_CO_RETURN_IF_ERROR(response);
  for (const auto& directory : response->directories()) {
    directories_.try_emplace(directory.fid(), directory);
    parents.insert(directory.parents().begin(), directory.parents().end());
  }
  co_return Status();
}

std::optional<pb::PathRestrictions> PathRestrictionReader::FindRestrictions(Fid directory) const {
  std::set<uint64_t> hashes;
  std::set<Fid> visited_fids;
  for (std::vector<Fid> fids = {directory}; !fids.empty();) {
    const auto entry = directories_.find(fids.back());
    fids.pop_back();
    if (entry == directories_.end()) return std::nullopt;
    if (!visited_fids.insert(entry->first).second) continue;
    if (entry->second.has_restriction_hash()) hashes.insert(entry->second.restriction_hash());
    fids.insert(fids.end(), entry->second.parents().begin(), entry->second.parents().end());
  }
  // Reads on both sides of a move can show a cycle without the root.
  if (!visited_fids.contains(kRootFid) || hashes.size() > kMaxHashCount) return std::nullopt;
  pb::PathRestrictions restrictions;
  restrictions.mutable_hashes()->Assign(hashes.begin(), hashes.end());
  return restrictions;
}

}  // namespace firn::meta
