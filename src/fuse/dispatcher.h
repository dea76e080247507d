#pragma once

#include "fuse/handlers/directory_handlers.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/lookup_handler.h"
#include "fuse/handlers/namespace_handlers.h"
#include "fuse/handlers/posix_handlers.h"
#include "fuse/handlers/removal_handlers.h"

namespace firn {

// The handlers of one mount, and the tasks of its running requests.
struct RequestHandlers {
  RequestHandlers(MountContext& context, IoctlHandler* ioctl_handler)
      : nodes(context.nodes),
        follower(context),
        guard(context.client, context.nodes, context.kernel_cache),
        lookups(context, context.client, context.nodes, context.kernel_cache, context.dentry_mover, guard),
        names(context, follower),
        removals(context.client, context.nodes, context.kernel_cache, guard),
        files(context),
        directories(context, follower, ioctl_handler),
        posix(context) {}

  NodeTable& nodes;
  DirectoryFollower follower;
  LookupGuard guard;
  LookupHandler lookups;
  NamespaceHandlers names;
  RemovalHandlers removals;
  FileHandlers files;
  DirectoryHandlers directories;
  PosixHandlers posix;
  TaskScope tasks;
};

// The user data of a FUSE session that uses GetOperations.
struct Dispatcher : SessionData {
  std::optional<RequestHandlers> handlers;  // While it is empty, requests fail with ENOTCONN.
  Function<void()> on_initialized;
  bool cache_file_names = false;
};

// An operation that is absent here (tmpfile, poll) gets ENOSYS once, and the kernel then handles it without a request.
fuse_lowlevel_ops GetOperations();

}  // namespace firn
