#include "client/own_directories.h"

#include "common/checksum.h"

namespace firn {
namespace {

uint32_t HashName(std::string_view name) { return static_cast<uint32_t>(ComputeHash(name)); }

}  // namespace

void OwnDirectories::Add(Fid directory, uint64_t next_request_id) {
  directories_.Update(directory) = {.first_request_id = next_request_id};
}

void OwnDirectories::RecordMutation(const pb::Mutation& mutation) {
  if (mutation.has_create()) RecordName(mutation.create().parent(), mutation.create().name());
  if (mutation.has_link()) RecordName(mutation.link().parent(), mutation.link().name());
  if (mutation.has_rename()) RecordName(mutation.rename().target_parent(), mutation.rename().target().name());
  if (mutation.has_import_files()) directories_.Erase(mutation.import_files().parent());
}

void OwnDirectories::RecordName(Fid directory, std::string_view name) {
  Directory* known = directories_.Find(directory);
  if (known == nullptr) return;
  known->name_hashes.insert(HashName(name));
  if (known->name_hashes.size() > kMaxNameCount) directories_.Erase(directory);
}

bool OwnDirectories::IsAbsent(Fid directory, std::string_view name) {
  const Directory* known = directories_.Find(directory);
  return known != nullptr && GetNow() + renewal_margin_ < known->expiry && !known->name_hashes.contains(HashName(name));
}

void OwnDirectories::PrepareLookup(pb::LookupRequest& request) {
  const Directory* known = directories_.Find(request.parent());
  if (known == nullptr) return;
  if (known->expiry <= GetNow() && !known->name_hashes.empty()) return directories_.Erase(request.parent());
  request.mutable_session()->set_requested_lease_bits(request.session().requested_lease_bits() | pb::LEASE_LIST);
  request.set_check_emptiness(known->expiry <= GetNow());
}

void OwnDirectories::RecordGrant(Fid directory, bool is_empty, TimePoint expiry) {
  Directory* known = directories_.Find(directory);
  if (known == nullptr) return;
  if (known->expiry <= GetNow() && !is_empty) return directories_.Erase(directory);
  Directory renewed = std::move(*known);  // The entry may expire before the update.
  renewed.expiry = std::max(renewed.expiry, expiry);
  directories_.Update(directory) = std::move(renewed);
}

void OwnDirectories::Revoke(const pb::Revocation& revocation) {
  if ((revocation.lease().bits() & pb::LEASE_LIST) == 0) return;
  const Directory* known = directories_.Find(revocation.lease().fid());
  if (known == nullptr) return;
  const bool is_kept = (revocation.kept_bits() & pb::LEASE_LIST) != 0;
  if (!is_kept || revocation.own_request_id() < known->first_request_id) directories_.Erase(revocation.lease().fid());
}

}  // namespace firn
