#include "cli/status_format.h"

#include <algorithm>
#include <iostream>
#include <map>
#include <set>

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "admin/wait_reason.h"
#include "cli/maintenance_format.h"
#include "cli/user_names.h"
#include "cluster/config_file.h"
#include "cluster/fast_tier_usage.h"
#include "cluster/impairment.h"
#include "cluster/placement.h"
#include "cluster/repair_count.h"
#include "cluster/units.h"

namespace firn {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// The integer and Boolean fields of `message`. Protobuf's own JSON would quote 64-bit integers.
Json FormatScalars(const Message& message) {
  const auto& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    const FieldDescriptor::CppType type = field->cpp_type();
    if (field->is_repeated()) continue;
    if (type == FieldDescriptor::CPPTYPE_INT64) object[field->name()] = reflection.GetInt64(message, field);
    if (type == FieldDescriptor::CPPTYPE_UINT64) object[field->name()] = reflection.GetUInt64(message, field);
    if (type == FieldDescriptor::CPPTYPE_UINT32) object[field->name()] = reflection.GetUInt32(message, field);
    if (type == FieldDescriptor::CPPTYPE_BOOL) object[field->name()] = reflection.GetBool(message, field);
  }
  return object;
}

// Sums the integer fields of the message that `get_message` selects in each of `reports`.
template <typename Report, typename Getter>
Json SumFields(const google::protobuf::RepeatedPtrField<Report>& reports, Getter get_message) {
  Json sums = FormatScalars(std::invoke(get_message, Report::default_instance()));
  for (const Report& report : reports) {
    const Json values = FormatScalars(std::invoke(get_message, report));
    for (const auto& [name, value] : values.items()) {
      Json& sum = sums[name];
      sum = value.is_boolean() ? Json(sum.get<bool>() || value.get<bool>())
                               : Json(sum.get<int64_t>() + value.get<int64_t>());
    }
  }
  return sums;
}

uint64_t GetHighestAppliedIndex(const pb::StatusReport& report, uint32_t shard) {
  uint64_t index = 0;
  for (const pb::NodeReport& node : report.nodes()) {
    for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
      if (replica.shard() == shard) index = std::max(index, replica.applied_index());
    }
  }
  return index;
}

Json FormatReplica(const pb::StatusReport& report, uint32_t node_id, uint32_t shard) {
  Json object = {{"node", GetNodeName(report, node_id)}, {"reachable", false}};
  for (const pb::NodeReport& node : report.nodes()) {
    for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
      if (node.id() != node_id || replica.shard() != shard) continue;
      object.update({{"reachable", true},
                     {"current", replica.is_current()},
                     {"term", replica.term()},
                     {"applied_index", replica.applied_index()},
                     {"lag", GetHighestAppliedIndex(report, shard) - replica.applied_index()},
                     {"wait_reason", replica.wait_reason()},
                     {"disputed", replica.is_disputed()},
                     {"scrub_passes_completed", replica.scrub_passes_completed()},
                     {"divergences_found", replica.divergences_found()}});
    }
  }
  return object;
}

Json FormatShard(const pb::StatusReport& report, const pb::ShardReport& shard) {
  Json object = {
      {"id", shard.shard()}, {"leader", nullptr}, {"wait_reason", shard.wait_reason()}, {"halted", shard.is_halted()}};
  if (shard.has_status()) {
    object.update(FormatScalars(shard.status()));
    object.update(FormatScalars(shard.status().counters()));
    object["leader"] = GetNodeName(report, shard.status().leader());
  }
  for (uint32_t node : shard.replicas()) object["replicas"].push_back(FormatReplica(report, node, shard.shard()));
  return object;
}

// A very slow node may not answer the query. Its peers then give its last report.
pb::Impairment FindImpairment(const pb::StatusReport& report, const pb::NodeReport& node) {
  if (node.has_meta()) return node.meta().health().impairment();
  if (node.archive().is_stalled()) return pb::IMPAIRMENT_SLOW_DISK;
  for (const pb::NodeReport& peer : report.nodes()) {
    const auto& slow_peers = peer.meta().health().slow_peers();
    if (const auto entry = slow_peers.find(node.id()); entry != slow_peers.end()) return entry->second;
  }
  for (const pb::ShardReport& shard : report.shards()) {
    if (std::ranges::count(shard.status().slow_nodes(), node.id()) > 0) return pb::IMPAIRMENT_SLOW_NETWORK;
  }
  return pb::IMPAIRMENT_NONE;
}

Json FormatNode(const pb::StatusReport& report, const pb::NodeReport& node) {
  Json object = {{"id", node.id()},
                 {"name", node.name()},
                 {"role", node.role()},
                 {"address", node.address()},
                 {"reachable", !node.has_error()}};
  if (node.has_error()) object["error"] = node.error();
  if (node.has_meta()) {
    object["safe_to_restart"] = node.is_safe_to_restart();
    object.update(FormatScalars(node.meta().health()));
  }
  if (const pb::Impairment impairment = FindImpairment(report, node);
      node.has_meta() || impairment != pb::IMPAIRMENT_NONE) {
    object["impairment"] = GetImpairmentName(impairment);
  }
  if (node.has_data()) object.update(FormatScalars(node.data()));
  if (node.has_archive()) object.update(FormatScalars(node.archive()));
  if (!node.archive().last_write_error().empty()) object["last_write_error"] = node.archive().last_write_error();
  if (node.data().is_failing_writes()) object["last_write_error"] = node.data().last_write_error();
  for (const std::string& error : node.data().disk_errors()) object["disk_errors"].push_back(error);
  if (node.archive().has_storage_error()) object["storage_error"] = node.archive().storage_error();
  return object;
}

Json FormatArchive(const pb::StatusReport& report, const Json& counters) {
  Json archive = {{"objects", counters["archive_objects"]}, {"limits", nullptr}, {"drives", Json::array()}};
  archive.update(SumFields(report.nodes(), &pb::NodeReport::archive));
  for (const pb::NodeReport& node : report.nodes()) {
    if (node.has_archive()) archive["limits"] = FormatScalars(node.archive().limits());
    for (const pb::DriveStatus& drive : node.archive().drives()) {
      archive["drives"].push_back({{"node", node.name()},
                                   {"state", absl::AsciiStrToLower(pb::DriveStatus::State_Name(drive.state()))},
                                   {"volume", drive.volume()},
                                   {"position", drive.position()}});
    }
  }
  return archive;
}

Json FormatPins(const pb::StatusReport& report) {
  std::map<uint32_t, uint64_t> totals;
  for (const pb::ShardReport& shard : report.shards()) {
    for (const auto& [uid, byte_count] : shard.status().pinned_bytes_by_uid()) totals[uid] += byte_count;
  }
  Json pins = Json::array();
  for (const auto& [uid, byte_count] : totals)
    pins.push_back({{"user", GetUserName(uid)}, {"uid", uid}, {"bytes", byte_count}});
  return pins;
}

// In bytes of file data, as `df` shows them.
Json FormatFastTier(const pb::StatusReport& report, const Json& counters) {
  FastTierUsage usage;
  for (const pb::ShardReport& shard : report.shards()) usage.AddShard(shard.has_status() ? &shard.status() : nullptr);
  const Json disks = SumFields(report.nodes(), &pb::NodeReport::data);
  const auto node_count =
      static_cast<size_t>(std::ranges::count(report.nodes(), GetRoleName(kDataRole), &pb::NodeReport::role));
  const size_t replica_count = std::clamp<size_t>(node_count, 1, kReplicaCount);
  return {{"capacity", usage.LimitTotalBytes(disks["total_bytes"].get<uint64_t>() / replica_count)},
          {"resident_bytes", usage.GetResidentBytes()},
          {"available_bytes", usage.LimitAvailableBytes(disks["available_bytes"].get<uint64_t>() / replica_count)},
          {"pinned_bytes", counters["pinned_bytes"]},
          {"pins", FormatPins(report)}};
}

// Null if no shard has a request.
Json FormatOldestWait(const pb::StatusReport& report) {
  Json oldest;
  for (const pb::ShardReport& shard : report.shards()) {
    const pb::ShardStatus& status = shard.status();
    if (!status.has_oldest_request()) continue;
    if (!oldest.is_null() && oldest["age_ms"] >= status.oldest_wait_ms()) continue;
    oldest = {{"age_ms", status.oldest_wait_ms()}, {"reason", DescribeWaitReason(report, status.oldest_request())}};
  }
  return oldest;
}

std::set<std::string> ListSlowClients(const pb::StatusReport& report) {
  std::set<std::string> names;
  for (const pb::ShardReport& shard : report.shards()) {
    names.insert(shard.status().slow_clients().begin(), shard.status().slow_clients().end());
  }
  return names;
}

// Includes the cluster map, as shard 0.
std::set<uint32_t> ListDisputedShards(const pb::StatusReport& report) {
  std::set<uint32_t> shards;
  for (const pb::NodeReport& node : report.nodes()) {
    for (const pb::ReplicaStatus& replica : node.meta().replicas()) {
      if (replica.is_disputed()) shards.insert(replica.shard());
    }
  }
  return shards;
}

std::set<std::string> ListSlowNodes(const pb::StatusReport& report) {
  std::set<std::string> names;
  for (const pb::NodeReport& node : report.nodes()) {
    if (FindImpairment(report, node) != pb::IMPAIRMENT_NONE) names.insert(node.name());
  }
  return names;
}

std::string DescribeWait(const Json& wait) {
  if (wait.is_null()) return "none";
  return fmt::format("{:.1f} s: {}", wait["age_ms"].get<double>() / 1000, wait["reason"].get<std::string>());
}

std::string FormatBytes(const Json& value) { return FormatApproximateSize(value.get<uint64_t>()); }

void PrintTotals(const Json& status, const pb::MaintenanceSettings& maintenance) {
  const Json& hsm = status["hsm"];
  const Json& fast_tier = status["fast_tier"];
  const Json& archive = status["archive"];
  const auto format_outcomes = [&hsm](const std::string& kind) {
    return fmt::format("{} completed, {} cancelled, {} failed", hsm[kind + "_completed"].dump(),
                       hsm[kind + "_cancelled"].dump(), hsm[kind + "_failed"].dump());
  };
  const auto busy_count =
      std::ranges::count_if(archive["drives"], [](const Json& drive) { return drive["state"] != "free"; });
  std::vector<std::vector<std::string>> rows = {
      {"Namespace", fmt::format("{} files, {} directories", status["files"].dump(), status["directories"].dump())},
      {"Requests", fmt::format("{} queued, {} running, {} pending purges", hsm["queued"].dump(), hsm["running"].dump(),
                               hsm["pending_purges"].dump())},
      {"Oldest wait", DescribeWait(hsm["oldest_wait"])},
      {"Restores", format_outcomes("restores")},
      {"Archives", format_outcomes("archives")},
      {"Leases", fmt::format("{} granted, {} revocations sent", status["locks"]["granted"].dump(),
                             status["locks"]["revocations_sent"].dump())},
      {"Fast tier", fmt::format("{} resident and {} available of {}; {} on all replicas",
                                FormatBytes(fast_tier["resident_bytes"]), FormatBytes(fast_tier["available_bytes"]),
                                FormatBytes(fast_tier["capacity"]), FormatBytes(status["data"]["bytes_used"]))},
      {"Archive", fmt::format("{} objects, {} stored, {} read, {} volume mounts", archive["objects"].dump(),
                              FormatBytes(archive["bytes_stored"]), FormatBytes(archive["bytes_read"]),
                              archive["volume_mounts"].dump())}};
  for (const Json& node : status["nodes"]) {
    if (std::ranges::count(status["slow_nodes"], node["name"]) == 0) continue;
    rows.push_back(
        {node["impairment"] == GetImpairmentName(pb::IMPAIRMENT_FULL_DISK) ? "Full disk" : "Slow node",
         fmt::format("{} leaves {} to its peers: {}", node["name"].get<std::string>(),
                     node["role"] == "meta" ? "leadership" : "work", node["impairment"].get<std::string>())});
  }
  for (const Json& node : status["nodes"]) {
    if (node.contains("storage_error")) {
      rows.push_back({"Storage error", fmt::format("{}: {}", node["name"].get<std::string>(),
                                                   node["storage_error"].get<std::string>())});
    }
    for (const Json& error : node.value("disk_errors", Json::array()))
      rows.push_back({"Disk error", fmt::format("{}: {}", node["name"].get<std::string>(), error.get<std::string>())});
    if (!node.contains("last_write_error")) continue;
    rows.push_back({"Write error", fmt::format("{} cannot store copies: {}", node["name"].get<std::string>(),
                                               node["last_write_error"].get<std::string>())});
  }
  std::ranges::move(ListMaintenanceRows(maintenance), std::back_inserter(rows));
  for (const Json& shard : status["disputed_shards"]) {
    rows.push_back({"DISPUTED", fmt::format("the replicas of shard {} differ or are corrupt, and no majority decides; "
                                            "see the runbook",
                                            shard.dump())});
  }
  for (const Json& name : status["slow_clients"]) {
    rows.push_back({"Slow client", name.get<std::string>() + " answers late, and gets no leases"});
  }
  if (const Json& limits = archive["limits"]; !limits.is_null()) {
    if (limits["bandwidth"] == 0) {
      rows.push_back(
          {"Spool", fmt::format("{} to store, {} cached, {} recalls pending", FormatBytes(archive["spooled_bytes"]),
                                FormatBytes(archive["cached_bytes"]), archive["pending_recalls"].dump())});
    }
    rows.push_back(
        {"Drives", limits["bandwidth"] == 0
                       ? fmt::format("{} of {} busy", busy_count, archive["drives"].size())
                       : fmt::format("{} of {} busy; {} a mount, {}/s each", busy_count, archive["drives"].size(),
                                     FormatDuration(Duration(limits["mount_latency_ns"].get<int64_t>())),
                                     FormatBytes(limits["bandwidth"]))});
  }
  if (fast_tier["pinned_bytes"] != 0) {
    std::vector<std::string> shares;
    for (const Json& pin : fast_tier["pins"])
      shares.push_back(pin["user"].get<std::string>() + " " + FormatBytes(pin["bytes"]));
    rows.push_back(
        {"Pinned", fmt::format("{}: {}", FormatBytes(fast_tier["pinned_bytes"]), absl::StrJoin(shares, ", "))});
  }
  if (archive["dead_bytes"] != 0 || archive["volumes_to_repack"] != 0) {
    rows.push_back(
        {"Repack", fmt::format("{} dead; {} volumes queued with {} to move, {} with an error",
                               FormatBytes(archive["dead_bytes"]), archive["volumes_to_repack"].dump(),
                               FormatBytes(archive["bytes_to_repack"]), archive["volumes_with_repack_error"].dump())});
  }
  if (status["data"]["lost_chunks"] != 0 || archive["lost_copies"] != 0) {
    rows.push_back(
        {"LOST", fmt::format("{} chunk replicas and {} archive copies cannot be rebuilt; `firn fsck` lists them",
                             status["data"]["lost_chunks"].dump(), archive["lost_copies"].dump())});
  }
  if (status["data"]["quarantined_chunks"] != 0 || archive["quarantined_copies"] != 0) {
    rows.push_back(
        {"Quarantine", fmt::format("{} chunk replicas and {} archive copies that no shard names",
                                   status["data"]["quarantined_chunks"].dump(), archive["quarantined_copies"].dump())});
  }
  PrintTable(rows);
}

void PrintShards(const Json& shards) {
  std::vector<std::vector<std::string>> rows = {{"SHARD", "LEADER", "FILES", "REPLICAS", "LAG", "STATE"}};
  for (const Json& shard : shards) {
    std::vector<std::string> replicas;
    uint64_t lag = 0;
    for (const Json& replica : shard["replicas"]) {
      lag = std::max(lag, replica.value("lag", uint64_t{0}));
      const char* note = replica["reachable"] ? "(catching up)" : "(unreachable)";
      replicas.push_back(replica["node"].get<std::string>() + (replica.value("current", false) ? "" : note));
    }
    const bool is_serving = !shard["leader"].is_null();
    rows.push_back({shard["id"].dump(), is_serving ? shard["leader"] : "", is_serving ? shard["files"].dump() : "",
                    absl::StrJoin(replicas, " "), std::to_string(lag), is_serving ? "serving" : shard["wait_reason"]});
  }
  PrintTable(rows);
}

void PrintDrives(const Json& drives) {
  std::vector<std::vector<std::string>> rows = {{"DRIVE OF", "STATE", "VOLUME", "POSITION"}};
  for (const Json& drive : drives) {
    if (drive["volume"] == 0) continue;
    rows.push_back({drive["node"], drive["state"], drive["volume"].dump(), FormatBytes(drive["position"])});
  }
  if (rows.size() == 1) return;
  std::cout << '\n';
  PrintTable(rows);
}

std::string DescribeStorage(const auto& node, uint64_t item_count, std::string_view items, uint64_t lost_count) {
  const std::optional<uint64_t> repair_count = CountRepairs(node);
  const std::string repairs = repair_count ? fmt::format("{} to repair", *repair_count) : "comparing inventories";
  return fmt::format("{} of {} available, {} {}, {}, {} lost", FormatApproximateSize(node.available_bytes()),
                     FormatApproximateSize(node.total_bytes()), item_count, items, repairs, lost_count);
}

std::string DescribeNode(const pb::NodeReport& node) {
  if (node.has_error()) return "unreachable: " + node.error();
  if (node.has_meta()) return node.is_safe_to_restart() ? "safe to restart" : "not safe to restart: a shard would stop";
  if (node.has_data())
    return DescribeStorage(node.data(), node.data().chunk_count(), "chunks", node.data().lost_chunks());
  if (!node.has_archive()) return "running";
  return DescribeStorage(node.archive(), node.archive().copy_count(), "copies", node.archive().lost_copies());
}

}  // namespace

Json FormatStatusAsJson(const pb::StatusReport& report) {
  const Json counters =
      SumFields(report.shards(), [](const pb::ShardReport& shard) -> auto& { return shard.status().counters(); });
  const Json leaders = SumFields(report.shards(), &pb::ShardReport::status);
  Json hsm = {{"queued", counters["actions_queued"]}, {"running", counters["actions_running"]}};
  for (const char* name : {"restores_completed", "restores_cancelled", "restores_failed", "archives_completed",
                           "archives_cancelled", "archives_failed", "temporary_files", "pending_purges"}) {
    hsm[name] = counters[name];
  }
  hsm["oldest_wait"] = FormatOldestWait(report);
  Json status = {{"files", counters["files"]},
                 {"directories", counters["directories"]},
                 {"orphans", counters["orphans"]},
                 {"hsm", hsm},
                 {"locks",
                  {{"granted", leaders["leases_granted"]},
                   {"revocations_sent", leaders["revocations_sent"]},
                   {"open_handles", leaders["open_handles"]},
                   {"sessions", leaders["sessions"]}}},
                 {"fast_tier", FormatFastTier(report, counters)},
                 {"data", SumFields(report.nodes(), &pb::NodeReport::data)},
                 {"archive", FormatArchive(report, counters)},
                 {"slow_nodes", ListSlowNodes(report)},
                 {"slow_clients", ListSlowClients(report)},
                 {"disputed_shards", ListDisputedShards(report)},
                 {"maintenance", FormatMaintenanceAsJson(report.maintenance())},
                 {"cluster_id", report.cluster_id()},
                 {"unreachable_nodes", Json::array()}};
  for (const pb::ShardReport& shard : report.shards()) status["shards"].push_back(FormatShard(report, shard));
  for (const pb::NodeReport& node : report.nodes()) {
    status["nodes"].push_back(FormatNode(report, node));
    if (node.has_error()) status["unreachable_nodes"].push_back(node.name());
  }
  return status;
}

void PrintStatusAsText(const pb::StatusReport& report) {
  const Json status = FormatStatusAsJson(report);
  PrintTotals(status, report.maintenance());
  std::cout << '\n';
  PrintShards(status["shards"]);
  std::cout << '\n';
  std::vector<std::vector<std::string>> rows = {{"NODE", "ID", "ADDRESS", "STATE"}};
  for (const pb::NodeReport& node : report.nodes()) {
    rows.push_back({node.name(), std::to_string(node.id()), node.address(), DescribeNode(node)});
  }
  PrintTable(rows);
  PrintDrives(status["archive"]["drives"]);
}

}  // namespace firn
