#include "fuse/kernel/reply_cache.h"

#include <cerrno>
#include <span>

#include "common/xattrs.h"
#include "fuse/kernel/fuse_api.h"
#include "fuse/kernel/loopback_call.h"

namespace firn {
namespace {

constexpr Duration kSweepInterval = 4s;
constexpr size_t kFileSlotCount = 256;
constexpr int kThreadIdBitCount = 23;  // The kernel's largest id is 2^22.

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
  std::optional<Reply> reply =
      request.opcode == FUSE_GETATTR ? FindAttributes(request, now, max_inspection_count) : FindAcl(request, now);
  const auto milliseconds = static_cast<uint64_t>(now.time_since_epoch() / 1ms);
  if (reply) reply_times_[request.pid % reply_times_.size()] = milliseconds << kThreadIdBitCount | request.pid;
  return reply;
}

TimePoint ReplyCache::GetReplyTime(pid_t thread) const {
  const uint64_t record = reply_times_[thread % reply_times_.size()];
  const bool is_own = std::cmp_equal(record & ((1U << kThreadIdBitCount) - 1), thread);
  return is_own ? TimePoint(std::chrono::milliseconds(record >> kThreadIdBitCount)) : TimePoint();
}

std::optional<ReplyCache::Reply> ReplyCache::FindAttributes(const fuse_in_header& request, TimePoint now,
                                                            int max_inspection_count) {
  if ((GetBody<fuse_getattr_in>(request).getattr_flags & FUSE_GETATTR_FH) != 0) return std::nullopt;
  if (std::optional<Reply> reply = UseFileStatus(request, now)) return reply;
  std::optional<Reply> reply = UseEntry(check_statuses_, request, now);
  const auto thread = static_cast<pid_t>(request.pid);
  return reply && check_detector_.InspectThread(thread, max_inspection_count) == true ? reply : std::nullopt;
}

std::optional<ReplyCache::Reply> ReplyCache::FindAcl(const fuse_in_header& request, TimePoint now) {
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

ReplyCache::FileStatus* ReplyCache::FindFileSlot(Fid fid) {
  // The index does not depend on the process, because a seed must reproduce its simulation.
  return file_statuses_.empty() ? nullptr : &file_statuses_[(fid + GetShard(fid) * 37) % kFileSlotCount];
}

std::optional<ReplyCache::Reply> ReplyCache::UseFileStatus(const fuse_in_header& request, TimePoint now) {
  const std::lock_guard lock(mutex_);
  FileStatus* slot = FindFileSlot(request.nodeid);
  if (slot == nullptr || slot->fid != request.nodeid || slot->is_used ||
      std::cmp_not_equal(slot->call->GetThread(), request.pid) || now >= slot->expiry)
    return std::nullopt;
  slot->is_used = true;
  slot->call->ExcludeSourceLater(slot->fid);  // No other request lies between the two lookups of a rename.
  return MakeReply(std::as_bytes(std::span(&slot->body, 1)));
}

void ReplyCache::StoreFileStatus(Fid fid, CallRecord& call, const struct stat& status, TimePoint expiry) {
  const std::lock_guard lock(mutex_);
  file_statuses_.resize(kFileSlotCount);
  *FindFileSlot(fid) = {fid, call.shared_from_this(), /*is_used=*/false, expiry, ToAttributeReply(status)};
}

void ReplyCache::EraseFileStatus(Fid fid) {
  FileStatus* slot = FindFileSlot(fid);
  if (slot == nullptr || slot->fid != fid) return;
  const std::lock_guard lock(mutex_);
  slot->fid = 0;
}

void ReplyCache::StoreAcl(Node node, std::optional<std::string_view> acl, TimePoint expiry) {
  Reply reply = acl ? MakeReply(std::as_bytes(std::span(*acl))) : Reply{.error_number = ENODATA};
  const std::lock_guard lock(mutex_);
  acls_[node] = {std::move(reply), expiry};
}

void ReplyCache::ExtendAcl(Node node, TimePoint expiry) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = acls_.find(node); entry != acls_.end()) entry->second.expiry = expiry;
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
  file_statuses_.clear();
}

}  // namespace firn
