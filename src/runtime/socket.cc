#include "runtime/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "cluster/config_file.h"

namespace firn {
namespace {

// TCP keepalives only free the connections of machines that have vanished. RemoteNode detects silence much sooner.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kMaxUnacknowledgedMilliseconds = 120'000;
constexpr int kListenBacklog = 65535;

void SetOption(const UniqueDescriptor& socket, int level, int option, int value) {
  setsockopt(socket.Get(), level, option, &value, sizeof(value));
}

// An accepted socket inherits the options of its listener.
UniqueDescriptor CreateSocket(const SocketAddress& address) {
  UniqueDescriptor result(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.IsOpen()) return result;
  // On outgoing sockets too: one of them may take a stopped server's port as its source port.
  SetOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  SetOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetOption(result, IPPROTO_TCP, TCP_USER_TIMEOUT, kMaxUnacknowledgedMilliseconds);
  return result;
}

const sockaddr* GetPointer(const SocketAddress& address) { return reinterpret_cast<const sockaddr*>(&address.storage); }

}  // namespace

Result<SocketAddress> ResolveAddress(const std::string& address, NameLookup lookup) {
  const Result<HostAndPort> parts = ParseAddress(address);
  FIRN_RETURN_IF_ERROR(parts);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kAllowed ? 0 : AI_NUMERICHOST),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &entries)) {
    return Status(pb::NOT_FOUND, fmt::format("cannot resolve {}: {}", address, gai_strerror(error)));
  }
  const addrinfo* entry = entries;
  while (entry != nullptr && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (entry == nullptr) entry = entries;
  SocketAddress result{.size = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  freeaddrinfo(entries);
  return result;
}

Result<UniqueDescriptor> StartConnect(const SocketAddress& address) {
  UniqueDescriptor socket = CreateSocket(address);
  if (!socket.IsOpen() || (connect(socket.Get(), GetPointer(address), address.size) != 0 && errno != EINPROGRESS)) {
    return MakeErrnoStatus(errno, "cannot connect");
  }
  return socket;
}

Result<UniqueDescriptor> Listen(const std::string& address) {
  const Result<SocketAddress> resolved = ResolveAddress(address, NameLookup::kAllowed);
  FIRN_RETURN_IF_ERROR(resolved);
  UniqueDescriptor socket = CreateSocket(*resolved);
  if (!socket.IsOpen() || bind(socket.Get(), GetPointer(*resolved), resolved->size) != 0 ||
      listen(socket.Get(), kListenBacklog) != 0) {
    return MakeErrnoStatus(errno, "cannot listen on " + address);
  }
  return socket;
}

// The kernel assigns the lowest free number, so all lower ones are in use.
bool IsReservedDescriptor(int descriptor) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(descriptor) >= limit.rlim_cur - limit.rlim_cur / 8;
}

bool CanOpenConnection() {
  const UniqueDescriptor probe(eventfd(0, EFD_CLOEXEC));
  return probe.IsOpen() && !IsReservedDescriptor(probe.Get());
}

std::string GetPeerAddress(int socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  std::array<char, NI_MAXHOST> host{};
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0 ||
      getnameinfo(GetPointer(address), address.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return "an unknown address";
  }
  return host.data();
}

}  // namespace firn
