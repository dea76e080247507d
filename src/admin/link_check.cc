#include "admin/link_check.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>

#include <absl/container/btree_map.h>

#include "common/checksum.h"
#include "common/escape.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr uint64_t kMinBucketCount = 1 << 16;
constexpr uint64_t kInodesPerBucket = 1024;
constexpr uint64_t kMaxInodesPerPass = 4 << 20;  // About 100 MB.
constexpr size_t kMaxSuspectCount = 1 << 18;
constexpr size_t kMaxConcurrentReads = 64;

// A scan can see one half of a cross-shard transaction, so a fault must show after each of these delays.
constexpr auto kConfirmationDelays = std::to_array<Duration>({0ms, 250ms, 1s});

uint64_t HashFields(Fid fid, uint64_t type, Fid parent) {
  const std::array<uint64_t, 3> fields = {fid, type, parent};
  return ComputeHash(std::string_view(reinterpret_cast<const char*>(fields.data()), sizeof(fields)));
}

uint64_t HashName(Fid fid, uint32_t type, Fid parent) { return HashFields(fid, type, type == S_IFDIR ? parent : 0); }
uint64_t HashSubdirectory(Fid parent) { return HashFields(parent, 0, 0); }

uint32_t GetExpectedNameCount(const pb::Attributes& inode) {
  if (inode.fid() == kRootFid) return 0;
  return S_ISDIR(inode.mode()) ? 1 : inode.link_count();
}

// Over a consistent namespace, the terms of each FID add up to zero modulo 2^64.
void ForEachTerm(const pb::ScanShardResponse& page, FunctionRef<void(Fid fid, uint64_t term)> add_term) {
  for (const auto& record : page.inodes()) {
    const pb::Attributes& inode = record.attributes();
    uint64_t expected = GetExpectedNameCount(inode) * HashName(inode.fid(), inode.mode() & S_IFMT, inode.parent());
    if (S_ISDIR(inode.mode())) expected += (uint64_t{inode.link_count()} - 2) * HashSubdirectory(inode.fid());
    add_term(inode.fid(), -expected);
  }
  for (const auto& record : page.entries()) {
    const pb::DirectoryEntry& entry = record.entry();
    add_term(entry.fid(), HashName(entry.fid(), entry.type(), record.parent()));
    if (entry.type() == S_IFDIR) add_term(record.parent(), HashSubdirectory(record.parent()));
  }
}

// What one scan found out about one FID.
struct Evidence {
  std::optional<pb::Attributes> before;
  std::optional<pb::Attributes> after;
  uint64_t name_count = 0;
  uint64_t entry_count = 0;  // Of entries whose parent it is.
  uint64_t subdirectory_count = 0;
  std::string example_name;
  std::string contradicting_name;  // One whose type or parent is not the inode's.
};
using EvidenceMap = std::map<Fid, Evidence>;

void CollectEvidence(const pb::ScanShardResponse& page, EvidenceMap& evidence_by_fid) {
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
    if (inode && HashName(entry.fid(), entry.type(), record.parent()) !=
                     HashName(entry.fid(), inode->mode() & S_IFMT, inode->parent())) {
      evidence.contradicting_name = evidence.example_name;
    }
  }
}

// Every change to the names of an inode, or to the entries of a directory, sets its ctime.
bool HasChanged(const Evidence& evidence) {
  if (!evidence.before || !evidence.after) return evidence.before.has_value() != evidence.after.has_value();
  return evidence.before->ctime() != evidence.after->ctime() ||
         evidence.before->link_count() != evidence.after->link_count();
}

// Empty if there is no fault.
std::string DescribeFault(const Evidence& evidence) {
  if (!evidence.before) {
    if (evidence.name_count != 0) return fmt::format("does not exist, but {} names it", evidence.example_name);
    return evidence.entry_count == 0 ? "" : fmt::format("does not exist, but has {} entries", evidence.entry_count);
  }
  const pb::Attributes& inode = *evidence.before;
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

LinkCheck::LinkCheck(FsckContext& context, uint64_t estimated_inode_count)
    : context_(context), bucket_sums_(std::max(kMinBucketCount, estimated_inode_count / kInodesPerBucket)) {}

size_t LinkCheck::GetBucket(Fid fid) const { return HashFields(fid, 0, fid) % bucket_sums_.size(); }

void LinkCheck::AddPage(const pb::ScanShardResponse& page) {
  inode_count_ += page.inodes_size();
  ForEachTerm(page, [this](Fid fid, uint64_t term) { bucket_sums_[GetBucket(fid)] += term; });
}

void LinkCheck::AddSuspect(Fid fid) {
  if (suspects_.size() < kMaxSuspectCount) suspects_.insert(fid);
}

Task<> LinkCheck::ReportFaults() {
  const uint64_t buckets_per_pass = kMaxInodesPerPass / (inode_count_ / bucket_sums_.size() + 1);
  for (size_t first_bucket = 0, end_bucket = 0; first_bucket < bucket_sums_.size(); first_bucket = end_bucket) {
    uint64_t unbalanced_count = 0;
    for (; end_bucket < bucket_sums_.size() && unbalanced_count <= buckets_per_pass; ++end_bucket) {
      if (bucket_sums_[end_bucket] != 0) ++unbalanced_count;
    }
    if (unbalanced_count != 0 && !co_await FindSuspects(first_bucket, end_bucket)) co_return;
  }
  co_await ConfirmSuspects();
}

// Repeats the sums for each FID of the unbalanced buckets in the range.
Task<bool> LinkCheck::FindSuspects(size_t first_bucket, size_t end_bucket) {
  absl::btree_map<Fid, uint64_t> sums;
  const auto add_term = [&](Fid fid, uint64_t term) {
    const size_t bucket = GetBucket(fid);
    if (bucket < first_bucket || bucket >= end_bucket || bucket_sums_[bucket] == 0) return;
    const uint64_t sum = sums[fid] += term;
    if (sum == 0) sums.erase(fid);
  };
  if (!co_await ScanNamespace(context_, [&](const pb::ScanShardResponse& page) { ForEachTerm(page, add_term); })) {
    co_return false;
  }
  for (const auto& [fid, sum] : sums) {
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
