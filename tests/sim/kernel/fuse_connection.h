#pragma once

#include <linux/fuse.h>

#include <cstring>
#include <map>
#include <string>

#include "common/check.h"
#include "io/future.h"
#include "sim/kernel/kernel_thread.h"

namespace firn::sim {

// The bytes of a FUSE message's parts. A name gets its terminator.
template <typename... Parts>
std::string EncodeParts(const Parts&... parts) {
  std::string bytes;
  const auto append = [&]<typename Part>(const Part& part) {
    if constexpr (std::is_same_v<Part, std::string>) {
      bytes.append(part).push_back('\0');
    } else {
      bytes.append(reinterpret_cast<const char*>(&part), sizeof part);
    }
  };
  (append(parts), ...);
  return bytes;
}

template <typename Part>
Part DecodePart(std::string_view bytes, size_t offset = 0) {
  FIRN_CHECK(offset + sizeof(Part) <= bytes.size(), "a FUSE message of {} bytes is too short", bytes.size());
  Part part = {};
  std::memcpy(&part, &bytes[offset], sizeof part);
  return part;
}

// The kernel's end of /dev/fuse.
class FuseConnection {
 public:
  struct Reply {
    int error_number = 0;
    std::string body;
  };

  explicit FuseConnection(Function<void(std::string request)> deliver) : deliver_(std::move(deliver)) {}

  // The thread sleeps until the reply, and processes it whenever it next gets a CPU.
  Task<Reply> Call(KernelThread& thread, fuse_opcode opcode, uint64_t node_id, std::string body);
  // The reply is processed while it is written.
  Task<Reply> CallInBackground(pid_t thread, fuse_opcode opcode, uint64_t node_id, std::string body);
  void SendForget(uint64_t node_id, uint64_t lookup_count);

  // Aborts unless a request waits for the reply `message`.
  void ReceiveReply(std::string_view message);

  uint64_t GetRequestCount() const { return last_unique_; }
  // Empty if every request has its reply.
  std::string DescribePendingRequest() const;

 private:
  struct PendingRequest {
    fuse_in_header header;
    KernelThread* sleeper = nullptr;
    Future<Reply> reply;
  };

  fuse_in_header Send(pid_t thread, fuse_opcode opcode, uint64_t node_id, const std::string& body);

  Function<void(std::string request)> deliver_;
  uint64_t last_unique_ = 0;
  std::map<uint64_t, PendingRequest> pending_requests_;
};

}  // namespace firn::sim
