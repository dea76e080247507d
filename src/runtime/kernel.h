#pragma once

#include <sys/stat.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/time.h"

namespace firn {

// What a mount asks of the kernel: its FUSE messages, the state of its callers, and its own system calls on its file
// system. This class makes the system calls, and the simulator overrides each with its model. Any thread may call.
// Results are those of the system call, with errno set. See journal/kernel-model.md.
class Kernel {
 public:
  virtual ~Kernel() = default;

  // ---- Messages. A notification waits for the kernel locks that it needs.

  virtual ssize_t WriteMessage(int device, std::span<const iovec> parts);

  // ---- Callers. A result is empty if the thread is gone, or if the mount may not see it.

  // The file `name` in the thread's directory of /proc.
  virtual std::string ReadThreadFile(pid_t thread, std::string_view name);
  // A descriptor of that file, or -1.
  virtual int OpenThreadFile(pid_t thread, std::string_view name);
  // The string at `address`, up to PATH_MAX bytes.
  virtual std::string ReadThreadString(pid_t thread, uintptr_t address);
  virtual std::vector<pid_t> ListThreads(pid_t process);
  virtual std::vector<pid_t> ListProcesses();

  // ---- Threads.

  // Runs `call` on a new thread that has no descriptors and its own working directory, and waits for it. `call` gets
  // the thread's id, and returns whether it has succeeded. The result is 0 or the errno.
  virtual int RunOnPrivateThread(FunctionRef<bool(pid_t thread)> call);
  // Runs `call`. Meanwhile a second thread runs `sample`, and again after each duration that this returns.
  virtual void RunWithSampler(FunctionRef<void()> call, FunctionRef<Duration()> sample);
  // Returns false if `job` is left to a WorkerPool. Otherwise the job runs on the thread of the current loop.
  virtual bool TakeJob(Function<void()>& /*job*/) { return false; }
  virtual bool IsSimulated() const { return false; }

  // ---- The calls of a private thread.

  virtual int ChangeDirectory(const std::filesystem::path& path);
  // These return an O_PATH descriptor. `node_id` is that of a FUSE inode in the file system of the working directory.
  virtual int OpenPath(const std::filesystem::path& path);
  virtual int OpenNode(uint64_t node_id);
  virtual int ReadStatus(int directory, const std::filesystem::path& path, int flags, unsigned mask,
                         struct statx& status);
  virtual int ReadFileSystemStatus(const std::filesystem::path& path);
  // A chown that changes nothing: the only SETATTR for which the kernel requires neither ownership nor write
  // permission.
  virtual int ConfirmOwner(int descriptor);
  virtual int RenamePath(const std::filesystem::path& source, const std::filesystem::path& target);
  virtual int UnlinkPath(const std::filesystem::path& path);
};

Kernel& GetKernel();
// For the simulator, before the process has a second thread.
void SetKernel(Kernel& kernel);

}  // namespace firn
