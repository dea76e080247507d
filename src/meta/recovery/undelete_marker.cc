#include "meta/recovery/undelete_marker.h"

#include "archive/undelete_marks.h"
#include "common/retry_delays.h"
#include "meta/recovery/path_restrictions.h"

namespace firn::meta {
namespace {

constexpr int kMarksPerBatch = 1024;
constexpr Duration kBatchDelay = 50ms;
constexpr Duration kStoreTimeout = 5s;
constexpr Duration kPathTimeout = 3s;

}  // namespace

pb::UndeleteMarks UndeleteMarker::ReadMarks(Fid after_fid) const {
  pb::UndeleteMarks marks;
  context_.GetState().Scan(MakeKey(Table::kUndeleteMark, after_fid + 1), GetPrefixEnd(MakeKey(Table::kUndeleteMark)),
                           [&](std::string_view /*key*/, std::string_view value) {
                             *marks.add_marks() = ParseStored<pb::UndeleteMark>(value);
                             return marks.marks_size() < kMarksPerBatch;
                           });
  return marks;
}

Task<pb::UndeleteMarks> UndeleteMarker::AddRestrictions(pb::UndeleteMarks marks) {
  const ShardState& state = context_.GetState();
  std::vector<pb::Undelete> requests;
  std::set<Fid> parents;
  for (pb::UndeleteMark& mark : *marks.mutable_marks()) {
    pb::Undelete& request = requests.emplace_back(ParseStored<pb::Undelete>(mark.request()));
    const std::shared_ptr<const pb::Inode> inode = state.GetSharedInode(mark.fid());
    if (inode && !inode->parents().empty() && std::ranges::count(inode->parents(), request.parent()) == 0) {
      request.set_parent(inode->parents(0));
      request.mutable_id()->clear_name();
    }
    parents.insert(request.parent());
  }
  const TimePoint deadline = GetNow() + kPathTimeout;
  PathRestrictionReader paths(context_.GetRouter(), deadline);
  // A mark with unknown restrictions is better than none.
  std::ignore = co_await paths.ReadPathsAndNames(std::move(parents), context_.GetRouter(), deadline);
  for (auto request = requests.begin(); pb::UndeleteMark & mark : *marks.mutable_marks()) {
    const std::shared_ptr<const pb::Inode> inode = context_.GetState().GetSharedInode(mark.fid());
    if (inode && std::ranges::count(inode->parents(), request->parent()) != 0) {
      const pb::Attributes& attributes = inode->attributes();
      mark.set_permissions_hash(ComputePermissionsHash(attributes));
      *mark.mutable_path_restrictions() =
          paths.FindRequiredRestrictions(request->parent(), request->id().name(), attributes.uid(), attributes.gid());
    } else {
      *mark.mutable_path_restrictions() = MakeUnknownRestrictions();
    }
    ++request;
  }
  co_return marks;
}

Task<bool> UndeleteMarker::FlushMarks() {
  const auto nodes = context_.GetRouter().GetMap().archive_nodes();
  if (nodes.empty() || !context_.CheckHistory().ok()) co_return false;
  Future<bool> outcome;
  int remaining_count = nodes.size();
  TaskScope flushes;
  for (const NodeId node : nodes) flushes.Spawn(FlushMarksTo(node, remaining_count, outcome));
  co_return co_await outcome.Take();
}

Task<> UndeleteMarker::FlushMarksTo(NodeId node, int& remaining_count, Future<bool> outcome) {
  bool is_stored = true;
  for (pb::UndeleteMarks marks = ReadMarks(0); is_stored && !marks.marks().empty();
       marks = ReadMarks(marks.marks().rbegin()->fid())) {
    marks = co_await AddRestrictions(std::move(marks));
    is_stored =
        (co_await CallNode(context_.GetNetwork(), {node}, methods::kStoreUndeleteMarks, marks, kStoreTimeout)).ok();
  }
  if (is_stored || --remaining_count == 0) outcome.Set(is_stored);
}

Task<> UndeleteMarker::Run() {
  while (true) {
    if (ReadMarks(0).marks().empty()) co_await mark_added_.Wait();
    co_await Sleep(kBatchDelay);
    // A pass goes on after a failure, so that the nodes that answer get all marks.
    bool has_failed = false;
    for (pb::UndeleteMarks marks = ReadMarks(0); !marks.marks().empty();
         marks = ReadMarks(marks.marks().rbegin()->fid()))
      has_failed |= !(co_await SendMarks(co_await AddRestrictions(marks))).ok();
    if (has_failed) co_await Sleep(kBackgroundRetryDelay);
  }
}

Task<Status> UndeleteMarker::SendMarks(const pb::UndeleteMarks& marks) {
  FIRN_CO_RETURN_IF_ERROR(context_.CheckHistory());
  std::vector<Task<Result<pb::Empty>>> calls;
  for (const NodeId node : context_.GetRouter().GetMap().archive_nodes())
    calls.push_back(CallNode(context_.GetNetwork(), {node}, methods::kStoreUndeleteMarks, marks, kStoreTimeout));
  for (const Result<pb::Empty>& response : co_await WhenAll(std::move(calls))) FIRN_CO_RETURN_IF_ERROR(response);
  pb::Command command;
  for (const pb::UndeleteMark& mark : marks.marks()) command.mutable_finish_undelete_marks()->add_fids(mark.fid());
  co_return (co_await context_.Execute(std::move(command))).status();
}

}  // namespace firn::meta
