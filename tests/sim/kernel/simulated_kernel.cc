#include "sim/kernel/simulated_kernel.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/sysmacros.h>

#include <fmt/ranges.h>

namespace firn::sim {
namespace {

// For code that closes it.
int OpenUnusedDescriptor() { return eventfd(0, EFD_CLOEXEC); }

int SetErrno(int error_number) {
  errno = error_number;
  return error_number == 0 ? 0 : -1;
}

Task<> StoreAndWake(Task<int> call, std::optional<int>& result, Fiber* const& sleeper) {
  result = co_await call;
  if (sleeper != nullptr) sleeper->Wake();
}

unsigned ToAttributeMask(unsigned statx_mask) {
  return ((statx_mask & (STATX_MODE | STATX_UID | STATX_GID)) != 0 ? kPermissionFields : 0) |
         ((statx_mask & (STATX_SIZE | STATX_BLOCKS | STATX_NLINK)) != 0 ? kSizeField : 0) |
         ((statx_mask & (STATX_MTIME | STATX_CTIME)) != 0 ? kTimeFields : 0);
}

Task<int> CallAndGetErrno(Task<FuseConnection::Reply> call) { co_return (co_await call).error_number; }

}  // namespace

const SimulatedKernel::Host& SimulatedKernel::AddHost(KernelModel& model) {
  const auto index = static_cast<unsigned>(hosts_.size());
  return hosts_.emplace_back(&model, fmt::format("/simulated-mount-{}", index), OpenUnusedDescriptor(),
                             makedev(0, index + 1));
}

KernelThread& SimulatedKernel::AddThread(const Host& host, pid_t process) {
  Thread& thread = threads_.emplace_back();
  thread.id = kFirstThread + static_cast<pid_t>(threads_.size()) - 1;
  thread.process = process == 0 ? thread.id : process;
  thread.host = &host;
  return thread;
}

SimulatedKernel::Thread* SimulatedKernel::FindThread(pid_t id) {
  return id >= kFirstThread && std::cmp_less(id - kFirstThread, threads_.size()) ? &threads_[id - kFirstThread]
                                                                                 : nullptr;
}

int SimulatedKernel::RunInKernel(Task<int> call) {
  std::optional<int> result;
  Fiber* sleeper = nullptr;
  world_.GetMainProcess().Invoke([&] { calls_.Spawn(StoreAndWake(std::move(call), result, sleeper)); });
  if (!result) {
    sleeper = Fiber::GetCurrent();
    FIRN_CHECK(sleeper != nullptr, "the mount's event loop waits for a kernel lock");
    sleeper->Suspend();
  }
  return SetErrno(result.value_or(EIO));
}

ssize_t SimulatedKernel::WriteMessage(int device, std::span<const iovec> parts) {
  std::string message;
  for (const iovec& part : parts) {
    if (part.iov_base != nullptr) message.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  KernelThread thread;
  if (Fiber::GetCurrent() != nullptr) thread.draw_delay = std::ref(draw_worker_delay);
  KernelModel& model = *std::ranges::find(hosts_, device, &Host::descriptor)->model;
  return RunInKernel(model.WriteMessage(thread, message)) == 0 ? std::ssize(message) : -1;
}

std::string SimulatedKernel::ReadThreadFile(pid_t thread, std::string_view name) {
  const Thread* state = FindThread(thread);
  if (state == nullptr) return {};
  if (name == "status") {
    return fmt::format("Name:\tcaller\nState:\t{}\nTgid:\t{}\nGroups:\t\nSigPnd:\t0\n", state->state, state->process);
  }
  if (name == "stat")
    return fmt::format("{} (caller) {} 0 0 0 0 0 0 0 0 0 0 {} 0 0 0 0 0 1 0 0", thread, state->state, state->cpu_ticks);
  if (name == "wchan") return state->state != 'D' ? "0" : state->waits_for_page ? "folio_wait_bit" : "down_write";
  if (name == "stack") return state->state == 'R' ? "" : std::string(state->stack);
  if (name != "syscall" || !state->is_traceable) return {};
  return state->state == 'R' ? "running\n"
                             : fmt::format("{} {:#x} 0x1 0x1\n", state->system_call, fmt::join(state->arguments, " "));
}

std::string SimulatedKernel::ReadThreadString(pid_t thread, uintptr_t address) {
  const Thread* state = FindThread(thread);
  const size_t index = address - KernelThread::kFirstPathAddress;
  return state != nullptr && index < state->paths.size() ? state->paths[index] : "";
}

std::vector<pid_t> SimulatedKernel::ListThreads(pid_t process) {
  std::vector<pid_t> ids;
  for (const Thread& thread : threads_) {
    if (thread.process == process) ids.push_back(thread.id);
  }
  return ids;
}

bool SimulatedKernel::TakeJob(Function<void()>& job) {
  Fiber::Start(std::move(job), 20us + draw_worker_delay());
  return true;
}

int SimulatedKernel::RunOnPrivateThread(FunctionRef<bool(pid_t thread)> call) {
  AddThread(hosts_.front()).draw_delay = std::ref(draw_worker_delay);
  Thread* thread = private_threads_[Fiber::GetCurrent()] = &threads_.back();
  const int error_number = call(thread->id) ? 0 : errno;
  thread->state = 'S';
  std::erase_if(descriptors_, [&](const auto& entry) { return entry.second.owner == thread; });
  private_threads_.erase(Fiber::GetCurrent());
  return error_number;
}

void SimulatedKernel::RunWithSampler(FunctionRef<void()> call, FunctionRef<Duration()> sample) {
  const auto is_running = std::make_shared<bool>(true);
  Fiber::Start(
      [is_running, sample] {
        while (*is_running) Fiber::GetCurrent()->SleepFor(sample());
      },
      draw_worker_delay());
  call();
  *is_running = false;
}

std::filesystem::path SimulatedKernel::EnterHost(const std::filesystem::path& path) {
  if (path.is_relative()) return path;
  const auto host = std::ranges::find(hosts_, "/" / *path.relative_path().begin(), &Host::mount_point);
  FIRN_CHECK(host != hosts_.end(), "{} is on no mount", path.string());
  GetPrivateThread().host = &*host;
  return path.lexically_relative(host->mount_point);
}

int SimulatedKernel::ChangeDirectory(const std::filesystem::path& path) {
  FIRN_CHECK(EnterHost(path) == ".", "{} is not a mount point", path.string());
  DentryPointer root;
  return RunInKernel(WalkPath(GetPrivateThread(), nullptr, ".", root));
}

Task<int> SimulatedKernel::WalkPath(Thread& thread, DentryPointer start, std::filesystem::path path,
                                    DentryPointer& result) {
  const SystemCallScope scope(thread, SYS_openat, {});
  DentryCache& dentries = thread.host->model->GetDentries();
  const DentryCache::Lookup lookup =
      co_await dentries.WalkPath(thread, start ? start : dentries.GetRoot(), path, /*is_forced=*/false);
  result = lookup.dentry;
  co_return lookup.error_number;
}

int SimulatedKernel::AddDescriptor(InodePointer inode, DentryPointer dentry) {
  const int descriptor = OpenUnusedDescriptor();
  descriptors_[descriptor] = {&GetPrivateThread(), std::move(inode), std::move(dentry)};
  return descriptor;
}

int SimulatedKernel::OpenPath(const std::filesystem::path& path) {
  DentryPointer dentry;
  const std::filesystem::path relative_path = EnterHost(path);
  if (RunInKernel(WalkPath(GetPrivateThread(), nullptr, relative_path, dentry)) != 0) return -1;
  return AddDescriptor(dentry->inode, dentry);
}

int SimulatedKernel::OpenNode(uint64_t node_id) {
  const InodePointer inode = GetPrivateThread().host->model->GetInodes().FindInode(node_id);
  return inode ? AddDescriptor(inode, inode->alias.lock()) : SetErrno(ESTALE);
}

int SimulatedKernel::ReadCachedStatus(const std::filesystem::path& path, struct statx& status) {
  // The descriptor in a caller's first argument is its file's node id.
  const std::vector<std::filesystem::path> names(path.begin(), path.end());
  const bool is_descriptor = names.size() == 5 && names[1] == "proc" && names[3] == "fd";
  const auto mount = std::ranges::find(hosts_, path, &Host::mount_point);
  const Host* host = is_descriptor ? FindThread(std::stoi(names[2]))->host : mount != hosts_.end() ? &*mount : nullptr;
  if (host == nullptr) return SetErrno(ENOENT);
  status.stx_dev_minor = minor(host->device);
  status.stx_ino = is_descriptor ? std::stoull(names[4]) : FUSE_ROOT_ID;
  return 0;
}

int SimulatedKernel::ReadStatus(int directory, const std::filesystem::path& path, int flags, unsigned mask,
                                struct statx& status) {
  if (directory == AT_FDCWD && (flags & AT_STATX_DONT_SYNC) != 0) return ReadCachedStatus(path, status);
  if (fuse_attr attributes = {}; directory == AT_FDCWD) {
    const std::filesystem::path relative_path = EnterHost(path);
    Thread& thread = GetPrivateThread();
    return RunInKernel(thread.host->model->Stat(thread, relative_path, attributes, ToAttributeMask(mask)));
  }
  if (directory < 0) return SetErrno(EBADF);
  const Descriptor descriptor = descriptors_.at(directory);
  Thread& thread = *descriptor.owner;
  if (DentryPointer found; !path.empty())
    return descriptor.dentry ? RunInKernel(WalkPath(thread, descriptor.dentry, path, found)) : SetErrno(ENOENT);
  fuse_attr attributes = descriptor.inode->attributes;
  if ((flags & AT_STATX_FORCE_SYNC) != 0) {
    const SystemCallScope scope(thread, SYS_statx, {});
    InodeCache& inodes = thread.host->model->GetInodes();
    if (RunInKernel(
            inodes.UpdateAttributes(thread, *descriptor.inode, kAllFields, /*is_forced=*/true, {}, &attributes)) != 0)
      return -1;
  }
  status.stx_mode = attributes.mode;
  status.stx_uid = attributes.uid;
  status.stx_gid = attributes.gid;
  status.stx_size = attributes.size;
  return 0;
}

int SimulatedKernel::ReadFileSystemStatus(const std::filesystem::path& path) {
  DentryPointer dentry;
  const std::filesystem::path relative_path = EnterHost(path);
  Thread& thread = GetPrivateThread();
  if (RunInKernel(WalkPath(thread, nullptr, relative_path, dentry)) != 0) return -1;
  return RunInKernel(
      CallAndGetErrno(thread.host->model->GetConnection().Call(thread, FUSE_STATFS, dentry->inode->node_id, {})));
}

int SimulatedKernel::ConfirmOwner(int descriptor) {
  const Descriptor file = descriptors_.at(descriptor);
  const SystemCallScope scope(*file.owner, SYS_fchownat, {});
  return RunInKernel(file.owner->host->model->GetInodes().SetAttributes(*file.owner, *file.inode, {}));
}

int SimulatedKernel::RenamePath(const std::filesystem::path& source, const std::filesystem::path& target) {
  const std::array paths = {EnterHost(source), EnterHost(target)};
  Thread& thread = GetPrivateThread();
  return RunInKernel(thread.host->model->Rename(thread, paths[0], paths[1], /*flags=*/0));
}

int SimulatedKernel::UnlinkPath(const std::filesystem::path& path) {
  const std::filesystem::path relative_path = EnterHost(path);
  Thread& thread = GetPrivateThread();
  return RunInKernel(thread.host->model->Remove(thread, relative_path, /*is_directory=*/false));
}

}  // namespace firn::sim
