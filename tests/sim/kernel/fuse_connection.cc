#include "sim/kernel/fuse_connection.h"

#include <spdlog/spdlog.h>

namespace firn::sim {

fuse_in_header FuseConnection::Send(pid_t thread, fuse_opcode opcode, uint64_t node_id, const std::string& body) {
  const fuse_in_header header = {.len = static_cast<uint32_t>(sizeof header + body.size()),
                                 .opcode = opcode,
                                 .unique = ++last_unique_,
                                 .nodeid = node_id,
                                 .pid = static_cast<uint32_t>(thread)};
  spdlog::debug("thread {} sends request {}: opcode {} on {:#x} {}", thread, header.unique, header.opcode, node_id,
                opcode == FUSE_LOOKUP ? body.c_str() : "");
  deliver_(EncodeParts(header) + body);
  return header;
}

Task<FuseConnection::Reply> FuseConnection::Call(KernelThread& thread, fuse_opcode opcode, uint64_t node_id,
                                                 std::string body) {
  co_await thread.Preempt();
  const fuse_in_header header = Send(thread.id, opcode, node_id, body);
  thread.state = 'S';
  Reply reply = co_await (pending_requests_[header.unique] = {header, &thread}).reply.Take();
  co_await thread.Preempt();
  spdlog::debug("thread {} processes reply {}", thread.id, header.unique);
  co_return reply;
}

Task<FuseConnection::Reply> FuseConnection::CallInBackground(pid_t thread, fuse_opcode opcode, uint64_t node_id,
                                                             std::string body) {
  const fuse_in_header header = Send(thread, opcode, node_id, body);
  co_return co_await (pending_requests_[header.unique] = {header}).reply.Take();
}

void FuseConnection::SendForget(uint64_t node_id, uint64_t lookup_count) {
  Send(/*thread=*/0, FUSE_FORGET, node_id, EncodeParts(fuse_forget_in{lookup_count}));
}

void FuseConnection::ReceiveReply(std::string_view message) {
  const auto header = DecodePart<fuse_out_header>(message);
  const auto request = pending_requests_.extract(header.unique);
  FIRN_CHECK(request && header.len == message.size(), "reply {} is malformed or has no request", header.unique);
  spdlog::debug("reply {}: errno {}", header.unique, -header.error);
  if (request.mapped().sleeper != nullptr) request.mapped().sleeper->state = 'R';
  request.mapped().reply.Set({-header.error, std::string(message.substr(sizeof header))});
}

std::string FuseConnection::DescribePendingRequest() const {
  if (pending_requests_.empty()) return {};
  const fuse_in_header& header = pending_requests_.begin()->second.header;
  return fmt::format("request {} of thread {} with opcode {}", header.unique, header.pid, header.opcode);
}

}  // namespace firn::sim
