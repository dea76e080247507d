#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "rpc/network.h"

namespace prometheus {
class Collectable;
class Exposer;
class Registry;
}  // namespace prometheus

namespace firn {

// By the opcode, and by the part of the mount that has served the requests.
using FuseRequestCounts = std::map<std::pair<std::string, std::string>, uint64_t>;

class CredentialStore;
class ServerHost;

// Serves a process's Prometheus metrics over HTTP, on threads of its own. docs/operators/monitoring.md lists them.
class MetricsExporter {
 public:
  struct Options {
    std::string address;  // HOST:PORT
    std::string name;
    std::string role;
    std::string version;
    std::shared_ptr<const CredentialStore> credentials;
    bool listens_later = false;  // For an address that is still in use.
  };

  static Result<std::unique_ptr<MetricsExporter>> Create(const Options& options);
  ~MetricsExporter();

  // Follows Options::listens_later, and the other calls. Blocks for some seconds while the port is in use.
  Status Listen();

  // An observer for the network of one event loop. It lives as long as the exporter.
  RequestObserver& AddLoop();

  // Exports the requests of all reactors and the server's status. `host` must outlive the exporter.
  void AddServer(ServerHost& host);

  // Exports the counts that `get_counts` returns. It is called on the exporter's threads.
  void AddFuseRequests(std::function<FuseRequestCounts()> get_counts);

 private:
  MetricsExporter() = default;

  std::string address_;
  std::shared_ptr<prometheus::Registry> registry_;
  std::vector<std::unique_ptr<RequestObserver>> observers_;
  std::shared_ptr<prometheus::Collectable> process_;
  std::shared_ptr<prometheus::Collectable> status_;
  std::shared_ptr<prometheus::Collectable> fuse_requests_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace firn
