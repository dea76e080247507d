#include "fuse/kernel/lock_prober.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/limits.h"
#include "fuse/kernel/fuse_api.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr int kRefusal = ECANCELED;

// Finds the kernel's inode without a path or a request, by the handle that the kernel would give an NFS client.
UniqueDescriptor OpenNode(fuse_ino_t node_id) {
  constexpr int kHandleType = 0x81;
  const std::array<uint32_t, 3> fields = {static_cast<uint32_t>(node_id >> 32), static_cast<uint32_t>(node_id),
                                          /*generation*/ 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof fields> buffer = {};
  auto* handle = new (buffer.data()) file_handle{.handle_bytes = sizeof fields, .handle_type = kHandleType};
  std::memcpy(handle->f_handle, fields.data(), sizeof fields);
  return UniqueDescriptor(open_by_handle_at(AT_FDCWD, handle, O_PATH));
}

// The working directory is the mount's root. No file has so long a name, so the refusal affects no dentry.
bool MakeLockingCall(fuse_ino_t node_id, bool is_rename) {
  const UniqueDescriptor descriptor = OpenNode(node_id);
  if (descriptor.Get() < 0) return false;
  const std::string name(kMaxNameLength + 1, 'x');
  return (is_rename ? renameat(descriptor.Get(), name.c_str(), AT_FDCWD, name.c_str())
                    : fchownat(descriptor.Get(), "", -1, -1, AT_EMPTY_PATH)) == 0;
}

}  // namespace

LockProber::LockProber(LockQueueMonitor& monitor, const NodeTable& nodes, std::filesystem::path mount_point)
    : monitor_(monitor), nodes_(nodes), mount_point_(std::move(mount_point)) {
  monitor_.SetProbeStarter([this](Fid lock) {
    if (tasks_.GetTaskCount() >= kMaxProbeCount) return false;
    tasks_.Spawn(ProbeLock(lock));
    return true;
  });
}

std::optional<int> LockProber::FindReply(pid_t thread, uint32_t opcode) {
  const auto probe =
      std::ranges::find_if(probes_, [thread](const Probe& probe) { return probe.call.IsThread(thread); });
  if (probe == probes_.end()) return std::nullopt;
  if (opcode != FUSE_ACCESS) return kRefusal;
  *probe->has_entered = true;
  return 0;
}

Task<> LockProber::ProbeLock(Fid lock) {
  co_await Sleep(Duration::zero());  // The monitor is still admitting the request that has started the probe.
  if (lock != LockQueueMonitor::kRenameLock) {
    for (const Node node : nodes_.ListNodes(lock)) co_await AcquireLock(node, /*is_rename=*/false);
  } else if (const std::optional<Node> directory = nodes_.FindAnyDirectory()) {
    co_await AcquireLock(*directory, /*is_rename=*/true);
  }
  monitor_.RecordProbeEnd(lock);
}

Task<> LockProber::AcquireLock(Node node, bool is_rename) {
  const auto probe = probes_.emplace(probes_.end());
  const absl::Cleanup remove_probe = [&] { probes_.erase(probe); };
  const int error_number =
      co_await probe->call.Run([path = mount_point_, has_entered = probe->has_entered, node, is_rename] {
        return chdir(path.c_str()) == 0 && *has_entered && MakeLockingCall(ToNodeId(node), is_rename);
      });
  // ESTALE and ENOENT are for an inode that the kernel has dropped or marked as removed.
  if (error_number == kRefusal || error_number == ESTALE || error_number == ENOENT) co_return;
  if (std::exchange(has_warned_, true)) co_return;
  spdlog::warn(
      "cannot probe a kernel lock through {} (errno {}), so callers that /proc does not show can wait for over 30 s "
      "behind slow calls; grant CAP_DAC_READ_SEARCH",
      mount_point_.string(), error_number);
}

}  // namespace firn
