#include "cli/cluster_operator.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "admin/status.h"
#include "admin/stop_safety.h"
#include "cluster/config_file.h"
#include "cluster/placement.h"
#include "cluster/shard_router.h"
#include "data/disk_methods.h"
#include "runtime/config_storage.h"
#include "runtime/local_file.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 200ms;

Task<bool> PollMap(MapClient& maps, FunctionRef<bool(const pb::ClusterMap&)> condition,
                   std::optional<Duration> timeout) {
  const TimePoint deadline = timeout ? GetNow() + *timeout : kNoDeadline;
  while (!co_await maps.FetchLatestMap() || !condition(maps.GetMap())) {
    if (GetNow() >= deadline) co_return false;
    co_await Sleep(kPollInterval);
  }
  co_return true;
}

Status RequireAccess(const std::filesystem::path& path, int mode) {
  return access(path.c_str(), mode) == 0 ? Status() : MakeErrnoStatus(errno, path.native());
}

}  // namespace

Result<std::unique_ptr<ClusterOperator>> ClusterOperator::Connect(ClusterFiles files, std::string certificate_name) {
  Result<ClusterConfig> config = LoadConfig(files.config_path);
  FIRN_RETURN_IF_ERROR(config);
  auto cluster = std::make_unique<ClusterOperator>(std::move(files), *std::move(config), std::move(certificate_name));
  Result<std::unique_ptr<Network>> network = CreateClientNetwork(cluster->files_, cluster->config_);
  FIRN_RETURN_IF_ERROR(network);
  cluster->network_ = *std::move(network);
  cluster->Run(cluster->maps_.emplace(*cluster->network_, cluster->config_).FetchLatestMap());
  return cluster;
}

ClusterOperator::ClusterOperator(ClusterFiles files, ClusterConfig config, std::string certificate_name)
    : files_(std::move(files)), config_(std::move(config)), certificate_name_(std::move(certificate_name)) {}

Status ClusterOperator::FetchLatestMap() {
  if (WaitForMap([](const pb::ClusterMap&) { return true; }, kRequestTimeout)) return {};
  return {pb::UNAVAILABLE, "the cluster map has no leader that answers; start the metadata nodes that are down"};
}

Result<NodeId> ClusterOperator::FindNodeId(const std::string& name) const {
  if (const pb::MapNode* node = FindNodeByName(*GetMap(), name)) return node->id();
  return Status(pb::INVALID_ARGUMENT, fmt::format("no node is named {:?}; see `firn node list`", name));
}

bool ClusterOperator::IsNameUsed(std::string_view name) const { return FindNodeByName(*GetMap(), name) != nullptr; }

std::vector<pb::NodeReport> ClusterOperator::CollectReports() {
  return Run(CollectNodeReports(*network_, config_, GetServers(*GetMap())));
}

std::vector<pb::NodeReport> ClusterOperator::CollectAllReports() {
  const pb::StatusReport report = Run(CollectStatus(*network_, config_));
  return {report.nodes().begin(), report.nodes().end()};
}

Result<Network*> ClusterOperator::GetPrivilegedNetwork() {
  if (privileged_network_) return privileged_network_.get();
  std::string name = certificate_name_;
  for (NodeId node : GetNodesWithRole(*GetMap(), kMetaRole)) {
    const std::string& candidate = FindNode(*GetMap(), node)->name();
    const bool is_usable =
        FindNode(config_, node) && RequireAccess(files_.GetCredentials(candidate).private_key, R_OK).ok();
    // A node that is being removed would have its own certificate refused.
    if (is_usable && certificate_name_.empty() &&
        (name.empty() || FindNode(*GetMap(), node)->state() == pb::NODE_ACTIVE))
      name = candidate;
  }
  if (name.empty()) {
    return Status(pb::NOT_PERMITTED, fmt::format("this command needs the key of a metadata node, and {} has none",
                                                 files_.GetCertificateDirectory().native()));
  }
  const auto factory = ClientNetworkFactory::Create(config_, files_.GetCredentials(name));
  FIRN_RETURN_IF_ERROR(factory);
  privileged_network_ = factory->CreateNetwork();
  AdoptMap(*privileged_network_, GetMap());
  return privileged_network_.get();
}

Status ClusterOperator::ChangeCluster(const pb::ChangeClusterRequest& request) {
  const Result<Network*> network = GetPrivilegedNetwork();
  FIRN_RETURN_IF_ERROR(network);
  ShardRouter router(**network, config_);
  Result<pb::ClusterMap> map =
      Run(router.Call(kMapGroup, methods::kChangeCluster, request, GetNow() + kRequestTimeout));
  FIRN_RETURN_IF_ERROR(map);
  AdoptMap(*network_, std::make_shared<pb::ClusterMap>(*std::move(map)));
  return {};
}

Status ClusterOperator::AddNode(const NodeConfig& node) {
  FIRN_RETURN_IF_ERROR(CheckNameIsNotReserved(node));
  FIRN_RETURN_IF_ERROR(ValidateDisks(node));
  // What could fail later is checked first, so that a failure changes nothing.
  FIRN_RETURN_IF_ERROR(RequireAccess(files_.GetCredentials(kAuthorityName).private_key, R_OK));
  FIRN_RETURN_IF_ERROR(ResolveRewritableFile(files_.config_path));
  const auto listed = std::ranges::find(config_.nodes, node.name, &NodeConfig::name);
  if (listed != config_.nodes.end() && !listed->is_removed && listed->address != node.address) {
    return {pb::INVALID_ARGUMENT, fmt::format("{} has the address {} in {}; to move the node, edit that first",
                                              node.name, listed->address, files_.config_path)};
  }
  if (listed == config_.nodes.end()) FIRN_RETURN_IF_ERROR(CheckNodeTables());
  pb::ChangeClusterRequest request;
  *request.mutable_add_node() = ToMapNode(node);
  FIRN_RETURN_IF_ERROR(ChangeCluster(request));

  NodeConfig added = ToNodeConfig(*FindNodeByName(*GetMap(), node.name));
  // The map does not have these.
  added.archive = node.archive;
  added.disks = node.disks;
  if (FindNode(config_, added.id) != nullptr) return {};
  FIRN_RETURN_IF_ERROR(IssueHolderCertificate(files_, config_, added));
  return EditConfigFile([&added](const std::string& text) { return text + FormatNodeTable(added); });
}

Status ClusterOperator::RemoveNode(NodeId node) {
  FIRN_RETURN_IF_ERROR(ResolveRewritableFile(files_.config_path));
  FIRN_RETURN_IF_ERROR(CheckNodeTables());
  FIRN_RETURN_IF_ERROR(SetNodeState(node, pb::NODE_REMOVED));
  return EditConfigFile([node](std::string text) { return MarkNodeRemoved(std::move(text), node); });
}

Status ClusterOperator::SetNodeState(NodeId node, pb::NodeState state) {
  pb::ChangeClusterRequest request;
  request.mutable_set_node_state()->set_node(node);
  request.mutable_set_node_state()->set_state(state);
  return ChangeCluster(request);
}

Result<pb::DiskList> ClusterOperator::ChangeDisk(NodeId node, const pb::ChangeDiskRequest& request) {
  const bool is_added = request.action() == pb::ChangeDiskRequest::ADD;
  const bool edits_file = is_added || request.action() == pb::ChangeDiskRequest::REMOVE;
  if (edits_file) {
    FIRN_RETURN_IF_ERROR(ResolveRewritableFile(files_.config_path));
    FIRN_RETURN_IF_ERROR(CheckNodeTables());
    if (FindNode(config_, node) == nullptr)
      return Status(pb::INVALID_ARGUMENT, "it is not listed in " + files_.config_path);
  }
  const Result<Network*> network = GetPrivilegedNetwork();
  FIRN_RETURN_IF_ERROR(network);
  Result<pb::DiskList> list = Run(CallNode(**network, {node}, methods::kChangeDisk, request, kRequestTimeout));
  if (!list.ok() || !edits_file) return list;
  FIRN_RETURN_IF_ERROR(
      EditConfigFile([&](std::string text) { return SetDiskListed(std::move(text), node, request.path(), is_added); }));
  return list;
}

Status ClusterOperator::SetMetaReplicaCount(uint32_t count) {
  pb::ChangeClusterRequest request;
  request.set_meta_replica_count(count);
  FIRN_RETURN_IF_ERROR(ChangeCluster(request));
  WaitForMap([count](const pb::ClusterMap& map) {
    const auto voter_count = std::min<size_t>(count, GetNodesWithRole(map, kMetaRole).size());
    const auto has_count = [voter_count](const pb::GroupPlacement& group) {
      return !group.is_changing() && std::cmp_equal(group.voters_size(), voter_count);
    };
    return GetMetaReplicaCount(map) != count || std::ranges::all_of(map.groups(), has_count);
  });
  if (GetMetaReplicaCount(*GetMap()) == count) return {};
  return {pb::CANCELED, "another command has changed meta_replica_count"};
}

Status ClusterOperator::WaitUntilStoppable(NodeId node, Duration timeout) {
  for (const TimePoint deadline = ReadMonotonicClock() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    const SharedMap map = GetMap();
    const pb::MapNode* entry = FindNode(*map, node);
    if (entry == nullptr) return {};
    const std::vector<pb::NodeReport> reports = CollectReports();
    Status status = CheckSafeToStop(*map, reports, {node});
    if (status.ok() || AreOtherNodesCurrent(*map, reports, static_cast<Role>(entry->role()), node)) return {};
    if (ReadMonotonicClock() >= deadline) return status;
    Run(maps_->FetchLatestMap());
  }
}

Status ClusterOperator::CheckNodeTables() const {
  const Result<std::string> text = ReadLocalFile(files_.config_path);
  FIRN_RETURN_IF_ERROR(text);
  return CheckNodeTablesAreEditable(*text, files_.config_path);
}

// The file is edited as text, which keeps the operator's comments.
Status ClusterOperator::EditConfigFile(FunctionRef<Result<std::string>(std::string)> edit) const {
  // Concurrent commands must not undo each other's edits. The file itself is replaced, so it cannot hold the lock.
  const Result<UniqueDescriptor> lock = OpenLocalFile(files_.GetCertificateDirectory(), O_RDONLY | O_DIRECTORY);
  FIRN_RETURN_IF_ERROR(lock);
  if (flock(lock->Get(), LOCK_EX) != 0) return MakeErrnoStatus(errno, "cannot lock the certificate directory");
  const Result<std::string> text = ReadLocalFile(files_.config_path);
  FIRN_RETURN_IF_ERROR(text);
  const Result<std::string> new_text = edit(*text);
  FIRN_RETURN_IF_ERROR(new_text);
  FIRN_RETURN_IF_ERROR(ParseConfig(*new_text, files_.config_path));
  return RewriteLocalFile(files_.config_path, *new_text);
}

bool ClusterOperator::WaitForMap(FunctionRef<bool(const pb::ClusterMap&)> condition, std::optional<Duration> timeout) {
  return Run(PollMap(*maps_, condition, timeout));
}

ExitStatus ReportOperatorError(const Status& status) {
  const bool is_usage_error = status.code() == pb::INVALID_ARGUMENT || status.code() == pb::NOT_FOUND;
  return is_usage_error ? ReportUsageError(status) : ReportStatus(status);
}

}  // namespace firn
