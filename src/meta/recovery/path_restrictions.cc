#include "meta/recovery/path_restrictions.h"

#include <algorithm>
#include <span>

#include "archive/name_search.h"
#include "common/acl.h"
#include "common/checksum.h"
#include "common/permissions.h"
#include "io/task_scope.h"
#include "meta/recovery/methods.h"

namespace firn::meta {
namespace {

constexpr uint32_t kReadAndSearchBits = 0555;
constexpr size_t kMaxHashCount = 32;  // They must fit into a copy's header.
constexpr int kFidsPerRequest = 256;
constexpr size_t kMaxDepth = 256;  // Any user can create a path whose walk would stall the shard.

// The hashes of present restrictions are odd. A required one lacks this bit if it may exclude the file's owner too.
constexpr uint64_t kAdmitsOwnerBit = 1;
constexpr uint64_t kUnsatisfiableHash = 0;  // It admits the owner nevertheless.
constexpr uint64_t kUnknownPathHash = 2;
constexpr uint64_t kAlternativeSeparator = 4;

using Hashes = std::span<const uint64_t>;

bool ExcludesOwner(uint64_t hash) { return hash != kUnsatisfiableHash && (hash & kAdmitsOwnerBit) == 0; }

// Whether someone can search `directory` but not list it.
bool HidesNames(const pb::Attributes& directory) {
  const auto is_search_only = [](uint32_t bits) { return (bits & (kReadAccess | kExecuteAccess)) == kExecuteAccess; };
  const uint32_t mode = directory.mode();
  return is_search_only(mode) || is_search_only(mode >> 3) ||
         std::ranges::any_of(ParseAcl(GetAccessAcl(directory)), is_search_only, &AclEntry::access_bits);
}

uint64_t ComputeHiddenNameHash(Fid directory, std::string_view name) {
  return ComputeHash(fmt::format("{}/{}", directory, name)) | kAdmitsOwnerBit;
}

pb::PathRestrictions MakeRestrictions(const std::set<uint64_t>& hashes) {
  pb::PathRestrictions restrictions;
  restrictions.mutable_hashes()->Assign(hashes.begin(), hashes.end());
  return restrictions;
}

std::vector<Hashes> SplitAlternatives(const pb::PathRestrictions& required) {
  std::vector<Hashes> alternatives;
  for (Hashes hashes(required.hashes().data(), required.hashes_size());;) {
    const auto separator = std::ranges::find(hashes, kAlternativeSeparator);
    alternatives.emplace_back(hashes.begin(), separator);
    if (separator == hashes.end()) return alternatives;
    hashes = {separator + 1, hashes.end()};
  }
}

AllowedUsers ComparePath(Hashes required, const pb::PathRestrictions& present) {
  AllowedUsers users = AllowedUsers::kAll;
  for (const uint64_t hash : required) {
    if (std::ranges::binary_search(present.hashes(), hash | kAdmitsOwnerBit)) continue;
    if (ExcludesOwner(hash)) return AllowedUsers::kSuperuser;
    users = AllowedUsers::kOwner;
  }
  return users;
}

}  // namespace

std::optional<uint64_t> ComputeRestrictionHash(const pb::Attributes& directory) {
  const uint32_t mode = directory.mode() & kReadAndSearchBits;
  if (mode == kReadAndSearchBits && directory.access_acl().empty()) return std::nullopt;
  return ComputeHash(fmt::format("{} {} {:o} {}", directory.uid(), directory.gid(), mode, directory.access_acl())) | 1;
}

uint64_t ComputePermissionsHash(const pb::Attributes& file) {
  return ComputeHash(fmt::format("{} {} {:o} {}", file.uid(), file.gid(), file.mode() & 0777, file.access_acl())) | 1;
}

pb::PathRestrictions MakeUnsatisfiableRestrictions() { return MakeRestrictions({kUnsatisfiableHash}); }

pb::PathRestrictions MakeUnknownRestrictions() { return MakeRestrictions({kUnknownPathHash}); }

bool AddAlternative(pb::PathRestrictions& required, const pb::PathRestrictions& alternative) {
  if (std::ranges::count(alternative.hashes(), kUnknownPathHash) != 0) return false;
  pb::PathRestrictions merged = alternative;
  for (const Hashes hashes : SplitAlternatives(required)) {
    if (std::ranges::includes(alternative.hashes(), hashes)) return false;
    if (std::ranges::includes(hashes, alternative.hashes())) continue;
    merged.add_hashes(kAlternativeSeparator);
    merged.mutable_hashes()->Add(hashes.begin(), hashes.end());
  }
  if (std::cmp_greater(merged.hashes_size(), kMaxHashCount)) return false;
  required = std::move(merged);
  return true;
}

AllowedUsers GetAllowedUsers(const pb::PathRestrictions& required, const pb::PathRestrictions& present) {
  AllowedUsers users = AllowedUsers::kSuperuser;
  for (const Hashes hashes : SplitAlternatives(required)) users = std::min(users, ComparePath(hashes, present));
  return users;
}

PathRestrictionReader::PathRestrictionReader(ShardRouter& router, TimePoint deadline)
    : fetch_([&router, deadline](ShardId shard, const pb::DescribeDirectoriesRequest& request) {
        return router.Call(shard, methods::kDescribeDirectories, request, deadline);
      }) {}

Task<Status> PathRestrictionReader::ReadPaths(std::set<Fid> fids) {
  Status outcome;
  std::set<Fid> requested_fids = {0};
  for (size_t round = 0; round < kMaxDepth && !fids.empty(); ++round) {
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
  }
  for (const auto& directory : response->directories()) {
    for (const Fid parent : directory.parents()) {
      if (!directories_.contains(parent)) parents.insert(parent);
    }
  }
  co_return Status();
}

Task<Status> PathRestrictionReader::ReadPathsAndNames(std::set<Fid> fids, ShardRouter& router, TimePoint deadline) {
  const Status read_status = co_await ReadPaths(std::move(fids));
  std::vector<Fid> hidden_fids = ListHiddenDirectories();
  std::erase_if(hidden_fids, [this](Fid fid) { return directory_names_.contains(fid); });
  NameSearch search;
  for (const Fid fid : hidden_fids) search.AddFile(directories_.at(fid).parents(0), fid);
  std::ignore = co_await search.Run(router, deadline);  // An unknown name matches no restored one.
  for (const Fid fid : hidden_fids) AddDirectoryName(fid, search.GetName(fid));
  co_return read_status;
}

std::vector<Fid> PathRestrictionReader::ListHiddenDirectories() const {
  std::vector<Fid> fids;
  for (const auto& [fid, directory] : directories_) {
    // The name of a directory whose move is undecided stays unknown.
    const auto parent = directory.parents_size() == 1 ? directories_.find(directory.parents(0)) : directories_.end();
    if (parent != directories_.end() && HidesNames(parent->second.permissions())) fids.push_back(fid);
  }
  return fids;
}

bool PathRestrictionReader::VisitPath(Fid directory, std::string_view name,
                                      FunctionRef<void(const Directory&, std::string_view)> visit) const {
  std::set<Fid> visited_fids;
  for (std::vector<std::pair<Fid, std::string_view>> entries = {{directory, name}}; !entries.empty();) {
    const auto [fid, entry_name] = entries.back();
    entries.pop_back();
    const auto found = directories_.find(fid);
    if (found == directories_.end() || visited_fids.size() == kMaxDepth) return false;
    if (found->second.has_restriction_hash()) visit(found->second, entry_name);
    if (!visited_fids.insert(fid).second) continue;
    const auto own_name = directory_names_.find(fid);
    for (const Fid parent : found->second.parents())
      entries.emplace_back(parent, own_name == directory_names_.end() ? std::string_view() : own_name->second);
  }
  // Reads on both sides of a move can show a cycle without the root.
  return visited_fids.contains(kRootFid);
}

pb::PathRestrictions PathRestrictionReader::FindRequiredRestrictions(Fid directory, std::string_view name, uint32_t uid,
                                                                     uint32_t gid) const {
  // Only the owner's hosts know its other groups.
  pb::Credentials owner;
  owner.set_uid(uid);
  owner.set_gid(gid);
  owner.add_groups(kUnknownGroups);
  std::set<uint64_t> hashes;
  const bool is_complete = VisitPath(directory, name, [&](const Directory& ancestor, std::string_view entry_name) {
    const pb::Attributes& permissions = ancestor.permissions();
    const bool admits_owner = permissions.uid() == uid || HasAccess(owner, permissions, kExecuteAccess);
    hashes.insert(ancestor.restriction_hash() & ~(admits_owner ? 0 : kAdmitsOwnerBit));
    // `firn path` shows a hidden name to the file's owner.
    if (HidesNames(permissions))
      hashes.insert(entry_name.empty() ? kUnsatisfiableHash : ComputeHiddenNameHash(ancestor.fid(), entry_name));
  });
  if (!is_complete) return MakeUnknownRestrictions();
  if (hashes.size() <= kMaxHashCount) return MakeRestrictions(hashes);
  return std::ranges::any_of(hashes, ExcludesOwner) ? MakeUnknownRestrictions() : MakeUnsatisfiableRestrictions();
}

pb::PathRestrictions PathRestrictionReader::FindPresentRestrictions(Fid directory, std::string_view name) const {
  std::set<uint64_t> hashes;
  const bool is_complete = VisitPath(directory, name, [&](const Directory& ancestor, std::string_view entry_name) {
    hashes.insert(ancestor.restriction_hash());
    if (HidesNames(ancestor.permissions())) hashes.insert(ComputeHiddenNameHash(ancestor.fid(), entry_name));
  });
  return is_complete ? MakeRestrictions(hashes) : pb::PathRestrictions();
}

}  // namespace firn::meta
