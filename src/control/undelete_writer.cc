#include "control/undelete_writer.h"

#include <sys/stat.h>

#include "cluster/meta_methods.h"
#include "cluster/quota_methods.h"
#include "common/escape.h"
#include "common/permissions.h"
#include "common/transient_errors.h"
#include "common/usage.h"
#include "control/class_changes.h"
#include "control/undelete_protection.h"

namespace firn {
namespace {

constexpr Duration kLinkRetryDelay = 10ms;

void AddCharge(const pb::Attributes& inode, Fid project, pb::CheckQuotasRequest& request) {
  pb::OwnerUsage& charge = *request.add_charges();
  charge.set_uid(inode.uid());
  charge.set_gid(inode.gid());
  charge.set_project(project);
  GetCharge(inode, /*resident_bytes=*/0, /*is_charged_orphan=*/true).usage.CopyTo(charge);
}

}  // namespace

Task<Status> UndeleteWriter::PrepareDirectory(UndeleteDestination& destination, const PastDirectory& source,
                                              const DeletedEntry* file) {
  FIRN_CO_RETURN_IF_ERROR(CheckProtection(context_.caller, destination, source));
  if (destination.fid != 0) co_return Status();
  const Status refusal = co_await CheckCreation(destination, source, file);
  // Another task may have created the directories meanwhile, which the quotas have then counted twice.
  if (destination.fid == 0) FIRN_CO_RETURN_IF_ERROR(refusal);
  FIRN_CO_RETURN_IF_ERROR(co_await CreateDirectory(destination, source));
  co_return CheckProtection(context_.caller, destination, source);
}

// The shards check each creation again. A directory cannot be taken back when a later one is refused: its removal would
// leave a newer generation, and the caller may not even be allowed to remove it.
Task<Status> UndeleteWriter::CheckCreation(const UndeleteDestination& destination, const PastDirectory& source,
                                           const DeletedEntry* file) {
  std::vector<const pb::Attributes*> new_inodes;
  pb::Attributes new_file;
  if (file != nullptr && file->name.content() != pb::CONTENT_LINKED) {
    new_file = file->name.attributes();
    new_file.set_size(file->name.recovered_size());
    new_inodes.push_back(&new_file);
  }
  bool gets_entry = file != nullptr || source.min_entry_count != 0;
  const UndeleteDestination* directory = &destination;
  for (const PastDirectory* past = &source; directory->fid == 0; past = past->parent.get()) {
    if (gets_entry && !context_.caller.HasAccess(past->permissions, kWriteAccess)) co_return pb::ACCESS_DENIED;
    gets_entry = true;
    new_inodes.push_back(&past->permissions);
    directory = directory->parent.get();
  }
  if (new_inodes.size() == 1 && file == nullptr) co_return Status();
  pb::CheckQuotasRequest request;
  for (const pb::Attributes* inode : new_inodes) AddCharge(*inode, directory->permissions.project(), request);
  const ShardId shard = GetShard(new_inodes.front()->fid());
  co_return (
      co_await context_.client.GetRouter().Call(shard, methods::kCheckQuotas, request, GetNow() + kRequestTimeout))
      .status();
}

Task<Status> UndeleteWriter::CreateDirectory(UndeleteDestination& destination, const PastDirectory& source) {
  if (destination.fid != 0) co_return Status();
  UndeleteDestination& parent = *destination.parent;
  FIRN_CO_RETURN_IF_ERROR(co_await CreateDirectory(parent, *source.parent));
  // Somebody else may have taken the name of `parent` first.
  FIRN_CO_RETURN_IF_ERROR(CheckProtection(context_.caller, parent, *source.parent));
  const pb::ItemResult result = (co_await context_.client.Undelete(
                                     context_.caller, {MakeRequest(parent, source.id, S_IFDIR)}, parent.keeps_mtime))
                                    .front();
  pb::Attributes permissions = source.permissions;
  permissions.set_fid(result.fid());
  permissions.set_project(parent.permissions.project());
  if (result.error() == pb::ALREADY_EXISTS) {
    // Usually another task of this job has created it.
    const Result<InodeInfo> existing =
        co_await context_.client.LookupForTraversal(context_.caller, parent.fid, source.id.name());
    FIRN_CO_RETURN_IF_ERROR(existing);
    if (!S_ISDIR(existing->attributes.mode())) co_return pb::ALREADY_EXISTS;
    permissions = existing->attributes;
  } else if (result.error() != pb::OK) {
    co_return result.error();
  } else {
    context_.output.AddDoneCount(1);
  }
  destination.fid = permissions.fid();
  destination.permissions = std::move(permissions);
  destination.keeps_mtime = true;
  co_return result.error() == pb::OK ? co_await ApplyFormerClass(destination.fid, source) : Status();
}

// Only the first directory that is created from a record gets the class, or one user could fill the registry. In any
// other, and after a failure, the shard keeps the files from expiring.
Task<Status> UndeleteWriter::ApplyFormerClass(Fid directory, const PastDirectory& source) {
  if (source.permissions.former_class().empty() || !source.is_first_undelete) co_return Status();
  pb::ClassJob job;
  job.set_apply(source.permissions.former_class());
  const Status status = co_await ChangeClasses(context_.client.GetRouter(), directory, job);
  if (status.ok() || status.code() == pb::NOT_FOUND) co_return Status();
  co_return Status(status.code(),
                   fmt::format("The directory {} is back without its class \"{}\": {}", EscapeName(source.id.name()),
                               EscapeName(job.apply()), status.ToString()));
}

Task<> UndeleteWriter::UndeleteFiles(UndeleteDestination& destination, std::vector<File> files) {
  std::vector<File> accepted_files;
  std::vector<pb::Undelete> requests;
  Status outage;  // Each further file would wait for the same timeout.
  for (File& file : files) {
    // A walk passes over a version that was replaced while the replacement has its name.
    if (file.entry.name.kind() == pb::DELETION_RENAME_OVER && !file.path.IsTarget() && destination.fid != 0 &&
        (co_await context_.client.LookupForTraversal(context_.caller, destination.fid, file.path.name)).ok()) {
      continue;
    }
    Status status = file.refusal.ok() ? CheckEntry(file.entry) : file.refusal;
    if (status.ok()) status = outage;
    if (status.ok()) status = co_await PrepareDirectory(destination, *file.entry.directory, &file.entry);
    if (IsRetryable(status.code())) outage = status;
    if (!status.ok()) {
      ReportOutcome(file, status);
      continue;
    }
    requests.push_back(MakeRequest(destination, file.entry.name.id(), file.entry.name.attributes().mode()));
    accepted_files.push_back(std::move(file));
  }
  const std::vector<pb::ItemResult> results =
      co_await context_.client.Undelete(context_.caller, std::move(requests), destination.keeps_mtime);
  for (size_t index = 0; index < results.size(); ++index) {
    const File& file = accepted_files[index];
    Status status = results[index].error();
    if (status.code() == pb::ENTRY_CHANGED) status = co_await LinkFile(destination, file.entry);
    if (status.code() == pb::ALREADY_EXISTS && file.entry.name.content() == pb::CONTENT_LINKED) {
      // An earlier undelete has made the link, which leaves the record unchanged.
      const auto existing =
          co_await context_.client.LookupForTraversal(context_.caller, destination.fid, file.entry.name.id().name());
      if (existing.ok() && existing->attributes.fid() == file.entry.name.attributes().fid()) {
        RequireMark(file.entry);
        continue;
      }
    }
    ReportOutcome(file, status);
  }
}

void UndeleteWriter::RequireMark(const DeletedEntry& entry) {
  if (S_ISREG(entry.name.attributes().mode()) && entry.name.attributes().is_archived())
    ++unflushed_counts_[GetShard(entry.name.id().fid())];
}

Task<> UndeleteWriter::FlushMarks() {
  for (const auto& [shard, file_count] : std::exchange(unflushed_counts_, {})) {
    const Result<pb::Empty> response = co_await context_.client.GetRouter().Call(
        shard, methods::kFlushUndeleteMarks, pb::Empty(), GetNow() + kRequestTimeout, kRequestTimeout);
    pb::JobProgress& progress = context_.output.GetProgress();
    if (!response.ok()) progress.set_unrecorded_count(progress.unrecorded_count() + file_count);
  }
}

// The shard checks the same. This keeps a refused file from creating its directories, and explains the refusal.
Status UndeleteWriter::CheckEntry(const DeletedEntry& entry) const {
  const pb::Attributes& attributes = entry.name.attributes();
  if (!entry.IsReadableBy(context_.caller)) return pb::ACCESS_DENIED;
  if (entry.name.content() == pb::CONTENT_MISSING) return {pb::NOT_ARCHIVED, "Had no archive copy"};
  if (entry.name.content() != pb::CONTENT_OUTDATED) return {};
  if (!context_.options.undelete().accepts_outdated()) {
    return {pb::NOT_ARCHIVED, "Had no archive copy of its last content; --outdated brings back an earlier version"};
  }
  if (IsOwnerOrSuperuser(context_.caller.GetCredentials(), attributes)) return {};
  return {pb::NOT_PERMITTED, "Only the owner and root may bring back an earlier version"};
}

pb::Undelete UndeleteWriter::MakeRequest(const UndeleteDestination& destination, const pb::DeletionId& id,
                                         uint32_t mode) const {
  pb::Undelete request;
  request.set_parent(destination.fid);
  *request.mutable_id() = id;
  request.set_type(mode & S_IFMT);
  request.set_accepts_outdated(context_.options.undelete().accepts_outdated());
  return request;
}

Task<Status> UndeleteWriter::LinkFile(const UndeleteDestination& destination, DeletedEntry entry) {
  const pb::DeletionId id = entry.name.id();
  pb::ListDeletedRequest filter;
  filter.add_names(id.name());
  filter.set_fid(id.fid());
  for (const TimePoint deadline = GetNow() + kRequestTimeout; GetNow() < deadline; co_await Sleep(kLinkRetryDelay)) {
    const auto page = co_await DeletedEntryReader(context_, {entry.directory}, filter).ReadNext();
    FIRN_CO_RETURN_IF_ERROR(page);
    const DeletedEntry* current = page->empty() ? nullptr : FindNewest(page->front(), [&](const DeletedEntry& other) {
      return other.name.id().sequence() == id.sequence() && other.name.successor() == 0;
    });
    if (current == nullptr) co_return pb::NOT_FOUND;
    FIRN_CO_RETURN_IF_ERROR(CheckEntry(*current));
    const pb::Attributes& attributes = current->name.attributes();
    if (current->name.content() == pb::CONTENT_LINKED) {
      co_return co_await context_.client.Relink(context_.caller, attributes.fid(), destination.fid, id.name(),
                                                destination.keeps_mtime);
    }
    const std::vector<pb::ItemResult> results = co_await context_.client.Undelete(
        context_.caller, {MakeRequest(destination, id, attributes.mode())}, destination.keeps_mtime);
    if (results.front().error() != pb::ENTRY_CHANGED) co_return results.front().error();
  }
  co_return Status(pb::UNAVAILABLE, "Another undelete of the file is in progress");
}

void UndeleteWriter::ReportOutcome(const File& file, const Status& status) {
  if (status.code() == pb::NOT_FOUND) {
    return context_.output.AddError(file.path, status.code(),
                                    "Purged or undeleted meanwhile, or its directory is gone");
  }
  if (!status.ok()) return context_.output.AddError(file.path, status.code(), status.message());
  context_.output.AddDoneCount(1);
  RequireMark(file.entry);
  if (file.entry.name.content() != pb::CONTENT_OUTDATED) return;
  pb::FileEvent event;
  *event.mutable_deleted() = file.entry.name;
  context_.output.AddFileEvent(file.path, std::move(event));
}

}  // namespace firn
