#include "sim/mount/caller.h"

#include <fcntl.h>

#include <cstring>

#include "common/acl.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

constexpr Duration kMaxCallDuration = 30s;
// Writes and fsync calls wait for each other without a bound while they succeed, and a close for up to a minute.
// A store's fault waits for writes and writebacks that keep its page locked, and then for the page's fill.
constexpr Duration kMaxWriteDuration = 90s;
constexpr Duration kRetryDelay = 100ms;

Task<> ReportTimeoutLater(std::string description) {
  const bool is_write = description.starts_with("write") || description.starts_with("fsync") ||
                        description.starts_with("close") || description.starts_with("store");
  const Duration timeout = is_write ? kMaxWriteDuration : kMaxCallDuration;
  co_await Sleep(timeout);
  ReportViolation("{} takes over {} s", description, timeout / 1s);
}

std::string GetParentPath(size_t path_index) {
  return std::filesystem::path(kContestedPaths.at(path_index)).parent_path();
}

}  // namespace

Task<bool> SimulatedCaller::Think() {
  // Bursts of calls race, and pauses let the caches fill.
  co_await Sleep(random_.GetDuration(1us, random_.Draw(0.5) ? 200us : state_.scenario.max_think_time));
  co_return GetNow() < state_.end_time;
}

std::string SimulatedCaller::Describe(std::string_view call, std::string_view path) const {
  return fmt::format("{} {} by thread {}", call, path, thread_.id);
}

Task<int> SimulatedCaller::MakeCall(std::string description, Task<int> call, std::vector<int> expected_errors) {
  spdlog::info("{} begins", description);
  const TimePoint start_time = GetNow();
  TaskScope timer;
  timer.Spawn(ReportTimeoutLater(description));
  const int error_number = co_await call;
  const char* result = error_number == 0 ? "OK" : strerrorname_np(error_number);
  spdlog::info("{} ends: {}", description, result);
  const bool is_fault = error_number == EAGAIN || error_number == ETIMEDOUT;
  if (error_number != 0 && std::ranges::count(expected_errors, error_number) == 0 &&
      !(is_fault && state_.scenario.AllowsErrors())) {
    ReportViolation("{} fails with {}", description, result);
  }
  ++state_.call_count;
  state_.failed_call_count += is_fault ? 1 : 0;
  state_.long_call_count += GetNow() - start_time > 10s ? 1 : 0;
  co_return error_number;
}

Task<int> SimulatedCaller::CreateFile(std::string path, uint64_t& inode) {
  KernelModel::File file;
  if (const int error_number = co_await model_.Open(thread_, path, O_CREAT | O_EXCL | O_WRONLY, file))
    co_return error_number;
  inode = file.dentry->inode->attributes.ino;
  co_await model_.Close(thread_, file);
  co_return 0;
}

Task<int> SimulatedCaller::MakeNameCall(NameCall& call) {
  using enum NameCall::Kind;
  const char* path = kContestedPaths.at(call.path);
  if (call.kind == kCreate) co_return co_await CreateFile(path, call.inode);
  if (call.kind == kUnlink || call.kind == kRemoveDirectory)
    co_return co_await model_.Remove(thread_, path, call.kind == kRemoveDirectory);
  if (call.kind == kRename || call.kind == kRenameNoReplace) {
    co_return co_await model_.Rename(thread_, path, kContestedPaths.at(call.target),
                                     call.kind == kRename ? 0 : RENAME_NOREPLACE);
  }
  fuse_attr status = {};
  const int error_number = co_await (call.kind == kStat ? model_.Stat(thread_, path, status)
                                                        : model_.MakeNode(thread_, path, S_IFDIR | S_IRWXU, status));
  call.inode = status.ino;
  co_return error_number;
}

Task<> SimulatedCaller::RunNameCalls() {
  using enum NameCall::Kind;
  const size_t path_count = state_.scenario.contested_path_count;
  std::vector<NameCall>& calls = state_.name_calls.emplace_back();
  while (co_await Think()) {
    if (random_.Draw(0.15)) co_await ReadDirectoryTime(GetParentPath(random_.GetBelow(path_count)));
    NameCall call = {.kind = random_.Draw(0.5)
                                 ? kStat
                                 : random_.ChooseOneOf({kCreate, kMakeDirectory, kUnlink, kRemoveDirectory, kRename,
                                                        kRename, kRenameNoReplace}),
                     .path = random_.GetBelow(path_count),
                     .thread = thread_.id,
                     .start_time = GetNow()};
    call.target = (call.path + random_.GetBetween(1, path_count - 1)) % path_count;
    TimeHistory& times = state_.directory_times[GetParentPath(call.path)];
    const size_t earlier_time_count = times.BeginChange();
    call.error_number = co_await MakeCall(call.Describe(), MakeNameCall(call), {ENOENT, EEXIST, EISDIR, ENOTDIR});
    call.end_time = GetNow();
    calls.push_back(call);
    if (call.kind != kStat && call.error_number == 0) times.EndChange(earlier_time_count);
  }
}

Task<> SimulatedCaller::ReadDirectoryTime(std::string path) {
  TimeHistory& times = state_.directory_times[path];
  const size_t outdated_count = times.BeginRead();
  const std::string description = Describe("stat", path);
  fuse_attr status = {};
  if (co_await MakeCall(description, model_.Stat(thread_, path, status)) == 0)
    times.EndRead(outdated_count, description, status.mtime * 1'000'000'000 + status.mtimensec);
}

Task<> SimulatedCaller::ReadStatus(const FileHistory& history, const KernelModel::File* file) {
  const size_t first_index = history.GetCompletedIndex();
  const std::string description = Describe(file != nullptr ? "fstat" : "stat", history.GetPath());
  fuse_attr status = {};
  if (co_await MakeCall(description, file != nullptr ? model_.StatFile(thread_, *file, status)
                                                     : model_.Stat(thread_, history.GetPath(), status)) == 0) {
    history.CheckStatus(first_index, description, status.mode, status.size);
  }
}

// For a directory with an ACL, which repeats the bits of its mode.
Task<> SimulatedCaller::CheckAccess(const FileHistory& history) {
  const size_t first_index = history.GetCompletedIndex();
  const std::string description = Describe("access", history.GetPath());
  mode_t mode = 0;
  std::string acl;
  if (co_await MakeCall(description, model_.CheckAccess(thread_, history.GetPath(), mode, acl)) != 0) co_return;
  history.CheckStatus(first_index, description, mode, /*size=*/0);
  if (ParseAcl(acl).empty()) ReportViolation("{} finds no ACL", description);
  pb::Attributes permissions;
  permissions.set_mode(S_IFDIR);
  SetAccessAcl(acl, permissions);
  history.CheckStatus(first_index, "the ACL of " + description, permissions.mode(), /*size=*/0);
}

// Without ptrace, the mount cannot repeat a page fill that another mount's truncation overtakes.
Task<> SimulatedCaller::ReadBlock(const FileHistory& history, const KernelModel::File& file) {
  // The kernel serves sendfile without asking a slow or paused mount, so it may be stale (docs/users/differences.md).
  const bool uses_attributes = state_.scenario.faults == MountScenario::Faults::kPausedMounts || random_.Draw(0.7);
  const uint64_t block = random_.GetBelow(FileHistory::kMaxBlockCount);
  const size_t first_index =
      uses_attributes ? history.GetCompletedIndex() : history.GetAnnouncedIndex(&model_, block, state_.GetUptime());
  const std::string description =
      Describe(fmt::format("{} of block {} of", uses_attributes ? "read" : "sendfile", block), history.GetPath());
  std::string data;
  if (co_await MakeCall(
          description,
          model_.Read(thread_, file, block * FileHistory::kBlockSize, FileHistory::kBlockSize, uses_attributes, data),
          {ESTALE}) == 0) {
    history.CheckBlock(first_index, description, block, data);
  }
}

// A failed change may have taken effect, so it is repeated.
Task<> SimulatedCaller::ChangeMode(FileHistory& history) {
  const SimLock::Guard guard = co_await history.change_lock.Acquire();
  const mode_t mode = S_IRWXU | random_.GetBelow(S_IXUSR);
  FileHistory::Version& version = history.BeginChange();
  version.mode = (version.mode & S_IFMT) | mode;
  while (co_await MakeCall(Describe(fmt::format("chmod {:o}", mode), history.GetPath()),
                           model_.ChangeMode(thread_, history.GetPath(), mode)) != 0) {
    co_await Sleep(kRetryDelay);
  }
  history.EndChange(&model_, state_.GetAnnouncementDeadline());
}

// Without faults a write counts from its return, and otherwise from its fsync.
Task<> SimulatedCaller::ChangeContent(FileHistory& history, KernelModel::File& file) {
  const SimLock::Guard guard = co_await history.change_lock.Acquire();
  const bool is_truncation = random_.Draw(0.2);
  const uint64_t block = random_.GetBelow(FileHistory::kMaxBlockCount);
  const uint64_t offset = block * FileHistory::kBlockSize;
  const uint32_t stamp = ++state_.last_stamp;
  std::vector<uint32_t>& stamps = history.BeginChange().stamps;
  stamps.resize(is_truncation ? block : std::max(stamps.size(), block + 1));
  if (!is_truncation) stamps[block] = stamp;
  const std::string description = Describe(is_truncation ? fmt::format("truncation to {} blocks of", block)
                                                         : fmt::format("write of {} to block {} of", stamp, block),
                                           history.GetPath());
  const bool needs_sync = state_.scenario.AllowsErrors() || random_.Draw(0.2);
  while (co_await MakeCall(description,
                           is_truncation ? model_.Truncate(thread_, file, offset)
                                         : model_.Write(thread_, file, offset, FileHistory::MakeBlock(stamp)),
                           {ESTALE}) != 0 ||
         (needs_sync &&
          co_await MakeCall(Describe("fsync", history.GetPath()), model_.Sync(thread_, file), {ESTALE}) != 0)) {
    co_await Sleep(kRetryDelay);
  }
  history.EndChange(&model_, state_.GetAnnouncementDeadline());
}

Task<> SimulatedCaller::RunFileCalls() {
  while (co_await Think()) {
    FileHistory& history = random_.Choose(state_.files);
    if (history.IsDirectory() && random_.Draw(0.5)) {
      co_await CheckAccess(history);
      continue;
    }
    if (history.IsDirectory() || random_.Draw(0.6)) {
      co_await (random_.Draw(0.2) ? ChangeMode(history) : ReadStatus(history, nullptr));
      continue;
    }
    const int flags = random_.ChooseOneOf({O_RDONLY, O_RDONLY, O_RDWR, O_WRONLY});
    KernelModel::File file;
    if (co_await MakeCall(Describe(fmt::format("open with flags {} of", flags), history.GetPath()),
                          model_.Open(thread_, history.GetPath(), flags, file)) != 0) {
      continue;
    }
    while (!random_.Draw(0.1) && co_await Think()) {
      if (flags != O_RDONLY && random_.Draw(0.4)) {
        co_await ChangeContent(history, file);
      } else {
        co_await (flags == O_WRONLY || random_.Draw(0.2) ? ReadStatus(history, &file) : ReadBlock(history, file));
      }
    }
    co_await MakeCall(Describe("close", history.GetPath()), model_.Close(thread_, file));
  }
}

Task<> SimulatedCaller::RunQueueCalls() {
  const auto draw_path = [&] { return fmt::format("{}/thread-{}", random_.Choose(kQueueDirectories), thread_.id); };
  while (co_await Think()) {
    const std::string path = draw_path();
    fuse_attr status = {};
    const std::string directory = std::filesystem::path(path).parent_path();
    switch (random_.GetBelow(state_.scenario.has_lock_chains ? 7 : 5)) {
      case 0:
        co_await MakeCall(Describe("stat", path), model_.Stat(thread_, path, status), {ENOENT});
        break;
      case 1:
        co_await MakeCall(Describe("mknod", path), model_.MakeNode(thread_, path, S_IFREG, status), {EEXIST});
        break;
      case 2:
        co_await MakeCall(Describe("unlink", path), model_.Remove(thread_, path, /*is_directory=*/false), {ENOENT});
        break;
      case 3:
        co_await MakeCall(Describe("chmod", path), model_.ChangeMode(thread_, path, S_IRWXU), {ENOENT});
        break;
      case 5:
        co_await MakeCall(Describe("stat", directory + "/shared"), model_.Stat(thread_, directory + "/shared", status));
        break;
      case 6:
        co_await MakeCall(Describe("rmdir", directory), model_.Remove(thread_, directory, /*is_directory=*/true),
                          {ENOTEMPTY});
        break;
      default:
        co_await MakeCall(Describe("rename", path), model_.Rename(thread_, path, draw_path(), /*flags=*/0), {ENOENT});
    }
  }
}

}  // namespace firn::sim
