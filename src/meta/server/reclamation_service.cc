#include "meta/server/reclamation_service.h"

namespace firn::meta {
namespace {

// A mount starts after 1 s, and each of its commits changes the layout.
constexpr Duration kMountTimeout = 4s;
constexpr Duration kMoverTimeout = 20s;
constexpr size_t kMaxScannedCount = 1024;
constexpr int kMaxClaimedCount = 16;

}  // namespace

Task<Result<pb::ClaimReclamationsResponse>> ReclamationService::ClaimFiles(const CallContext& /*context*/,
                                                                           const pb::Empty& /*request*/) {
  const ShardState& state = core_.GetState();
  std::vector<Fid> fids;
  state.Scan(MakeKey(Table::kReclamation, next_fid_), GetPrefixEnd(MakeKey(Table::kReclamation)),
             [&](std::string_view key, std::string_view /*value*/) {
               fids.push_back(GetKeyInteger(key, 0));
               return fids.size() < kMaxScannedCount;
             });
  pb::ClaimReclamationsResponse response;
  for (const Fid fid : fids) {
    candidates_.erase(candidates_.lower_bound(std::exchange(next_fid_, fid + 1)), candidates_.lower_bound(fid));
    const std::optional<pb::Inode> inode = state.GetInode(fid);
    if (!inode) continue;
    const uint64_t generation = inode->attributes().layout_generation();
    Candidate& candidate = candidates_[fid];
    if (candidate.layout_generation != generation) candidate = {generation, GetNow() + kMountTimeout};
    if (GetNow() < candidate.due_time) continue;
    candidate.due_time = GetNow() + kMoverTimeout;
    response.add_fids(fid);
    if (response.fids_size() == kMaxClaimedCount) co_return response;
  }
  if (fids.size() < kMaxScannedCount)
    candidates_.erase(candidates_.lower_bound(std::exchange(next_fid_, 0)), candidates_.end());
  co_return response;
}

// A repeat replaces nothing, because the file no longer has the sources.
Task<Result<pb::Empty>> ReclamationService::RelocateExtents(const CallContext& /*context*/, pb::CommitWrite& request) {
  if (!request.has_relocation()) co_return Status(pb::INVALID_ARGUMENT, "a mover's commit needs a relocation");
  if (core_.IsShortOfSpace()) co_return Status(pb::NO_SPACE, "the metadata disks are nearly full");
  pb::Command command;
  *command.mutable_relocate_extents() = std::move(request);
  const Result<pb::CommandResult> result = co_await core_.Execute(std::move(command));
  FIRN_CO_RETURN_IF_ERROR(result);
  if (result->error() != pb::OK) co_return result->error();
  co_return pb::Empty();
}

}  // namespace firn::meta
