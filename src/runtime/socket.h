#pragma once

#include <sys/socket.h>

#include <string>

#include "common/result.h"
#include "runtime/local_file.h"

// Non-blocking TCP sockets.
namespace firn {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

enum class NameLookup { kForbidden, kAllowed /* May block. */ };

// Resolves HOST:PORT to one address, the same on every call: the first of IPv4, if there is one.
Result<SocketAddress> ResolveAddress(const std::string& address, NameLookup lookup);

// A failure to connect may appear only at the first read or write.
Result<UniqueDescriptor> StartConnect(const SocketAddress& address);

Result<UniqueDescriptor> Listen(const std::string& address);

// Accepted connections leave an eighth of the process's descriptors to the disk and to outgoing connections.
bool IsReservedDescriptor(int descriptor);

// Whether the next descriptor that the kernel would assign exists and is not reserved.
bool CanOpenConnection();

// The numeric address of the other end, for messages.
std::string GetPeerAddress(int socket);

}  // namespace firn
