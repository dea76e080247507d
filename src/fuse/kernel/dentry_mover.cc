#include "fuse/kernel/dentry_mover.h"

#include <unistd.h>

#include <thread>

#include <absl/cleanup/cleanup.h>

#include "runtime/worker_pool.h"

namespace firn {
namespace {

// The calling thread gets its own descriptor table, without /dev/fuse. Otherwise a mount that is killed during the call
// would keep its connection open, and wait for itself forever.
int AccessWithoutDescriptors(const std::filesystem::path& path, std::atomic<pid_t>& thread) {
  thread = gettid();
  const bool exists = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 && access(path.c_str(), F_OK) == 0;
  thread = -1;
  return exists ? 0 : errno;
}

}  // namespace

Task<int> DentryMover::MoveDentry(Node node, std::filesystem::path path) {
  const auto move = moves_.insert(moves_.end(), {.node = node, .fid = nodes_.GetFid(node)});
  const absl::Cleanup remove_move = [&] { moves_.erase(move); };
  const int error_number = co_await RunBlocking([path = std::move(path), thread = move->thread] {
    int result = 0;
    std::thread([&] { result = AccessWithoutDescriptors(path, *thread); }).join();
    return result;
  });
  co_return error_number == 0 && !move->is_confirmed ? ESTALE : error_number;
}

DentryMover::Move* DentryMover::FindMove(pid_t thread) {
  const auto move = std::ranges::find_if(moves_, [thread](const Move& move) { return *move.thread == thread; });
  return move != moves_.end() ? &*move : nullptr;
}

Node DentryMover::AddDirectory(pid_t thread, const EntryKey& key, Fid fid) {
  Move* move = FindMove(thread);
  if (move == nullptr || move->fid != fid || !nodes_.Contains(move->node)) return nodes_.AddDirectory(key, fid);
  move->new_key = key;
  nodes_.BeginMove(move->node, key);
  return move->node;
}

void DentryMover::RecordAccess(pid_t thread, Node node) {
  Move* move = FindMove(thread);
  if (move == nullptr || move->node != node || !move->new_key) return;
  nodes_.EndMove(node, *move->new_key);
  move->is_confirmed = true;
}

}  // namespace firn
