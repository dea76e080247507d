#include "fuse/request_router.h"

#include <linux/fuse.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <set>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "fuse/dispatcher.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

// A socket stands in for /dev/fuse. The dispatcher has no handlers, so it answers each request at once.
TEST(RequestRouterTest, EveryOpcodeGetsOneReply) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const UniqueDescriptor kernel(sockets[0]);
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, "firn");
  fuse_lowlevel_ops operations = GetOperations();
  operations.init = nullptr;
  Dispatcher dispatcher;
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof operations, static_cast<SessionData*>(&dispatcher));
  const absl::Cleanup destroy = [&] {
    fuse_session_destroy(session);
    fuse_opt_free_args(&arguments);
  };
  // Not fuse_session_mount with /dev/fd/N: libfuse 3.18 then leaks its copy of the path.
  const fuse_custom_io io{
      .writev = [](int descriptor, iovec* parts, int count, void*) { return writev(descriptor, parts, count); },
      .read = [](int descriptor, void* buffer, size_t size, void*) { return read(descriptor, buffer, size); }};
  ASSERT_EQ(fuse_session_custom_io(session, &io, sockets[1]), 0);

  const auto count_replies = [&](uint32_t opcode) {
    struct {
      fuse_in_header header;
      fuse_init_in init;
      std::array<char, 256> zeros;
    } request{.header = {.len = sizeof request, .opcode = opcode, .unique = 2ULL * opcode, .nodeid = FUSE_ROOT_ID}};
    if (opcode == FUSE_INIT) request.init = {.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION};
    RouteRequest(session, {.size = sizeof request, .mem = &request});
    int reply_count = 0;
    for (fuse_out_header reply{}; read(kernel.Get(), &reply, sizeof reply) > 0; ++reply_count) {
      EXPECT_EQ(reply.unique, request.header.unique);
    }
    return reply_count;
  };
  ASSERT_EQ(count_replies(FUSE_INIT), 1);
  const std::set<uint32_t> excluded = {FUSE_INIT,         FUSE_DESTROY,   FUSE_FORGET,
                                       FUSE_BATCH_FORGET, FUSE_INTERRUPT, FUSE_NOTIFY_REPLY};
  for (uint32_t opcode = 1; opcode < 128; ++opcode) {
    if (!excluded.contains(opcode)) EXPECT_EQ(count_replies(opcode), 1) << "opcode " << opcode;
  }
}

}  // namespace
}  // namespace firn
