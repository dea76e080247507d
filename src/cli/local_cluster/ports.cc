#include "cli/local_cluster/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <random>
#include <set>

#include "cluster/config_file.h"

namespace firn {
namespace {

// Clusters take whole blocks, so one listening node protects the ports of the stopped nodes in its block.
constexpr int kPortsPerBlock = 16;
constexpr int kFirstBlock = 10240 / kPortsPerBlock;
constexpr int kDefaultEphemeralStart = 32768;
constexpr int kMinBlockCount = 256;

bool IsPortFree(int port) {
  const UniqueDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(probe.Get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(probe.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// The lock is a name in the abstract socket namespace: it has the same scope as the ports, and leaves no file behind.
bool ReserveBlock(int block, PortReservation& reservation) {
  UniqueDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "firn-port-block-{}", block);
  if (bind(lock.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return false;
  for (int port = block * kPortsPerBlock; port < (block + 1) * kPortsPerBlock; ++port) {
    if (!IsPortFree(port)) return false;
  }
  reservation.push_back(std::move(lock));
  return true;
}

std::optional<PortReservation> ReserveCurrentPorts(const std::vector<NodeConfig>& nodes) {
  std::set<int> blocks;
  for (const NodeConfig& node : nodes) {
    const Result<HostAndPort> address = ParseAddress(node.address);
    if (!address.ok()) return std::nullopt;
    blocks.insert(address->port / kPortsPerBlock);
  }
  PortReservation reservation;
  for (int block : blocks) {
    if (!ReserveBlock(block, reservation)) return std::nullopt;
  }
  return reservation;
}

std::vector<int> ListBlocksInRandomOrder() {
  int ephemeral_start = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_start;
  if (ephemeral_start < (kFirstBlock + kMinBlockCount) * kPortsPerBlock) ephemeral_start = kDefaultEphemeralStart;
  std::vector<int> blocks;
  for (int block = kFirstBlock; block < ephemeral_start / kPortsPerBlock; ++block) blocks.push_back(block);
  std::ranges::shuffle(blocks, std::mt19937(std::random_device()()));
  return blocks;
}

}  // namespace

Result<PortReservation> ReservePorts(std::vector<NodeConfig>& nodes) {
  if (std::optional<PortReservation> current = ReserveCurrentPorts(nodes)) return std::move(*current);
  PortReservation reservation;
  auto node = nodes.begin();
  for (int block : ListBlocksInRandomOrder()) {
    if (!ReserveBlock(block, reservation)) continue;
    for (int offset = 0; offset < kPortsPerBlock && node != nodes.end(); ++offset, ++node) {
      node->address = fmt::format("127.0.0.1:{}", block * kPortsPerBlock + offset);
    }
    if (node == nodes.end()) return reservation;
  }
  return Status(pb::IO_ERROR, fmt::format("cannot find {} free ports on 127.0.0.1", nodes.size()));
}

}  // namespace firn
