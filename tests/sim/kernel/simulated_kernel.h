#pragma once

#include <deque>

#include "runtime/kernel.h"
#include "sim/kernel/fiber.h"
#include "sim/kernel/kernel_model.h"
#include "sim/runtime/world.h"

namespace firn::sim {

// Passes the calls of the simulated mounts to the kernel models of their hosts. The models run in the world's main
// process, so they go on while a mount is paused. A mount's workers are fibers. /proc has no kernel stacks, as for a
// mount without CAP_SYS_ADMIN, and lists no process.
class SimulatedKernel final : public Kernel {
 public:
  struct Host {
    KernelModel* model = nullptr;
    std::filesystem::path mount_point;
    int descriptor = -1;  // Stands in for /dev/fuse.
    dev_t device = 0;
  };

  explicit SimulatedKernel(World& world) : world_(world) { SetKernel(*this); }

  const Host& AddHost(KernelModel& model);
  // The thread lives as long as this object. Without `process` it starts a new one.
  KernelThread& AddThread(const Host& host, pid_t process = 0);

  ssize_t WriteMessage(int device, std::span<const iovec> parts) override;

  std::string ReadThreadFile(pid_t thread, std::string_view name) override;
  int OpenThreadFile(pid_t /*thread*/, std::string_view /*name*/) override { return -1; }
  std::string ReadThreadString(pid_t thread, uintptr_t address) override;
  std::vector<pid_t> ListThreads(pid_t process) override;
  std::vector<pid_t> ListProcesses() override { return {}; }

  int RunOnPrivateThread(FunctionRef<bool(pid_t thread)> call) override;
  void RunWithSampler(FunctionRef<void()> call, FunctionRef<Duration()> sample) override;
  bool TakeJob(Function<void()>& job) override;
  bool IsSimulated() const override { return true; }

  int ChangeDirectory(const std::filesystem::path& path) override;
  int OpenPath(const std::filesystem::path& path) override;
  int OpenNode(uint64_t node_id) override;
  int ReadStatus(int directory, const std::filesystem::path& path, int flags, unsigned mask,
                 struct statx& status) override;
  int ReadFileSystemStatus(const std::filesystem::path& path) override;
  int ConfirmOwner(int descriptor) override;
  int RenamePath(const std::filesystem::path& source, const std::filesystem::path& target) override;
  int UnlinkPath(const std::filesystem::path& path) override;

  // For the mounts' own threads.
  Function<Duration()> draw_worker_delay = [] { return 0s; };

 private:
  // Above the kernel's largest id, so a call that bypasses this class reaches no real thread.
  static constexpr pid_t kFirstThread = 5'000'000;

  struct Thread : KernelThread {
    const Host* host = nullptr;
  };
  struct Descriptor {
    Thread* owner = nullptr;
    InodePointer inode;
    DentryPointer dentry;
  };

  Thread* FindThread(pid_t id);
  Thread& GetPrivateThread() { return *private_threads_.at(Fiber::GetCurrent()); }
  // Sets the host of the private thread, if `path` is absolute. Returns the path below the mount point.
  std::filesystem::path EnterHost(const std::filesystem::path& path);
  Task<int> WalkPath(Thread& thread, DentryPointer start, std::filesystem::path path, DentryPointer& result);
  int AddDescriptor(InodePointer inode, DentryPointer dentry);
  // For a path in /proc, or a mount point.
  int ReadCachedStatus(const std::filesystem::path& path, struct statx& status);

  // Runs `call`, which returns 0 or an errno, and returns 0 or -1. Only a fiber may have to wait for it.
  int RunInKernel(Task<int> call);

  World& world_;
  std::deque<Host> hosts_;
  std::deque<Thread> threads_;
  std::map<const Fiber*, Thread*> private_threads_;
  std::map<int, Descriptor> descriptors_;
  TaskScope calls_;
};

}  // namespace firn::sim
