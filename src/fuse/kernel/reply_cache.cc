#include "fuse/kernel/reply_cache.h"

#include <cerrno>
#include <span>

#include "common/xattrs.h"
#include "fuse/kernel/fuse_api.h"
#include "fuse/kernel/loopback_call.h"

namespace firn {
namespace {

constexpr Duration kSweepInterval = 4s;

// It has no timeout.
fuse_attr_out ToAttributeReply(const struct stat& status) {
  return {.attr = {.ino = status.st_ino,
                   .size = static_cast<uint64_t>(status.st_size),
                   .blocks = static_cast<uint64_t>(status.st_blocks),
                   .atime = static_cast<uint64_t>(status.st_atim.tv_sec),
                   .mtime = static_cast<uint64_t>(status.st_mtim.tv_sec),
                   .ctime = static_cast<uint64_t>(status.st_ctim.tv_sec),
                   .atimensec = static_cast<uint32_t>(status.st_atim.tv_nsec),
                   .mtimensec = static_cast<uint32_t>(status.st_mtim.tv_nsec),
                   .ctimensec = static_cast<uint32_t>(status.st_ctim.tv_nsec),
                   .mode = status.st_mode,
                   .nlink = static_cast<uint32_t>(status.st_nlink),
                   .uid = status.st_uid,
                   .gid = status.st_gid,
                   .rdev = static_cast<uint32_t>(status.st_rdev),
                   .blksize = static_cast<uint32_t>(status.st_blksize)}};
}

ReplyCache::Reply MakeReply(std::span<const std::byte> body) { return {.body = {body.begin(), body.end()}}; }

template <typename Body>
const Body& GetBody(const fuse_in_header& request) {
  return *reinterpret_cast<const Body*>(&request + 1);
}

}  // namespace

std::optional<ReplyCache::Reply> ReplyCache::FindReply(const fuse_in_header& request, TimePoint now,
                                                       int max_inspection_count) {
  const auto thread = static_cast<pid_t>(request.pid);
  if (!IsCacheable(request) || thread == 0 || LoopbackCall::IsThreadOfAnyCall(thread)) return std::nullopt;
  if (request.opcode == FUSE_GETATTR) {
    if ((GetBody<fuse_getattr_in>(request).getattr_flags & FUSE_GETATTR_FH) != 0) return std::nullopt;
    std::optional<Reply> reply = UseEntry(check_statuses_, request, now);
    return reply && check_detector_.InspectThread(thread, max_inspection_count) == true ? reply : std::nullopt;
  }
  const auto& arguments = GetBody<fuse_getxattr_in>(request);
  if (arguments.size == 0 || reinterpret_cast<const char*>(&arguments + 1) != kAccessAclName) return std::nullopt;
  std::optional<Reply> reply = UseEntry(acls_, request, now);
  return reply && reply->body.size() <= arguments.size ? reply : std::nullopt;
}

std::optional<ReplyCache::Reply> ReplyCache::UseEntry(EntryMap& entries, const fuse_in_header& request, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const auto position = entries.find(ToNode(request.nodeid));
  if (position == entries.end()) return std::nullopt;
  Entry& entry = position->second;
  if (now >= entry.expiry || entry.use_count >= entry.max_use_count) return std::nullopt;
  ++entry.use_count;
  return entry.reply;
}

void ReplyCache::StoreCheckStatus(Node node, const struct stat& status, TimePoint expiry, uint32_t max_use_count) {
  check_detector_.ScheduleCleanup();
  const fuse_attr_out body = ToAttributeReply(status);
  const TimePoint now = GetNow();
  const std::lock_guard lock(mutex_);
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    absl::erase_if(check_statuses_, [now](const auto& entry) { return entry.second.expiry + kSweepInterval <= now; });
  }
  check_statuses_[node] = {MakeReply(std::as_bytes(std::span(&body, 1))), expiry, max_use_count};
}

uint32_t ReplyCache::EraseCheckStatus(Node node) {
  if (!check_statuses_.contains(node)) return 0;
  const std::lock_guard lock(mutex_);
  return check_statuses_.extract(node).mapped().use_count;
}

void ReplyCache::StoreAcl(Node node, std::optional<std::string_view> acl, TimePoint expiry) {
  Reply reply = acl ? MakeReply(std::as_bytes(std::span(*acl))) : Reply{.error_number = ENODATA};
  const std::lock_guard lock(mutex_);
  acls_[node] = {std::move(reply), expiry};
}

void ReplyCache::EraseAcl(Node node) {
  if (!acls_.contains(node)) return;
  const std::lock_guard lock(mutex_);
  acls_.erase(node);
}

void ReplyCache::Clear() {
  const std::lock_guard lock(mutex_);
  check_statuses_.clear();
  acls_.clear();
}

}  // namespace firn
