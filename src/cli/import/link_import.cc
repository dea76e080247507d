#include "cli/import/link_import.h"

#include <sys/stat.h>

#include "common/escape.h"

namespace firn {
namespace {

Status MakeConflict(const ManifestLink& link) {
  return {pb::ALREADY_EXISTS,
          fmt::format("{} exists with other content and is left as it is", EscapeName(link.file.name()))};
}

bool HasOwnerAndMtime(const pb::Attributes& attributes, const pb::Import::File& file) {
  return attributes.uid() == file.uid() && attributes.gid() == file.gid() && attributes.mtime() == file.mtime();
}

// The link belongs to the caller until the second step, which a later run repeats.
Task<Result<bool>> ImportSymbolicLink(Client& client, const Caller& caller, Fid parent, const ManifestLink& link) {
  Result<pb::Attributes> attributes = co_await client.CreateSymlink(caller, parent, link.file.name(), link.target);
  const bool is_new = attributes.ok();
  if (attributes.code() == pb::ALREADY_EXISTS) {
    const Result<InodeInfo> existing = co_await client.Lookup(caller, parent, link.file.name());
    FIRN_CO_RETURN_IF_ERROR(existing);
    if (!S_ISLNK(existing->attributes.mode())) co_return MakeConflict(link);
    const Result<std::string> target = co_await client.ReadSymlink(caller, existing->attributes.fid());
    FIRN_CO_RETURN_IF_ERROR(target);
    if (*target != link.target) co_return MakeConflict(link);
    if (link.file.only_compares() || HasOwnerAndMtime(existing->attributes, link.file)) co_return false;
    if (existing->attributes.uid() != 0) co_return MakeConflict(link);
    attributes = existing->attributes;
  }
  FIRN_CO_RETURN_IF_ERROR(attributes);
  pb::SetAttributes change;
  change.set_fid(attributes->fid());
  change.set_uid(link.file.uid());
  change.set_gid(link.file.gid());
  change.set_mtime(link.file.mtime());
  change.set_atime(link.file.atime());
  change.set_ignores_quotas(true);
  FIRN_CO_RETURN_IF_ERROR(co_await client.SetAttributes(caller, std::move(change)));
  co_return is_new;
}

Task<Result<bool>> ImportHardLink(Client& client, const Caller& caller, Fid parent, const ManifestLink& link) {
  const auto make_error = [&](ErrorCode code, std::string_view problem) {
    return Status(code, fmt::format("the link's target /{} {}", EscapeName(link.target), problem));
  };
  const Result<InodeInfo> target = co_await client.LookupPath(caller, link.target);
  if (target.code() == pb::NOT_FOUND || target.code() == pb::NOT_DIRECTORY)
    co_return make_error(pb::NOT_FOUND, "does not exist; its line must come first");
  FIRN_CO_RETURN_IF_ERROR(target);
  const pb::Attributes& attributes = target->attributes;
  const Result<InodeInfo> existing = co_await client.Lookup(caller, parent, link.file.name());
  if (existing.ok() && existing->attributes.fid() == attributes.fid()) co_return false;
  if (existing.ok()) co_return MakeConflict(link);
  if (existing.code() != pb::NOT_FOUND) co_return existing.status();
  // The target's own line may have been a conflict, and the file another user's.
  if (S_ISDIR(attributes.mode()) || !HasOwnerAndMtime(attributes, link.file) ||
      (S_ISREG(attributes.mode()) && attributes.size() != link.file.size()))
    co_return make_error(pb::NOT_FOUND, "is not a file with the size, uid, gid and mtime of this line");
  const Result<pb::Attributes> result = co_await client.Link(caller, attributes.fid(), parent, link.file.name());
  if (result.code() == pb::ALREADY_EXISTS) co_return MakeConflict(link);
  if (result.code() == pb::CROSS_PROJECT) co_return make_error(pb::ALREADY_EXISTS, "is in another project");
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return true;
}

}  // namespace

Task<Result<bool>> ImportLink(Client& client, const Caller& caller, Fid parent, const ManifestLink& link) {
  return link.is_symbolic ? ImportSymbolicLink(client, caller, parent, link)
                          : ImportHardLink(client, caller, parent, link);
}

}  // namespace firn
