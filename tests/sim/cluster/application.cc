#include "sim/cluster/application.h"

#include <sys/stat.h>

#include "client/deleted_name_reader.h"
#include "common/lease_terms.h"
#include "common/permissions.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

// One attempt that was sent before the fault ended may still have to time out.
constexpr Duration kReconnectionDuration = 2 * kLongPollDuration;

constexpr uint32_t kUnprivilegedUid = 1000;

Status CheckCreatedFid(Fid fid, const Operation& operation) {
  if (fid != operation.fid) ReportViolation("returned FID {}: {}", FormatFid(fid), operation.ToString());
  return {};
}

Status CheckCreation(const Result<pb::Attributes>& created, const Operation& operation) {
  return created.ok() ? CheckCreatedFid(created->fid(), operation) : created.status();
}

// True if `write` was buffered and discarded, and another client's change may have stopped waiting for its commit.
bool WasOvertaken(const Operation& write, const History& history) {
  if (write.written_at == kNoDeadline || write.applied_at) return false;
  return std::ranges::any_of(history, [&write](const Operation& other) {
    return IsContentChange(other.kind) && other.fid == write.fid && other.client != write.client &&
           other.applied_at > write.start + kWriteModeDuration / 2;
  });
}

ClientOptions MakeClientOptions(const Scenario& scenario, const Process& process, KernelCache& kernel_cache) {
  ClientOptions options = scenario.client_options;
  options.name = process.GetName();
  if (scenario.has_kernel_cache) options.observer = &kernel_cache;
  return options;
}

}  // namespace

Task<> RunBriefly(Task<> task) {
  TaskScope scope;
  scope.Spawn(std::move(task));
  co_await Sleep(GetRandomDuration(0ns, GetRandom() % 2 == 0 ? 1ms : 20ms));
}

Application::Application(RunContext& context, Process& process)
    : context_(context),
      process_(process),
      id_(++context.last_client_id),
      client_(process.GetNetwork(), context.scenario.config,
              MakeClientOptions(context.scenario, process, kernel_cache_)) {}

void Application::SetFaulty(bool is_faulty) { faulty_until_ = is_faulty ? kNoDeadline : context_.world.GetNow(); }

Task<const Operation*> Application::Execute(Operation request) {
  co_await Sleep(1us);  // Calls at the same instant would count as concurrent.
  Operation& operation = context_.history.emplace_back(std::move(request));
  operation.id = context_.history.size();
  operation.client = id_;
  operation.start = operation.call_start = context_.world.GetNow();
  spdlog::info("call {}", operation.ToString());

  const Status status =
      co_await Call(Caller(operation.is_unprivileged ? kUnprivilegedUid : 0, operation.id), operation);
  operation.code = status.code();
  operation.end = context_.world.GetNow();
  operation.EndCall(operation.end);
  operation.was_client_faulty = operation.start < faulty_until_;
  operation.was_client_reconnecting = operation.start - kReconnectionDuration < faulty_until_;
  spdlog::info("return {} {}", operation.ToString(), status.message());
  co_return &operation;
}

Task<Status> Application::Call(const Caller& caller, Operation& operation) {
  if (IsNamespaceCall(operation.kind)) co_return co_await CallNamespace(caller, operation);
  if (IsHsmRequest(operation.kind)) co_return co_await RequestHsm(caller, operation);
  if (operation.kind == OperationKind::kRead) co_return co_await AccessContent(caller, operation);

  // A commit does not name its calls, so a client changes a file's content with one call at a time.
  if (!changing_files_.insert(operation.fid).second) {
    operation.kind = OperationKind::kStat;
    operation.data.clear();
    co_return co_await CallNamespace(caller, operation);
  }
  Status status;
  if (operation.kind == OperationKind::kTruncate) {
    pb::SetAttributes change;
    change.set_fid(operation.fid);
    change.set_size(operation.offset);
    status = (co_await client_.SetAttributes(caller, change)).status();
  } else {
    context_.monitor.ExpectCommit(process_, operation);
    status = co_await AccessContent(caller, operation);
  }
  kernel_cache_.EraseInode(operation.fid);  // It may include the write while that was buffered.
  // After a failed close, the client goes on trying to commit.
  if (!operation.was_opened || !IsFaultError(status.code())) changing_files_.erase(operation.fid);
  co_return status;
}

Task<Status> Application::CallNamespace(const Caller& caller, Operation& operation) {
  const Fid parent = operation.parent;
  const std::string& name = operation.name;
  switch (operation.kind) {
    case OperationKind::kCreate:
      co_return co_await CreateFile(caller, operation);
    case OperationKind::kMakeDirectory:
      co_return CheckCreation(co_await client_.CreateDirectory(caller, parent, name, operation.mode, operation.shard),
                              operation);
    case OperationKind::kLink:
      co_return (co_await client_.Link(caller, operation.fid, parent, name)).status();
    case OperationKind::kUndelete:
      co_return co_await Undelete(caller, operation);
    case OperationKind::kUnlink:
      co_return co_await Unlink(caller, operation);
    case OperationKind::kRemoveDirectory:
      co_return co_await client_.RemoveDirectory(caller, parent, name);
    case OperationKind::kRename:
      co_return co_await client_.Rename(caller, parent, name, operation.target_parent, operation.target_name,
                                        operation.no_replace);
    case OperationKind::kChangeMode: {
      pb::SetAttributes change;
      change.set_fid(operation.fid);
      change.set_mode(operation.mode);
      co_return (co_await client_.SetAttributes(caller, change)).status();
    }
    case OperationKind::kLookup:
    case OperationKind::kStat:
      co_return co_await ReadInode(caller, operation);
    default: {
      using enum Client::Listing;
      const Client::Listing listing =
          context_.world.GetRandom().ChooseOneOf({kNames, kAttributes, kPrefetch, kLazyPrefetch});
      Result<DirectoryPage> page = co_await client_.ReadDirectory(caller, parent, name, listing, operation.limit);
      if (page.ok()) operation.page = std::move(*page);
      co_return page.status();
    }
  }
}

// Also chooses names that were undeleted before, and files without an archive copy, which the shard must refuse.
Task<Status> Application::Undelete(const Caller& caller, Operation& operation) {
  const auto page = co_await DeletedNameReader(client_.GetRouter(), {operation.parent}, {}).ReadNext();
  FIRN_CO_RETURN_IF_ERROR(page);
  std::vector<const pb::DeletedName*> candidates;
  for (const DeletedNameReader::Generations& generations : *page) {
    for (const pb::DeletedName& name : generations) {
      const bool has_copy = name.attributes().is_archived() && name.successor() == 0;
      if (S_ISREG(name.attributes().mode())) candidates.insert(candidates.end(), has_copy ? 10 : 1, &name);
    }
  }
  operation.is_error_explained = candidates.empty();
  if (candidates.empty()) co_return pb::NOT_FOUND;
  operation.deletion = context_.world.GetRandom().Choose(candidates)->id();
  operation.name = operation.deletion.name();
  operation.EndCall(context_.world.GetNow());

  pb::Undelete request;
  request.set_parent(operation.parent);
  *request.mutable_id() = operation.deletion;
  request.set_type(S_IFREG);
  const pb::ItemResult result = (co_await client_.Undelete(caller, {request}, /*keeps_parent_mtime=*/false)).front();
  if (result.error() == pb::OK) co_return CheckCreatedFid(result.fid(), operation);
  operation.is_error_explained =
      context_.monitor.GetUndeletes().ExplainsError(operation, result.error(), context_.world.GetNow());
  co_return result.error();
}

Task<Status> Application::ReadInode(const Caller& caller, Operation& operation) {
  const bool is_lookup = operation.kind == OperationKind::kLookup;
  std::optional<InodeInfo> inode =
      is_lookup ? kernel_cache_.FindName(operation.parent, operation.name) : kernel_cache_.FindInode(operation.fid);
  if (!inode && is_lookup && context_.world.GetRandom().Draw(0.5)) {
    Result<InodeInfo> answer = co_await LookUpAsKernel(caller, operation);
    if (answer.code() != pb::STALE) FIRN_CO_RETURN_IF_ERROR(answer);
    if (answer.ok()) inode = std::move(*answer);
  }
  if (!inode) {
    Result<InodeInfo> answer = co_await (is_lookup ? client_.Lookup(caller, operation.parent, operation.name)
                                                   : client_.GetAttributes(caller, operation.fid));
    FIRN_CO_RETURN_IF_ERROR(answer);
    inode = std::move(*answer);
    if (context_.scenario.has_kernel_cache) {
      kernel_cache_.AddInode(*inode);
      if (is_lookup) kernel_cache_.AddName(operation.parent, operation.name, *inode);
    }
  }
  operation.fid = inode->attributes.fid();
  operation.attributes = std::move(inode->attributes);
  co_return Status();
}

// A lookup for a path walk, and then a request for the attributes of a directory, or of a file without a lease.
Task<Result<InodeInfo>> Application::LookUpAsKernel(const Caller& caller, Operation& operation) {
  Result<InodeInfo> inode = co_await client_.LookupForTraversal(caller, operation.parent, operation.name);
  FIRN_CO_RETURN_IF_ERROR(inode);
  if (context_.scenario.has_kernel_cache) {
    kernel_cache_.AddInode(*inode);
    kernel_cache_.AddName(operation.parent, operation.name, *inode);
  }
  if (!S_ISDIR(inode->attributes.mode())) {
    if (GetNow() < inode->attributes_expiry) co_return inode;
    // The kernel takes its size from the lookup too, so half of these replies are checked.
    operation.may_miss_buffered_writes = operation.id % 2 == 0;
    if (operation.may_miss_buffered_writes) co_return inode;
  }
  co_return co_await client_.GetAttributes(caller, inode->attributes.fid());
}

Task<Status> Application::CreateFile(const Caller& caller, Operation& operation) {
  if (context_.world.GetRandom().Draw(0.5)) {
    co_return CheckCreation(
        co_await client_.CreateNode(caller, operation.parent, operation.name, S_IFREG | operation.mode), operation);
  }
  const Result<OpenedFile> file = co_await client_.CreateFile(caller, operation.parent, operation.name, operation.mode);
  FIRN_CO_RETURN_IF_ERROR(file);
  std::ignore = co_await client_.Close(file->handle);  // Its error would be that of another call's write.
  co_return CheckCreatedFid(file->attributes.fid(), operation);
}

Task<Status> Application::Unlink(const Caller& caller, Operation& operation) {
  if (operation.fid == 0) co_return co_await client_.Unlink(caller, operation.parent, operation.name);
  pb::DirectoryEntry entry;
  entry.set_name(operation.name);
  entry.set_fid(operation.fid);
  entry.set_type(S_IFREG);
  co_return (co_await client_.RemoveBatch(caller, operation.parent, {entry})).front();
}

Task<Status> Application::AccessContent(const Caller& caller, Operation& operation) {
  const bool is_read = operation.kind == OperationKind::kRead;
  const Result<OpenedFile> file = co_await client_.Open(caller, operation.fid, is_read ? kReadAccess : kWriteAccess);
  FIRN_CO_RETURN_IF_ERROR(file);
  operation.was_opened = true;
  co_await KeepFileOpen(operation);
  const Status transferred = co_await TransferData(file->handle, operation);
  co_await KeepFileOpen(operation);
  if (!is_read && transferred.ok() && context_.world.GetRandom().Draw(0.2))
    co_await SetModificationTime(caller, operation);
  const Status closed = co_await client_.Close(file->handle);
  const Status status = transferred.ok() ? closed : transferred;
  operation.is_error_explained = !is_read && status.code() == pb::STALE && WasOvertaken(operation, context_.history);
  co_return status;
}

// As tar does before it closes a file. The monitor attributes the commit to `operation`, and the time to no call.
Task<> Application::SetModificationTime(const Caller& caller, Operation& operation) {
  pb::SetAttributes change;
  change.set_fid(operation.fid);
  change.set_mtime(operation.id);
  const Result<pb::Attributes> attributes = co_await client_.SetAttributes(caller, change);
  if (attributes.ok() && attributes->mtime() != change.mtime()) {
    ReportViolation("mtime is {} after it was set to {}: {}", attributes->mtime(), change.mtime(),
                    operation.ToString());
  }
  operation.EndCall(context_.world.GetNow());
}

// Most writes are coherent, as the mount's are.
Task<Status> Application::WriteData(FileHandle handle, Operation& operation) {
  const WriteOptions options = {.is_coherent = context_.world.GetRandom().Draw(0.8)};
  if (options.is_coherent) co_await client_.WaitForWriteMode(handle);
  operation.write_start = context_.world.GetNow();
  const Status status = co_await (operation.kind == OperationKind::kWrite
                                      ? client_.Write(handle, operation.offset, operation.data, options)
                                      : client_.Append(handle, operation.data, options));
  const FaultProfile profile = context_.scenario.fault_profile;
  operation.is_visible_before_close = profile == FaultProfile::kNone || profile == FaultProfile::kFrozenArchive;
  if (status.ok() && options.is_coherent) operation.written_at = context_.world.GetNow();
  co_return status;
}

Task<Status> Application::TransferData(FileHandle handle, Operation& operation) {
  if (operation.kind != OperationKind::kRead) co_return co_await WriteData(handle, operation);
  if (context_.world.GetRandom().Draw(context_.scenario.cancellation_probability)) {
    co_await RunBriefly(ReadAndDiscard(handle, operation));
  }
  while (operation.data.size() < operation.limit) {
    const uint64_t remaining_length = operation.limit - operation.data.size();
    const uint64_t length =
        operation.read_size == 0 ? remaining_length : std::min(remaining_length, operation.read_size);
    const Result<std::string> data = co_await client_.Read(handle, operation.offset + operation.data.size(), length);
    FIRN_CO_RETURN_IF_ERROR(data);
    operation.EndCall(context_.world.GetNow());
    operation.data += *data;
    if (data->size() < length) break;
  }
  co_return Status();
}

Task<> Application::ReadAndDiscard(FileHandle handle, const Operation& operation) {
  std::ignore = co_await client_.Read(handle, operation.offset, operation.limit);
}

Task<> Application::KeepFileOpen(Operation& operation) {
  Random& random = context_.world.GetRandom();
  operation.EndCall(context_.world.GetNow());
  if (!random.Draw(0.15)) co_return;
  co_await Sleep(random.GetDuration(0ns, random.ChooseOneOf<Duration>({5ms, 500ms, 5s})));
  operation.call_start = context_.world.GetNow();
}

// With `limit` set, the call also waits for the action, as `firn hsm --wait` does.
Task<Status> Application::RequestHsm(const Caller& caller, Operation& operation) {
  const auto verb =
      static_cast<pb::HsmVerb>(static_cast<int>(operation.kind) - static_cast<int>(OperationKind::kArchive));
  pb::HsmFile file;
  file.set_fid(operation.fid);
  const pb::ItemResult result = (co_await client_.RequestHsm(caller, verb, {file})).front();
  if (result.error() != pb::OK || result.action_id() == 0 || operation.limit == 0) co_return Status(result.error());
  co_return co_await client_.WaitForAction(operation.fid, result.action_id());
}

}  // namespace firn::sim
