#include "admin/link_check.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/escape.h"
#include "common/partitions.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr size_t kMaxSuspectCount = 1 << 18;
constexpr size_t kMaxConcurrentReads = 64;

// A scan can see one half of a cross-shard transaction, so a fault must show after each of these delays.
constexpr auto kConfirmationDelays = std::to_array<Duration>({0ms, 250ms, 1s});

// What one scan found out about one FID.
struct Evidence {
  std::optional<pb::Attributes> before;
  std::optional<pb::Attributes> after;
  uint64_t name_count = 0;
  uint64_t entry_count = 0;  // Of entries whose parent it is.
  uint64_t subdirectory_count = 0;
  std::string example_name;
  std::string contradicting_name;  // One whose type or parent is not the inode's.
  // For a hidden partition: its partition_hash, and that of its directory if that lists it.
  uint64_t partition_hash = 0;
  std::optional<uint64_t> directory_hash;
};
using EvidenceMap = std::map<Fid, Evidence>;

void CollectPartitionEvidence(const pb::ScanShardResponse::Inode& record, EvidenceMap& evidence_by_fid) {
  const pb::Attributes& inode = record.attributes();
  if (inode.is_partition()) {
    if (evidence_by_fid.contains(inode.fid())) evidence_by_fid[inode.fid()].partition_hash = record.partition_hash();
    return;
  }
  for (const Fid partition : ListHiddenPartitions(inode.fid(), inode.partitions())) {
    if (evidence_by_fid.contains(partition)) evidence_by_fid[partition].directory_hash = record.partition_hash();
  }
}

void CollectEvidence(const pb::ScanShardResponse& page, EvidenceMap& evidence_by_fid) {
  for (const auto& record : page.inodes()) CollectPartitionEvidence(record, evidence_by_fid);
  for (const auto& record : page.entries()) {
    const pb::DirectoryEntry& entry = record.entry();
    if (const auto parent = evidence_by_fid.find(record.parent()); parent != evidence_by_fid.end()) {
      ++parent->second.entry_count;
      if (entry.type() == S_IFDIR) ++parent->second.subdirectory_count;
    }
    const auto found = evidence_by_fid.find(entry.fid());
    if (found == evidence_by_fid.end()) continue;
    Evidence& evidence = found->second;
    ++evidence.name_count;
    evidence.example_name = fmt::format("\"{}\" in directory {:#x}", EscapeName(entry.name()), record.parent());
    const std::optional<pb::Attributes>& inode = evidence.before;
    if (inode && (entry.type() != (inode->mode() & S_IFMT) ||
                  (entry.type() == S_IFDIR && GetDirectoryFid(record.parent()) != inode->parent()))) {
      evidence.contradicting_name = evidence.example_name;
    }
  }
}

// Every change to the names of an inode, or to the entries of a directory, sets its ctime.
bool HasChanged(const Evidence& evidence) {
  if (!evidence.before || !evidence.after) return evidence.before.has_value() != evidence.after.has_value();
  return evidence.before->ctime() != evidence.after->ctime() ||
         evidence.before->link_count() != evidence.after->link_count() ||
         evidence.before->partition_version() != evidence.after->partition_version();
}

// Empty if there is no fault.
std::string DescribeFault(const Evidence& evidence) {
  if (!evidence.before) {
    if (evidence.directory_hash) return "does not exist, but is a partition of a split directory";
    if (evidence.name_count != 0) return fmt::format("does not exist, but {} names it", evidence.example_name);
    return evidence.entry_count == 0 ? "" : fmt::format("does not exist, but has {} entries", evidence.entry_count);
  }
  const pb::Attributes& inode = *evidence.before;
  if (inode.is_partition() && evidence.directory_hash != evidence.partition_hash) {
    return fmt::format("is a partition of directory {:#x}, which {}", inode.parent(),
                       evidence.directory_hash ? "has other permissions or another layout" : "does not list it");
  }
  if (evidence.name_count != GetExpectedNameCount(inode)) {
    return fmt::format("has {} names instead of {}{}", evidence.name_count, GetExpectedNameCount(inode),
                       evidence.name_count == 0 ? "" : ", such as " + evidence.example_name);
  }
  if (!evidence.contradicting_name.empty()) {
    return fmt::format("has mode {:#o} and parent {:#x}, which contradicts {}", inode.mode(), inode.parent(),
                       evidence.contradicting_name);
  }
  if (!S_ISDIR(inode.mode())) {
    return evidence.entry_count == 0 ? "" : fmt::format("is not a directory, but has {} entries", evidence.entry_count);
  }
  if (inode.link_count() == 2 + evidence.subdirectory_count) return "";
  return fmt::format("has link count {}, but {} subdirectories", inode.link_count(), evidence.subdirectory_count);
}

Task<> ReadIntoSlot(FsckContext& context, Fid fid, std::optional<pb::Attributes>& slot, bool& has_failed) {
  Result<std::optional<pb::Attributes>> inode = co_await ReadInode(context, fid);
  if (inode.ok()) {
    slot = *std::move(inode);
  } else {
    AddScanError(context, GetShard(fid), inode.status());
    has_failed = true;
  }
}

Task<bool> ReadInodes(FsckContext& context, EvidenceMap& evidence_by_fid,
                      std::optional<pb::Attributes> Evidence::* field) {
  bool has_failed = false;
  TaskScope reads;
  for (auto& [fid, evidence] : evidence_by_fid) {
    co_await reads.WaitUntilAtMost(kMaxConcurrentReads - 1);
    if (has_failed) break;
    reads.Spawn(ReadIntoSlot(context, fid, evidence.*field, has_failed));
  }
  co_await reads.WaitUntilAtMost(0);
  co_return !has_failed;
}

}  // namespace

void LinkCheck::AddSuspect(Fid fid) {
  if (suspects_.size() < kMaxSuspectCount) suspects_.insert(fid);
}

Task<> LinkCheck::ReportFaults() {
  const auto scan = [this](LinkSums::PageVisitor visitor) { return ScanNamespace(context_, std::move(visitor)); };
  if (co_await sums_.FindUnbalancedFids(scan, std::bind_front(&LinkCheck::AddSuspects, this)))
    co_await ConfirmSuspects();
}

Task<bool> LinkCheck::AddSuspects(std::vector<Fid> fids) {
  for (const Fid fid : fids) {
    if (suspects_.size() == kMaxSuspectCount && !co_await ConfirmSuspects()) co_return false;
    suspects_.insert(fid);
  }
  co_return true;
}

// If an inode is the same before and after a scan, the scan has seen exactly its entries.
Task<bool> LinkCheck::ConfirmSuspects() {
  std::map<Fid, std::string> faults;
  for (Fid fid : std::exchange(suspects_, {})) faults[fid];
  for (const Duration delay : kConfirmationDelays) {
    if (faults.empty()) break;
    co_await Sleep(delay);
    EvidenceMap evidence_by_fid;
    for (const auto& [fid, fault] : std::exchange(faults, {})) evidence_by_fid[fid];
    const auto collect = [&](const pb::ScanShardResponse& page) { CollectEvidence(page, evidence_by_fid); };
    if (!co_await ReadInodes(context_, evidence_by_fid, &Evidence::before)) co_return false;
    if (!co_await ScanNamespace(context_, collect)) co_return false;
    if (!co_await ReadInodes(context_, evidence_by_fid, &Evidence::after)) co_return false;
    for (const auto& [fid, evidence] : evidence_by_fid) {
      std::string fault = HasChanged(evidence) ? "" : DescribeFault(evidence);
      if (!fault.empty()) faults[fid] = std::move(fault);
    }
  }
  for (const auto& [fid, fault] : faults) context_.AddError(fmt::format("inode {:#x} {}", fid, fault), fid);
  co_return true;
}

}  // namespace firn
