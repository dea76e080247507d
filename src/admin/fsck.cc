#include "admin/fsck.h"

#include <algorithm>

#include "admin/fsck_context.h"
#include "io/task_scope.h"

namespace firn {
namespace {

constexpr int kMaxMessageCount = 1000;

void AddMessage(google::protobuf::RepeatedPtrField<std::string>& messages, std::string message) {
  if (messages.size() > kMaxMessageCount || std::ranges::count(messages, message) != 0) return;
  messages.Add(messages.size() < kMaxMessageCount ? std::move(message) : "further messages are omitted");
}

}  // namespace

FsckContext::FsckContext(Network& network, const ClusterConfig& config, FsckOptions options)
    : network_(network), options_(std::move(options)), router_(network, config) {
  for (ShardId shard = kFirstShard; router_.HasShard(shard); ++shard) shards_.push_back(shard);
}

std::string FsckContext::GetNodeName(NodeId node) const {
  const pb::MapNode* found = FindNode(*map_, node);
  return found != nullptr ? found->name() : fmt::format("node {}", node);
}

void FsckContext::AddError(std::string message) { AddMessage(*report_.mutable_errors(), std::move(message)); }

void FsckContext::AddDetail(std::string message) { AddMessage(*report_.mutable_details(), std::move(message)); }

Task<pb::FsckReport> RunFsck(Network& network, const ClusterConfig& config, FsckOptions options) {
  co_await MapClient(network, config).FetchLatestMap();
  FsckContext context(network, config, std::move(options));
  TaskScope checks;
  for (const auto check : {CheckNamespace, CheckChunks, CheckArchiveObjects}) checks.Spawn(check(context));
  co_await checks.WaitUntilAtMost(0);
  co_return std::move(context.GetReport());
}

bool IsClean(const pb::FsckReport& report) {
  return report.errors().empty() && report.leaked_temporary_files() == 0 && report.leaked_chunks() == 0 &&
         report.missing_chunks() == 0 && report.leaked_archive_objects() == 0 && report.missing_archive_objects() == 0;
}

}  // namespace firn
