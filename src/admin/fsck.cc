#include "admin/fsck.h"

#include <algorithm>

#include "admin/fsck_context.h"
#include "admin/path_resolver.h"
#include "common/escape.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr int kMaxMessageCount = 1000;

}  // namespace

FsckContext::FsckContext(Network& network, const ClusterConfig& config, FsckOptions options)
    : network_(network), options_(std::move(options)), router_(network, config) {
  for (ShardId shard = kFirstShard; router_.HasShard(shard); ++shard) shards_.push_back(shard);
}

std::string FsckContext::GetNodeName(NodeId node) const {
  const pb::MapNode* found = FindNode(*map_, node);
  return found != nullptr ? found->name() : fmt::format("node {}", node);
}

void FsckContext::AddError(std::string message, Fid fid) {
  AddMessage(*report_.mutable_errors(), std::move(message), fid);
}

void FsckContext::AddDetail(std::string message, Fid fid) {
  AddMessage(*report_.mutable_details(), std::move(message), fid);
}

void FsckContext::AddMessage(google::protobuf::RepeatedPtrField<std::string>& messages, std::string message, Fid fid) {
  if (messages.size() > kMaxMessageCount || std::ranges::count(messages, message) != 0) return;
  const bool is_omitted = messages.size() == kMaxMessageCount;
  messages.Add(is_omitted ? "further messages are omitted" : std::move(message));
  if (fid != 0 && !is_omitted) messages_by_fid_[fid].push_back(&*messages.rbegin());
}

Task<> FsckContext::AppendPaths() {
  std::vector<Fid> fids;
  fids.reserve(messages_by_fid_.size());
  for (const auto& [fid, messages] : messages_by_fid_) fids.push_back(fid);
  for (const auto& [fid, file] : co_await ResolvePaths(router_, std::move(fids))) {
    if (file.paths.empty()) continue;
    const std::string suffix =
        fmt::format("; path{}: /{}", file.name_count > 1 ? fmt::format(" (1 of {})", file.name_count) : "",
                    EscapeName(file.paths.front().path));
    for (std::string* message : messages_by_fid_.at(fid)) *message += suffix;
  }
}

Task<pb::FsckReport> RunFsck(Network& network, const ClusterConfig& config, FsckOptions options) {
  co_await MapClient(network, config).FetchLatestMap();
  FsckContext context(network, config, std::move(options));
  TaskScope checks;
  for (const auto check : {CheckNamespace, CheckChunks, CheckArchiveObjects}) checks.Spawn(check(context));
  co_await checks.WaitUntilAtMost(0);
  co_await context.AppendPaths();
  co_return std::move(context.GetReport());
}

bool IsClean(const pb::FsckReport& report) {
  return report.errors().empty() && report.leaked_temporary_files() == 0 && report.leaked_chunks() == 0 &&
         report.missing_chunks() == 0 && report.leaked_archive_objects() == 0 && report.missing_archive_objects() == 0;
}

}  // namespace firn
