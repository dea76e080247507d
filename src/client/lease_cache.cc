#include "client/lease_cache.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "common/lease_terms.h"
#include "common/permissions.h"

namespace firn {
namespace {

constexpr Duration kHintRetention = 10s;
constexpr size_t kMaxRecentRevocations = 256;
constexpr size_t kMaxCachedLayouts = 2048;
constexpr size_t kMaxWindowsPerFile = 16;
constexpr size_t kMaxSharedDirectoryCount = 1024;
constexpr Duration kSharedDirectoryRetention = 10s;
constexpr size_t kEvictionBatchSize = 2048;

bool IsOverlapping(const pb::Lease& first, const pb::Lease& second) {
  const uint32_t common_bits = first.bits() & second.bits();
  return first.fid() == second.fid() && common_bits != 0 &&
         (common_bits != pb::LEASE_LOOKUP || first.name() == second.name());
}

uint32_t GetGrantedBits(const pb::LeaseGrant& grant, Fid fid) {
  uint32_t bits = 0;
  for (const pb::Lease& lease : grant.leases()) {
    if (lease.fid() == fid) bits |= lease.bits();
  }
  return bits;
}

}  // namespace

std::shared_ptr<const LayoutWindow> LayoutWindow::FromResponse(const pb::GetInodeResponse& response) {
  const pb::Attributes& attributes = response.attributes();
  return std::make_shared<LayoutWindow>(response.layout(), attributes.size(), attributes.data_version(),
                                        attributes.layout_generation());
}

LeaseCache::LeaseCache(const ClientOptions& options, Duration lease_duration)
    : names_(options.cache_capacity, std::max(kExtendedLeaseFactor * lease_duration, lease_duration + kHintRetention)),
      inodes_(options.cache_capacity, kExtendedLeaseFactor * lease_duration),
      layouts_(std::min(options.cache_capacity, kMaxCachedLayouts), lease_duration),
      subscriptions_(options, lease_duration),
      shared_directories_(kMaxSharedDirectoryCount, kSharedDirectoryRetention) {}

const std::string& LeaseCache::MakeNameKey(Fid parent, std::string_view name) {
  name_key_.resize(sizeof parent + name.size());
  std::memcpy(name_key_.data(), &parent, sizeof parent);
  name.copy(name_key_.data() + sizeof parent, name.size());
  return name_key_;
}

const LeaseCache::Name* LeaseCache::FindName(Fid parent, std::string_view name) {
  return GetNow() < session_expiry_ ? FindLeasedName(parent, name) : nullptr;
}

const LeaseCache::Name* LeaseCache::FindLeasedName(Fid parent, std::string_view name) {
  const Name* entry = FindHint(parent, name);
  if (entry == nullptr || entry->expiry <= GetNow()) return nullptr;
  if (entry->fid != 0) return entry;
  const Inode* directory = inodes_.Find(parent);
  return directory != nullptr && directory->listing_id == entry->listing_id ? entry : nullptr;
}

const pb::Attributes* LeaseCache::FindPermissions(Fid fid, TimePoint* expiry) {
  const Inode* inode = inodes_.Find(fid);
  if (inode == nullptr) return nullptr;
  const TimePoint permissions_expiry = std::min(inode->permissions_expiry, session_expiry_);
  if (permissions_expiry <= GetNow()) return nullptr;
  if (expiry != nullptr) *expiry = permissions_expiry;
  return &inode->attributes;
}

const pb::Attributes* LeaseCache::FindAttributes(Fid fid) {
  const Inode* inode = inodes_.Find(fid);
  return inode != nullptr && GetAttributesExpiry(*inode) > GetNow() ? &inode->attributes : nullptr;
}

TimePoint LeaseCache::GetAttributesExpiry(const Inode& inode) const {
  return std::min({inode.attributes_expiry, inode.permissions_expiry, session_expiry_});
}

std::optional<InodeInfo> LeaseCache::FindInode(Fid fid, uint32_t required_bits) {
  const Inode* inode = inodes_.Find(fid);
  if (inode == nullptr) return std::nullopt;
  const TimePoint permissions_expiry = std::min(inode->permissions_expiry, session_expiry_);
  const TimePoint expiry = GetAttributesExpiry(*inode);
  if (((required_bits & pb::LEASE_ATTR) != 0 ? expiry : permissions_expiry) <= GetNow()) return std::nullopt;
  return std::optional<InodeInfo>(std::in_place, inode->attributes,
                                  expiry > GetNow() ? expiry - kLeaseMargin : TimePoint());
}

std::shared_ptr<const LayoutWindow> LeaseCache::FindLayout(Fid fid, uint64_t offset) {
  const Layouts* layouts = layouts_.Find(fid);
  if (layouts == nullptr || std::min(layouts->expiry, session_expiry_) <= GetNow()) return nullptr;
  const auto next = layouts->windows.upper_bound(offset);
  if (next == layouts->windows.begin() || std::prev(next)->second->layout.end() <= offset) return nullptr;
  return std::prev(next)->second;
}

const std::string* LeaseCache::FindSymlinkTarget(Fid fid) {
  const Inode* inode = inodes_.Find(fid);
  return inode == nullptr || inode->symlink_target.empty() ? nullptr : &inode->symlink_target;
}

const LeaseCache::Name* LeaseCache::FindHint(Fid parent, std::string_view name) {
  return names_.Find(MakeNameKey(parent, name));
}

void LeaseCache::StoreHint(Fid parent, const pb::DirectoryEntry& entry) {
  if (FindLeasedName(parent, entry.name()) == nullptr) StoreName(parent, entry, TimePoint());
}

void LeaseCache::EraseName(Fid parent, std::string_view name) { names_.Erase(MakeNameKey(parent, name)); }

void LeaseCache::BeginRemoval(Fid fid) {
  own_removals_.Begin(fid);
  if (Inode* inode = inodes_.Find(fid)) inode->attributes_expiry = inode->permissions_expiry = {};
}

void LeaseCache::RemoveRevokedLeases(pb::LeaseGrant& grant, TimePoint send_time) const {
  for (pb::Lease& lease : *grant.mutable_leases()) {
    if (own_removals_.MayFollowRead(lease.fid(), send_time)) lease.set_bits(lease.bits() & ~kAttributeLeases);
  }
  const uint64_t granted_sequence = grant.revocation_sequence();
  if (granted_sequence >= highest_sequence_) return;
  if (granted_sequence < highest_discarded_sequence_) return grant.clear_leases();
  auto& leases = *grant.mutable_leases();
  for (const pb::Revocation& revocation : recent_revocations_) {
    if (revocation.sequence() <= granted_sequence) continue;
    const auto is_revoked = [&](const pb::Lease& lease) { return IsOverlapping(lease, revocation.lease()); };
    leases.erase(std::remove_if(leases.begin(), leases.end(), is_revoked), leases.end());
  }
}

void LeaseCache::Store(const pb::LookupRequest& request, const pb::LookupResponse& response, TimePoint expiry) {
  const Fid parent = request.parent();
  const uint32_t parent_bits = GetGrantedBits(response.grant(), parent);
  Inode* directory = StoreInode(response.parent_permissions(), parent_bits & pb::LEASE_PERM, expiry);
  if (request.subscription_id() != 0) {
    subscriptions_.RecordResponse(request, response, (parent_bits & pb::LEASE_NAMES) != 0, expiry);
  }
  if (!response.has_entry()) {
    subscriptions_.RecordMiss(parent);
    if (FindLeasedName(parent, request.name()) != nullptr) return;
    Name& name = names_.Update(MakeNameKey(parent, request.name()));
    name = {.lookup_count = name.fid == 0 ? name.lookup_count + 1 : 1};
    if (directory == nullptr || (parent_bits & pb::LEASE_LIST) == 0) return;
    if (directory->listing_id == 0) directory->listing_id = ++last_listing_id_;
    name.listing_id = directory->listing_id;
    name.expiry = expiry;
    return;
  }
  if (response.is_contended()) shared_directories_.Update(parent);
  if ((parent_bits & pb::LEASE_LOOKUP) != 0) {
    ++StoreName(parent, response.entry(), expiry).lookup_count;
  } else if (FindLeasedName(parent, request.name()) == nullptr) {
    ++StoreName(parent, response.entry(), TimePoint()).lookup_count;
  }
  if (response.has_attributes()) {
    StoreInode(response.attributes(), GetGrantedBits(response.grant(), response.entry().fid()), expiry);
  }
}

void LeaseCache::Store(const pb::GetInodeRequest& request, const pb::GetInodeResponse& response, TimePoint expiry) {
  const uint32_t bits = GetGrantedBits(response.grant(), request.fid());
  if (Inode* inode = StoreInode(response.attributes(), bits, expiry)) inode->symlink_target = response.symlink_target();
  if ((bits & pb::LEASE_LAYOUT) != 0 && response.has_layout()) StoreLayout(response, expiry);
  StorePath(request, response, expiry);
}

void LeaseCache::StorePath(const pb::GetInodeRequest& request, const pb::GetInodeResponse& response, TimePoint expiry) {
  Fid parent = request.fid();
  for (int index = 0; index < std::min(response.path_directories_size(), request.path_names_size()); ++index) {
    const pb::Attributes& directory = response.path_directories(index);
    pb::DirectoryEntry entry;
    entry.set_name(request.path_names(index));
    entry.set_fid(directory.fid());
    entry.set_type(S_IFDIR);
    if ((GetGrantedBits(response.grant(), parent) & pb::LEASE_LOOKUP) != 0) StoreName(parent, entry, expiry);
    StoreInode(directory, GetGrantedBits(response.grant(), directory.fid()), expiry);
    parent = directory.fid();
  }
}

void LeaseCache::Store(const pb::ReadDirectoryRequest& request, const pb::ReadDirectoryResponse& response,
                       TimePoint expiry) {
  absl::flat_hash_map<Fid, uint32_t> granted_bits;
  const auto& entries = response.entries();
  for (const pb::Lease& lease : response.grant().leases()) {
    if (lease.bits() != pb::LEASE_LOOKUP) {
      granted_bits[lease.fid()] |= lease.bits();
      continue;
    }
    const auto entry = std::partition_point(entries.begin(), entries.end(),
                                            [&](const pb::DirectoryEntry& each) { return each.name() < lease.name(); });
    if (entry != entries.end() && entry->name() == lease.name()) StoreName(request.fid(), *entry, expiry);
  }
  if (granted_bits.empty()) return;
  for (const pb::Attributes& child : response.attributes()) StoreInode(child, granted_bits[child.fid()], expiry);
  StoreInode(response.directory(), granted_bits[request.fid()], expiry);
}

LeaseCache::Inode* LeaseCache::StoreInode(const pb::Attributes& attributes, uint32_t bits, TimePoint expiry) {
  // Attributes are only ever used together with the permissions.
  if ((bits & pb::LEASE_PERM) == 0) return nullptr;
  // An expired lease is not revoked, so a late response may be older than attributes that are still leased.
  if (expiry <= GetNow()) return nullptr;
  Inode& inode = inodes_.Update(attributes.fid());
  if ((bits & pb::LEASE_ATTR) != 0) {
    inode.attributes = attributes;
    inode.attributes_expiry = std::max(inode.attributes_expiry, expiry);
  } else if (inode.attributes_expiry > GetNow() || (S_ISDIR(inode.attributes.mode()) && attributes.link_count() == 0)) {
    // LookupResponse.parent_permissions lacks the other fields, and older values are better than none.
    CopyPermissions(attributes, inode.attributes);
  } else {
    inode.attributes = attributes;
  }
  inode.permissions_expiry = std::max(inode.permissions_expiry, expiry);
  return &inode;
}

LeaseCache::Name& LeaseCache::StoreName(Fid parent, const pb::DirectoryEntry& entry, TimePoint expiry) {
  Name& name = names_.Update(MakeNameKey(parent, entry.name()));
  const uint32_t lookup_count = name.fid == entry.fid() ? name.lookup_count : 0;
  return name = {.fid = entry.fid(), .type = entry.type(), .expiry = expiry, .lookup_count = lookup_count};
}

void LeaseCache::StoreLayout(const pb::GetInodeResponse& response, TimePoint expiry) {
  Layouts& layouts = layouts_.Update(response.attributes().fid());
  auto& windows = layouts.windows;
  const bool is_same_layout = !windows.empty() &&
                              windows.begin()->second->layout_generation == response.attributes().layout_generation() &&
                              windows.begin()->second->data_version == response.attributes().data_version();
  if (!is_same_layout || windows.size() >= kMaxWindowsPerFile) windows.clear();
  windows[response.layout().begin()] = LayoutWindow::FromResponse(response);
  layouts.expiry = expiry;
}

void LeaseCache::Revoke(const pb::Revocation& revocation) {
  const pb::Lease& lease = revocation.lease();
  if (!lease.name().empty() && revocation.own_request_id() == 0) shared_directories_.Update(lease.fid());
  if (lease.bits() == pb::LEASE_NAMES) return subscriptions_.RecordAnnouncement(lease.fid(), lease.name());
  if ((lease.bits() & pb::LEASE_LOOKUP) != 0) EraseName(lease.fid(), lease.name());
  if ((lease.bits() & pb::LEASE_LAYOUT) != 0) EraseLayout(lease.fid());
  if (Inode* inode = inodes_.Find(lease.fid())) {
    if ((lease.bits() & pb::LEASE_ATTR) != 0) inode->attributes_expiry = {};
    if ((lease.bits() & pb::LEASE_PERM) != 0) inode->permissions_expiry = {};
    if ((lease.bits() & pb::LEASE_LIST) != 0) inode->listing_id = 0;
  }

  highest_sequence_ = std::max(highest_sequence_, revocation.sequence());
  recent_revocations_.push_back(revocation);
  if (recent_revocations_.size() <= kMaxRecentRevocations) return;
  highest_discarded_sequence_ = std::max(highest_discarded_sequence_, recent_revocations_.front().sequence());
  recent_revocations_.pop_front();
}

void LeaseCache::EvictExpired() {
  names_.EvictExpired(kEvictionBatchSize);
  inodes_.EvictExpired(kEvictionBatchSize);
  layouts_.EvictExpired(kEvictionBatchSize);
  subscriptions_.EvictExpired();
}

void LeaseCache::Clear() {
  names_.Clear();
  inodes_.Clear();
  layouts_.Clear();
  subscriptions_.Clear();
  session_expiry_ = {};
  recent_revocations_.clear();
  highest_sequence_ = highest_discarded_sequence_ = 0;
}

}  // namespace firn
