#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "dataset.h"
#include "io/task_scope.h"
#include "report.h"
#include "runtime/runtime.h"

namespace firn::load {

// The clients of one event loop. Each has its own connections, sessions and caches.
class ClientGroup {
 public:
  // The groups of all processes of a run are numbered from 0 to `group_count` - 1.
  ClientGroup(const ClusterConfig& config, uint64_t index, uint64_t group_count)
      : config_(config), index_(index), group_count_(group_count) {}

  Task<> StartClients(const ClientNetworkFactory& factory, size_t client_count);

  const ClusterConfig& config() const { return config_; }
  uint64_t index() const { return index_; }
  size_t client_count() const { return clients_.size(); }
  campaign::Random& random() { return random_; }
  Report& report() { return report_; }

  // This group's part of `total_count` items that the groups share.
  uint64_t GetShare(uint64_t total_count) const { return (total_count + group_count_ - 1 - index_) / group_count_; }
  uint64_t group_count() const { return group_count_; }

  Client& GetClient(size_t index) { return *clients_[index]; }
  Client& PickClient() { return *clients_[random_() % clients_.size()]; }
  // Differs from every other name of any group and run.
  std::string MakeUniqueName() { return campaign::MakeFileName(next_serial_number_++); }

  // Resolves `path` and creates its missing directories, each on a shard that follows from its path.
  Task<Result<Fid>> CreateDirectories(std::string path);
  // Creates an empty file, as open and close do.
  Task<Result<Fid>> CreateEmptyFile(Client& client, Fid parent, std::string name);

  // Gives every client a session with the shard of each of `directories`.
  Task<> OpenSessions(const std::vector<Fid>& directories);
  Task<> Shutdown();

  const Caller caller;

 private:
  Task<> OpenSession(Client& client, Fid directory);

  const ClusterConfig& config_;
  const uint64_t index_;
  const uint64_t group_count_;
  campaign::Random random_{GetRandom()};
  uint64_t next_serial_number_ = GetRandom() >> 4;
  Report report_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::vector<std::unique_ptr<Client>> clients_;
};

// Runs make_task(index) for each index below `count`, at most `concurrency` at a time.
Task<> RunConcurrently(size_t count, size_t concurrency, FunctionRef<Task<>(size_t)> make_task);

}  // namespace firn::load
