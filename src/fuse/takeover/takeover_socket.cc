#include "fuse/takeover/takeover_socket.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>
#include <set>

#include "proto/takeover.pb.h"

namespace firn {
namespace {

constexpr uint32_t kMaxMessageSize = 65536;

std::string MakeNamePrefix(dev_t device) { return fmt::format("firn-takeover/{}:{}/", major(device), minor(device)); }

UniqueDescriptor CreateSocket() {
  return UniqueDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// `call` is bind or connect.
int CallWithAddress(auto call, const UniqueDescriptor& socket, std::string_view name) {
  sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = {}};
  const size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return call(socket.Get(), reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + 1 + length);
}

std::set<std::string> ListSocketNames(const std::string& prefix) {
  std::set<std::string> names;
  std::ifstream sockets("/proc/self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    if (const size_t start = line.find(" @" + prefix); start != std::string::npos) names.insert(line.substr(start + 2));
  }
  return names;
}

struct DescriptorMessage {
  DescriptorMessage(void* data, size_t size) : part{data, size} {}
  DescriptorMessage(const DescriptorMessage&) = delete;

  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control = {};
  msghdr header = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Result<UniqueDescriptor> TakeoverSocket::Listen(dev_t device) {
  UniqueDescriptor listener = CreateSocket();
  std::random_device random;
  const std::string name = fmt::format("{}{:08x}{:08x}", MakeNamePrefix(device), random(), random());
  if (CallWithAddress(bind, listener, name) != 0 || listen(listener.Get(), SOMAXCONN) != 0)
    return MakeErrnoStatus(errno, fmt::format("cannot listen on @{}", name));
  return listener;
}

Result<TakeoverSocket> TakeoverSocket::Connect(dev_t device) {
  Status error(pb::NOT_FOUND,
               "no process accepts a takeover: it has ended, is starting, is from release 0.3.0 or earlier, or is in "
               "another network namespace");
  for (const std::string& name : ListSocketNames(MakeNamePrefix(device))) {
    UniqueDescriptor descriptor = CreateSocket();
    if (CallWithAddress(connect, descriptor, name) != 0) continue;
    fcntl(descriptor.Get(), F_SETFL, 0);
    TakeoverSocket socket(std::move(descriptor));
    if (socket.peer_.uid == geteuid()) return socket;
    error = {pb::NOT_PERMITTED, fmt::format("its process has uid {}, and this one {}", socket.peer_.uid, geteuid())};
  }
  return error;
}

TakeoverSocket::TakeoverSocket(UniqueDescriptor socket) : socket_(std::move(socket)) {
  socklen_t size = sizeof peer_;
  getsockopt(socket_.Get(), SOL_SOCKET, SO_PEERCRED, &peer_, &size);
}

void TakeoverSocket::SetTimeout(Duration timeout) const {
  const timeval value = {.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(socket_.Get(), SOL_SOCKET, option, &value, sizeof value);
}

Status TakeoverSocket::MakeError(int error_number) const {
  return {pb::UNAVAILABLE, fmt::format("process {} {}", peer_.pid,
                                       error_number == EAGAIN ? "does not answer" : "has closed the connection")};
}

Status TakeoverSocket::SendMessage(const google::protobuf::MessageLite& message, int descriptor) const {
  const auto size = static_cast<uint32_t>(message.ByteSizeLong());
  std::string bytes(reinterpret_cast<const char*>(&size), sizeof size);
  message.AppendToString(&bytes);
  DescriptorMessage output(bytes.data(), bytes.size());
  cmsghdr* control = CMSG_FIRSTHDR(&output.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  if (descriptor < 0) output.header.msg_controllen = 0;
  const ssize_t count = TEMP_FAILURE_RETRY(sendmsg(socket_.Get(), &output.header, MSG_NOSIGNAL));
  return std::cmp_equal(count, bytes.size()) ? Status() : MakeError(count < 0 ? errno : EAGAIN);
}

Status TakeoverSocket::ReceiveMessage(google::protobuf::MessageLite& message, UniqueDescriptor* descriptor) const {
  uint32_t size = 0;
  DescriptorMessage input(&size, sizeof size);
  ssize_t count = TEMP_FAILURE_RETRY(recvmsg(socket_.Get(), &input.header, MSG_WAITALL | MSG_CMSG_CLOEXEC));
  if (count != sizeof size) return MakeError(count < 0 ? errno : 0);
  if (const cmsghdr* control = CMSG_FIRSTHDR(&input.header); control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(control), sizeof number);
    UniqueDescriptor received(number);
    if (descriptor != nullptr) *descriptor = std::move(received);
  }
  if (size <= kMaxMessageSize) {
    std::string bytes(size, '\0');
    count = size == 0 ? 0 : TEMP_FAILURE_RETRY(recv(socket_.Get(), bytes.data(), size, MSG_WAITALL));
    if (count != size) return MakeError(count < 0 ? errno : 0);
    if (message.ParseFromString(bytes)) return {};
  }
  return {pb::UNAVAILABLE, fmt::format("process {} has sent a malformed {}", peer_.pid, message.GetTypeName())};
}

Status TakeoverSocket::SendStep(const Status& status) const {
  pb::TakeoverStep step;
  step.set_error(status.code());
  step.set_error_message(status.message());
  return SendMessage(step);
}

Status TakeoverSocket::ReceiveStep() const {
  pb::TakeoverStep step;
  FIRN_RETURN_IF_ERROR(ReceiveMessage(step));
  return {step.error(), step.error_message()};
}

}  // namespace firn
