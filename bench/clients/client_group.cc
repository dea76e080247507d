#include "client_group.h"

#include <map>

#include "common/checksum.h"

namespace firn::load {
namespace {

// TLS handshakes are costly, so they are spread out.
constexpr size_t kMaxConcurrentHandshakes = 32;
constexpr Duration kClientStartInterval = 10ms;

}  // namespace

Task<> ClientGroup::StartClients(const ClientNetworkFactory& factory, size_t client_count) {
  report_.client_count = client_count;
  while (clients_.size() < client_count) {
    // An idle client of a real mount would close its sessions, and the load would no longer have that many.
    clients_.push_back(std::make_unique<Client>(*networks_.emplace_back(factory.CreateNetwork()), config_,
                                                ClientOptions{.idle_session_timeout = 24h}));
    co_await Sleep(kClientStartInterval);
  }
}

Task<Result<Fid>> ClientGroup::CreateDirectories(std::string path) {
  Client& client = GetClient(0);
  Fid directory = kRootFid;
  for (size_t begin = 0; begin < path.size();) {
    const size_t end = std::min(path.find('/', begin), path.size());
    const std::string name = path.substr(begin, end - begin);
    const Result<InodeInfo> found = co_await client.LookupForTraversal(caller, directory, name);
    if (found.code() == pb::NOT_FOUND) {
      const ShardId shard = kFirstShard + ComputeHash(path.substr(0, end)) % config_.shard_count;
      const Result<pb::Attributes> created = co_await client.CreateDirectory(caller, directory, name, 0755, shard);
      if (created.code() != pb::ALREADY_EXISTS) FIRN_CO_RETURN_IF_ERROR(created);
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(found);
    directory = found->attributes.fid();
    begin = end + 1;
  }
  co_return directory;
}

Task<Result<Fid>> ClientGroup::CreateEmptyFile(Client& client, Fid parent, std::string name) {
  const Result<OpenedFile> file = co_await client.CreateFile(caller, parent, name, 0644);
  FIRN_CO_RETURN_IF_ERROR(file);
  FIRN_CO_RETURN_IF_ERROR(co_await client.Close(file->handle));
  co_return file->attributes.fid();
}

Task<> ClientGroup::OpenSessions(const std::vector<Fid>& directories) {
  std::map<ShardId, Fid> directories_by_shard;
  for (const Fid directory : directories) directories_by_shard.emplace(GetShard(directory), directory);
  std::vector<std::pair<ShardId, Fid>> targets(directories_by_shard.begin(), directories_by_shard.end());
  co_await RunConcurrently(targets.size() * clients_.size(), kMaxConcurrentHandshakes, [&](size_t index) {
    return OpenSession(GetClient(index / targets.size()), targets[(index + index_) % targets.size()].second);
  });
}

Task<> ClientGroup::OpenSession(Client& client, Fid directory) {
  report_.CheckStatus(co_await client.CheckAccess(caller, directory, 0), "open a session for", "a directory");
}

Task<> ClientGroup::Shutdown() {
  co_await RunConcurrently(clients_.size(), 8, [this](size_t index) { return clients_[index]->Shutdown(); });
}

Task<> RunConcurrently(size_t count, size_t concurrency, FunctionRef<Task<>(size_t)> make_task) {
  TaskScope tasks;
  for (size_t index = 0; index < count; ++index) {
    co_await tasks.WaitUntilAtMost(concurrency - 1);
    tasks.Spawn(make_task(index));
  }
  co_await tasks.WaitUntilAtMost(0);
}

}  // namespace firn::load
