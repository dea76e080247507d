#include "sim/cluster/usage_model.h"

#include <span>

#include "common/partitions.h"
#include "sim/cluster/violation.h"

namespace firn::sim {

using meta::Table;

void UsageModel::CheckUsage(ShardId shard) {
  const ShardMirror& mirror = GetMirror(shard);
  const pb::UsageHeader header = mirror.GetHeader().usage();
  std::map<Owner, Totals>& expected = totals_[shard] = {};
  mirror.ScanTable(Table::kInode, [&](std::string_view key, std::string_view /*value*/) {
    const pb::Inode inode = *mirror.FindInode(meta::GetKeyInteger(key, 0));
    const pb::Attributes& file = inode.attributes();
    if (file.fid() >= header.count_cursor() || (file.link_count() == 0 && !inode.is_charged_orphan())) return;
    if (file.is_partition()) return;
    Totals& totals = expected[{file.uid(), file.gid(), file.project()}];
    ++totals.files;
    totals.bytes += S_ISREG(file.mode()) ? static_cast<int64_t>(file.size()) : 0;
    totals.resident_bytes += S_ISREG(file.mode()) ? static_cast<int64_t>(inode.resident_bytes()) : 0;
  });

  std::map<Owner, Totals> stored;
  const auto load = [&stored](const pb::OwnerUsage& record) {
    stored[{record.uid(), record.gid(), record.project()}] = {record.files(), record.bytes(), record.resident_bytes()};
  };
  mirror.ScanTable(Table::kUsage,
                   [&](std::string_view /*key*/, std::string_view value) { load(ParseStored<pb::OwnerUsage>(value)); });
  std::ranges::for_each(header.recent(), load);
  std::erase_if(stored, [](const auto& item) { return item.second == Totals(); });
  if (stored != expected)
    ReportViolation("the usage of shard {} differs from its inodes: {}", shard, header.ShortDebugString());
}

void UsageModel::CheckEnforcement(ShardId shard, const Operation& call, uint64_t new_size, ErrorCode error) const {
  const bool is_creation = call.kind == OperationKind::kCreate;
  if ((error != pb::OK && error != pb::QUOTA_EXCEEDED) || (!is_creation && !IsContentChange(call.kind))) return;
  const pb::Inode inode =
      GetMirror(shard).FindInode(is_creation ? GetPartitionFid(call.parent, shard) : call.fid).value();
  const pb::Attributes& file = inode.attributes();
  const bool is_charged = file.link_count() != 0 || inode.is_charged_orphan();
  const uint64_t added_bytes = is_creation || new_size <= file.size() ? 0 : new_size - (is_charged ? file.size() : 0);
  const Owner owner{0, is_creation ? call.id : file.gid(), file.project()};

  bool exceeds_quota = false;
  for (const auto& [account, quota] : ReadQuotas(shard)) {
    if (!owner.HasAccount(account)) continue;
    const Totals own = GetTotals(shard, account);
    const auto exceeds = [](uint64_t limit, uint64_t used, uint64_t added) {
      return limit != 0 && added != 0 && used + added > limit;
    };
    exceeds_quota |= exceeds(quota.limits().files(), own.files + quota.other_usage().files(), is_creation ? 1 : 0) ||
                     exceeds(quota.limits().bytes(), own.bytes + quota.other_usage().bytes(), added_bytes);
  }
  if (exceeds_quota != (error == pb::QUOTA_EXCEEDED)) {
    ReportViolation("{} its quotas: {}", exceeds_quota ? "applied beyond" : "refused within", call.ToString());
  }
}

void UsageModel::RecordProject(const pb::Inode& inode, TimePoint now) {
  const pb::Attributes& attributes = inode.attributes();
  std::multiset<Fid> parents(inode.parents().begin(), inode.parents().end());
  auto& versions = parent_changes_[attributes.fid()];
  if (versions.empty() || versions.back().second != parents) versions.emplace_back(now, std::move(parents));
  auto& changes = project_changes_[attributes.fid()];
  if (changes.empty() || changes.back().second != attributes.project()) changes.emplace_back(now, attributes.project());
}

std::set<Fid> UsageModel::ListProjects(Fid fid, const Operation& call) const {
  std::set<Fid> projects;
  for (const auto& [partition, changes] : project_changes_) {
    if (GetDirectoryFid(partition) != fid) continue;
    std::set<Fid> partition_projects;
    for (const auto& [time, project] : changes) {
      if (time < call.start) partition_projects.clear();
      if (time <= call.end) partition_projects.insert(project);
    }
    projects.merge(partition_projects);
  }
  return projects;
}

std::set<Fid> UsageModel::ListProjectsOfNames(const Operation& call) const {
  const auto& versions = parent_changes_.at(call.fid);
  // The link is at the latest the last change during the call that has added its directory.
  size_t end_index = versions.size();
  for (size_t index = 1; index < versions.size(); ++index) {
    const auto& [time, parents] = versions[index];
    const bool adds_parent = parents.count(call.parent) > versions[index - 1].second.count(call.parent);
    if (time >= call.start && time <= call.end && adds_parent) end_index = index;
  }
  std::set<Fid> projects;
  for (const auto& [time, parents] : std::span(versions).first(end_index)) {
    if (time < call.start) projects.clear();
    if (time > call.end) break;
    for (const Fid parent : parents) {
      if (project_changes_.contains(parent)) projects.merge(ListProjects(parent, call));
    }
  }
  return projects;
}

// The two inodes may be on different shards, which read their projects at different instants.
void UsageModel::CheckProjects(const Operation& call) const {
  const bool is_link = call.kind == OperationKind::kLink;
  if (call.code != pb::CROSS_PROJECT && (call.code != pb::OK || !is_link)) return;
  std::set<Fid> source = ListProjects(is_link ? call.fid : call.parent, call);
  const std::set<Fid> target = ListProjects(is_link ? call.parent : call.target_parent, call);
  if (call.code == pb::CROSS_PROJECT && source.size() == 1 && source == target)
    ReportViolation("refused within one project: {}", call.ToString());
  if (call.code == pb::OK) source.merge(ListProjectsOfNames(call));
  if (call.code == pb::OK && std::ranges::find_first_of(source, target) == source.end())
    ReportViolation("linked across projects: {}", call.ToString());
}

std::string UsageModel::DescribeUnfinishedWork(ShardId shard_count) const {
  for (ShardId shard = kFirstShard; shard <= shard_count; ++shard) {
    if (GetMirror(shard).CountRecords(Table::kPropagation) != 0)
      return fmt::format("shard {} has a propagation", shard);
    if (std::string problem = DescribeWrongProject(shard) + DescribeWrongQuota(shard, shard_count); !problem.empty())
      return problem;
  }
  return {};
}

std::string UsageModel::DescribeWrongProject(ShardId shard) const {
  std::string problem;
  GetMirror(shard).ScanTable(Table::kDirectoryLayout, [&](std::string_view key, std::string_view /*value*/) {
    const auto get_project = [this](Fid fid) {
      return GetMirror(GetShard(fid)).FindInode(fid).value_or(pb::Inode()).attributes().project();
    };
    const Fid partition = meta::GetKeyInteger(key, 0);
    if (get_project(partition) != get_project(GetDirectoryFid(partition)))
      problem = fmt::format("partition {} is not in the project of its directory", FormatFid(partition));
  });
  GetMirror(shard).ScanTable(Table::kEntry, [&](std::string_view key, std::string_view value) {
    const Fid fid = meta::ShardState::DecodeEntry(key, value).fid();
    const Fid expected =
        GetMirror(shard).FindInode(meta::GetKeyInteger(key, 0)).value_or(pb::Inode()).attributes().project();
    const pb::Attributes attributes = GetMirror(GetShard(fid)).FindInode(fid).value_or(pb::Inode()).attributes();
    const Fid project = attributes.project();
    const bool has_other_names = S_ISREG(attributes.mode()) && attributes.link_count() > 1;
    if (project == expected || project == fid || (has_other_names && project != 0)) return;
    problem = fmt::format("inode {} is in project {}, and its directory in {}", FormatFid(fid), FormatFid(project),
                          FormatFid(expected));
  });
  return problem;
}

std::string UsageModel::DescribeWrongQuota(ShardId shard, ShardId shard_count) const {
  std::map<Account, pb::Quota> expected = ReadQuotas(kFirstShard);
  const std::map<Account, pb::Quota> quotas = ReadQuotas(shard);
  if (quotas.size() != expected.size())
    return fmt::format("shard {} has {} quotas, expected {}", shard, quotas.size(), expected.size());
  for (const auto& [account, quota] : quotas) {
    Totals error{quota.other_usage().files(), quota.other_usage().bytes()};
    for (ShardId other = kFirstShard; other <= shard_count; ++other) {
      const Totals totals = other == shard ? Totals() : GetTotals(other, account);
      error = {error.files - totals.files, error.bytes - totals.bytes};
    }
    if (error != Totals() || quota.limits().SerializeAsString() != expected[account].limits().SerializeAsString()) {
      return fmt::format("shard {} has the outdated quota {}", shard, quota.ShortDebugString());
    }
  }
  return {};
}

std::map<Account, pb::Quota> UsageModel::ReadQuotas(ShardId shard) const {
  std::map<Account, pb::Quota> quotas;
  GetMirror(shard).ScanTable(Table::kQuota, [&](std::string_view /*key*/, std::string_view value) {
    const auto quota = ParseStored<pb::Quota>(value);
    quotas[Account::FromProto(quota.account())] = quota;
  });
  return quotas;
}

UsageModel::Totals UsageModel::GetTotals(ShardId shard, const Account& account) const {
  Totals sum;
  if (!totals_.contains(shard)) return sum;
  for (const auto& [owner, totals] : totals_.at(shard)) {
    if (owner.HasAccount(account)) sum = {sum.files + totals.files, sum.bytes + totals.bytes};
  }
  return sum;
}

}  // namespace firn::sim
