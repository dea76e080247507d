#include "metrics/status_metrics.h"

#include <algorithm>
#include <array>
#include <future>
#include <map>
#include <optional>
#include <set>

#include <absl/strings/ascii.h>

#include "archive/archive_methods.h"
#include "cluster/impairment.h"
#include "cluster/meta_methods.h"
#include "cluster/placement.h"
#include "data/data_methods.h"
#include "runtime/server_host.h"

namespace firn {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr Duration kStatusTimeout = 2s;

// A field whose name has one of these endings only grows, until a restart or a change of leader.
constexpr auto kCounterSuffixes = std::to_array<std::string_view>(
    {"_completed", "_cancelled", "_failed", "_sent", "_repaired", "_collected", "_found", "_scrubbed", "_repacked",
     "_read", "_written", "_mounts", "_releases", "_time_ns"});

constexpr auto kTimeUnits =
    std::to_array<std::pair<std::string_view, double>>({{"_ns", 1e9}, {"_us", 1e6}, {"_ms", 1e3}, {"_s", 1}});

std::optional<double> ReadNumber(const Message& message, const FieldDescriptor* field) {
  if (field->is_repeated()) return std::nullopt;
  const auto& reflection = *message.GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT64:
      return reflection.GetInt64(message, field);
    case FieldDescriptor::CPPTYPE_UINT64:
      return reflection.GetUInt64(message, field);
    case FieldDescriptor::CPPTYPE_UINT32:
      return reflection.GetUInt32(message, field);
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection.GetBool(message, field);
    default:
      return std::nullopt;
  }
}

// The samples of one scrape.
class Scrape {
 public:
  explicit Scrape(ServerHost& host) : host_(host) {}

  std::vector<prometheus::MetricFamily> CollectFamilies() {
    const Environment& environment = host_.GetEnvironment();
    const Role role = FindNode(environment.config, environment.node)->role;
    if (role == kMetaRole) AddMetaNode();
    if (role == kDataRole) AddDataNode();
    if (role == kArchiveRole) AddArchiveNode();
    AddSample("firn_status_complete", "1 if the node answered all status queries of this scrape", {}, is_complete_);
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return families;
  }

 private:
  template <typename Response>
  std::future<std::optional<Response>> StartQuery(Method<pb::Empty, Response> method, uint32_t reactor_key = 0) {
    auto promise = std::make_shared<std::promise<std::optional<Response>>>();
    // The handler may drop its responder, and std::future would report that with an exception.
    promises_.push_back(promise);
    const size_t reactor = reactor_key % host_.GetEnvironment().reactors.size();
    auto future = promise->get_future();
    host_.GetReactorThread(reactor).GetLoop().Post(
        [&network = host_.GetReactorNetwork(reactor), method, reactor_key, promise] {
          network.CallOwnHandler(method.id, reactor_key, [promise](const Status& status, const auto* response) {
            promise->set_value(status.ok() ? std::optional(static_cast<const Response&>(*response)) : std::nullopt);
          });
        });
    return future;
  }

  template <typename Response>
  std::optional<Response> WaitForResponse(std::future<std::optional<Response>> future) {
    auto response = future.wait_until(deadline_) == std::future_status::ready ? future.get() : std::nullopt;
    is_complete_ &= response.has_value();
    return response;
  }

  void AddMetaNode() {
    const auto node = WaitForResponse(StartQuery(methods::kGetMetaNodeStatus));
    if (!node) return;
    AddHealth(node->health());
    AddFields("firn_maintenance_", node->maintenance(), {});
    AddSample("firn_maintenance_windows", "Failure domains in maintenance", {}, node->maintenance().windows_size());
    std::map<ShardId, std::future<std::optional<pb::ShardStatus>>> queries;
    for (const pb::ReplicaStatus& replica : node->replicas()) {
      AddFields("firn_replica_", replica, MakeShardLabels(replica.shard()));
      if (!replica.is_leader() || replica.shard() < kFirstShard) continue;
      queries[replica.shard()] = StartQuery(methods::kGetShardStatus, replica.shard());
    }
    for (auto& [shard, query] : queries) {
      const auto status = WaitForResponse(std::move(query));
      if (!status || !status->history_conflict().empty()) continue;  // A halted shard does not serve.
      AddFields("firn_shard_", *status, MakeShardLabels(shard));
      AddFields("firn_shard_", status->counters(), MakeShardLabels(shard));
      AddSlowPeers(shard, *status);
    }
  }

  void AddHealth(const pb::NodeHealth& health) {
    AddFields("firn_meta_", health, {});
    for (int value = pb::IMPAIRMENT_NONE + 1; value <= pb::Impairment_MAX; ++value) {
      AddSample("firn_meta_impaired", "1 while the node leaves leadership to its peers for this reason",
                {{"reason", GetImpairmentName(static_cast<pb::Impairment>(value))}}, health.impairment() == value);
    }
  }

  // A sample of 1 for each of `members`, with its name in the label `label_name`. One of 0 if there is none.
  void AddMembers(const std::string& name, const std::string& help, ShardId shard, const std::string& label_name,
                  const std::set<std::string>& members) {
    if (members.empty()) AddSample(name, help, MakeShardLabels(shard), 0);
    for (const std::string& member : members) {
      Labels labels = MakeShardLabels(shard);
      labels.push_back({label_name, member});
      AddSample(name, help, labels, 1);
    }
  }

  void AddSlowPeers(ShardId shard, const pb::ShardStatus& status) {
    AddMembers("firn_shard_slow_clients", "Clients that get no leases because they answer late", shard, "client",
               {status.slow_clients().begin(), status.slow_clients().end()});
    std::set<std::string> node_ids;
    for (const NodeId node : status.slow_nodes()) node_ids.insert(std::to_string(node));
    AddMembers("firn_shard_slow_nodes", "Movers and archive nodes that get no work because they are slow", shard,
               "slow_node", node_ids);
  }

  void AddDataNode() {
    if (const auto node = WaitForResponse(StartQuery(methods::kGetDataNodeStatus))) AddFields("firn_data_", *node, {});
  }

  void AddArchiveNode() {
    const auto node = WaitForResponse(StartQuery(methods::kGetArchiveNodeStatus));
    if (!node) return;
    AddFields("firn_archive_", *node, {});
    for (int state = pb::DriveStatus::State_MIN; state <= pb::DriveStatus::State_MAX; ++state) {
      AddSample("firn_archive_drives", "Drives in each state",
                {{"state", absl::AsciiStrToLower(pb::DriveStatus::State_Name(state))}},
                static_cast<double>(std::ranges::count(node->drives(), state, &pb::DriveStatus::state)));
    }
  }

  static Labels MakeShardLabels(ShardId shard) { return {{"shard", std::to_string(shard)}}; }

  void AddFields(const std::string& prefix, const Message& message, const Labels& labels) {
    for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
      const FieldDescriptor* field = message.GetDescriptor()->field(index);
      std::optional<double> value = ReadNumber(message, field);
      if (!value || field->name() == "shard") continue;
      std::string name = prefix + field->name();
      const bool is_counter =
          std::ranges::any_of(kCounterSuffixes, [&](auto suffix) { return name.ends_with(suffix); });
      for (const auto& [suffix, units_per_second] : kTimeUnits) {
        if (!name.ends_with(suffix)) continue;
        *value /= units_per_second;
        name.replace(name.rfind('_'), name.npos, "_seconds");
      }
      AddSample(is_counter ? name + "_total" : name, field->full_name(), labels, *value);
    }
  }

  void AddSample(const std::string& name, const std::string& help, const Labels& labels, double value) {
    const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    auto& family = families_.try_emplace(name, prometheus::MetricFamily{name, help, type}).first->second;
    family.metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
  }

  ServerHost& host_;
  const std::chrono::steady_clock::time_point deadline_ = std::chrono::steady_clock::now() + kStatusTimeout;
  std::vector<std::shared_ptr<void>> promises_;
  std::map<std::string, prometheus::MetricFamily> families_;
  bool is_complete_ = true;
};

}  // namespace

std::vector<prometheus::MetricFamily> StatusMetrics::Collect() const { return Scrape(host_).CollectFamilies(); }

}  // namespace firn
