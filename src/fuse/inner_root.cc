#include "fuse/inner_root.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>

#include <future>

#include <absl/cleanup/cleanup.h>

#include "fuse/kernel/raw_replies.h"
#include "runtime/local_file.h"
#include "runtime/mount_calls.h"
#include "runtime/mount_info.h"

namespace firn {
namespace {

constexpr int kPollMilliseconds = 1;

// The same options as those that libfuse passes for an ordinary mount by root. The result is negative after a failure.
UniqueDescriptor CreateOuterMount(int device, unsigned attributes) {
  const UniqueDescriptor context(OpenFileSystemContext("fuse", FSOPEN_CLOEXEC));
  const std::pair<const char*, std::string> values[] = {{"source", "firn"},
                                                        {"subtype", "firn"},
                                                        {"fd", std::to_string(device)},
                                                        {"rootmode", "40000"},
                                                        {"user_id", std::to_string(getuid())},
                                                        {"group_id", std::to_string(getgid())}};
  bool is_configured = true;
  for (const auto& [key, value] : values)
    is_configured &= ConfigureFileSystem(context.Get(), FSCONFIG_SET_STRING, key, value.c_str()) == 0;
  for (const char* key : {"default_permissions", "allow_other"})
    is_configured &= ConfigureFileSystem(context.Get(), FSCONFIG_SET_FLAG, key) == 0;
  if (!is_configured || ConfigureFileSystem(context.Get(), FSCONFIG_CMD_CREATE) != 0) return UniqueDescriptor(-1);
  return UniqueDescriptor(
      CreateDetachedMount(context.Get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | attributes));
}

// Returns 0 or an errno. With `device` in its descriptor table, the thread could outlive a killed mount.
int LookUpInnerRoot(int outer_mount, int device) {
  if (unshare(CLONE_FILES) != 0 || close(device) != 0) return errno;
  return openat(outer_mount, kInnerRootName, O_PATH | O_CLOEXEC) >= 0 ? 0 : errno;
}

// The kernel caches these replies forever, apart from the attributes of the inner root.
void ServeStartupRequest(fuse_session* session, const fuse_buf& buffer, std::string& init_request) {
  constexpr uint64_t kCacheSeconds = uint64_t{1} << 30;
  const auto& header = *static_cast<const fuse_in_header*>(buffer.mem);
  if (header.opcode == FUSE_INIT) {
    init_request.assign(static_cast<const char*>(buffer.mem), buffer.size);
    fuse_session_process_buf(session, &buffer);
  } else if (header.opcode == FUSE_GETATTR) {
    const fuse_attr_out body = {
        .attr_valid = kCacheSeconds,
        .attr = {.ino = FUSE_ROOT_ID, .mode = S_IFDIR | S_IRWXU, .nlink = 1, .uid = header.uid, .gid = header.gid}};
    ReplyToRawRequest(session, header, 0, std::as_bytes(std::span(&body, 1)));
  } else if (header.opcode == FUSE_LOOKUP) {
    const fuse_entry_out body = {
        .nodeid = kRootFid, .entry_valid = kCacheSeconds, .attr = {.ino = kRootFid, .mode = S_IFDIR, .nlink = 1}};
    ReplyToRawRequest(session, header, 0, std::as_bytes(std::span(&body, 1)));
  } else {
    ReplyToRawRequest(session, header, ENODATA);
  }
}

int ServeLookupOfInnerRoot(fuse_session* session, int outer_mount, std::string& init_request) {
  pollfd device = {.fd = fuse_session_fd(session), .events = POLLIN, .revents = 0};
  std::future<int> lookup = std::async(std::launch::async, LookUpInnerRoot, outer_mount, device.fd);
  fuse_buf buffer = {};
  const absl::Cleanup free_buffer = [&] { free(buffer.mem); };
  while (lookup.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    if (poll(&device, 1, kPollMilliseconds) == 1 && fuse_session_receive_buf(session, &buffer) > 0)
      ServeStartupRequest(session, buffer, init_request);
  }
  return lookup.get();
}

}  // namespace

Result<bool> MountInnerRoot(fuse_session* session, const std::filesystem::path& mount_point, unsigned attributes,
                            std::string& init_request) {
  UniqueDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK));
  const UniqueDescriptor outer_mount = CreateOuterMount(device.Get(), attributes);
  if (outer_mount.Get() < 0 || UniqueDescriptor(CloneMount(outer_mount.Get(), "")).Get() < 0) return false;
  // The session closes its descriptor.
  const std::string device_path = fmt::format("/dev/fd/{}", fcntl(device.Get(), F_DUPFD_CLOEXEC, 0));
  if (fuse_session_mount(session, device_path.c_str()) != 0) return false;
  device = UniqueDescriptor();

  const std::string context = fmt::format("cannot mount on {}", mount_point.string());
  if (const int error_number = ServeLookupOfInnerRoot(session, outer_mount.Get(), init_request))
    return MakeErrnoStatus(error_number, context);
  const UniqueDescriptor inner_mount(CloneMount(outer_mount.Get(), kInnerRootName));
  if (inner_mount.Get() < 0 || AttachMount(inner_mount.Get(), mount_point.c_str()) != 0)
    return MakeErrnoStatus(errno, context);
  root_node_id = kRootFid;
  return true;
}

}  // namespace firn
