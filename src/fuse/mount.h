#pragma once

#include <filesystem>
#include <memory>

#include "client/client.h"
#include "cluster/config.h"
#include "fuse/handlers/ioctl_handler.h"
#include "runtime/certificates.h"

namespace firn {

struct MountOptions {
  ClusterConfig config;
  CredentialPaths credentials;
  std::filesystem::path mount_point;
  ClientOptions client;
  unsigned mount_attributes = 0;  // Of kKernelOptions. A takeover keeps those of the running mount.

  // Lets the kernel cache the names of files as it does those of directories. A repeated stat then needs no request,
  // but an unlink or rename on another mount waits for this mount's directory lock, for up to a second. Turn it on for
  // mounts whose files rarely change; see journal/kernel-caching.md.
  bool cache_file_names = false;

  // stat may show the times and the link count of a busy directory from up to 1 s ago. On Linux 6.18 that saves the
  // main job a quarter of its FUSE requests. Off, because programs take an equal mtime for an unchanged directory. Turn
  // it on for hosts without such programs; see journal/path-walks.md.
  bool allows_outdated_directory_times = false;
  // False gives any kernel the request counts of Linux 6.18; see DirectoryTimes.
  bool invalidates_only_times = true;
  // Optional. It must outlive RunMount.
  RequestObserver* request_observer = nullptr;

  // Optional. Runs on the mount's event loop. The arguments outlive the handler.
  Function<std::unique_ptr<IoctlHandler>(Client& client, Network& network, const ClusterConfig& config)>
      create_ioctl_handler;

  // Optional. Runs once the kernel accepts calls on the mount point.
  Function<void()> on_ready;

  // Takes over the running mount at `mount_point` instead of mounting.
  bool takes_over = false;
  // Starts `program` as a child process that takes this mount over.
  Function<Result<pid_t>(const std::string& program)> start_successor;
  // Optional. Runs just before this process exits after a takeover.
  Function<void(pid_t successor)> on_handed_over;
};

// Mounts the file system and serves it on the calling thread, until it is unmounted or the process receives SIGTERM,
// SIGINT or SIGHUP. It then commits buffered writes and unmounts. The cluster need not be up yet,
// except for a takeover. If another process takes the mount over, this one exits.
Status RunMount(MountOptions options);

}  // namespace firn
