#include "mover/unreadable_copies.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace firn::mover {
namespace {

constexpr Duration kConfirmTimeout = 5s;

}  // namespace

void UnreadableCopies::Add(std::shared_ptr<TemporaryFile> file, pb::ArchiveLocation location) {
  copies_.push_back({std::move(file), std::move(location)});
  if (copies_.size() == 1) tasks_.Spawn(ResolveCopies());
}

Task<> UnreadableCopies::ResolveCopies() {
  while (!copies_.empty()) {
    const size_t count = std::min<size_t>(copies_.size(), kMaxBatchSize);
    std::vector<pb::ArchiveObject> objects(count);
    for (size_t index = 0; index < count; ++index)
      objects[index] = copies_[index].file->claim->message().restore().object();
    const Result<std::vector<pb::CopyResult>> results =
        co_await archive_.ConfirmCopies(node_, std::move(objects), kConfirmTimeout);
    for (size_t index = 0; index < count; ++index, copies_.pop_front()) {
      const auto& [file, location] = copies_.front();
      pb::Completion completion;
      const pb::CopyResult* result = results.ok() ? &(*results)[index] : nullptr;
      if (result != nullptr && IsCopyLost(result->code())) {
        spdlog::warn("cannot read the copy of fid {:#x} in volume {}", file->claim->message().attempt().fid(),
                     location.volume());
        *completion.mutable_bad_copy() = location;
      } else if (result != nullptr && result->has_location() &&
                 (result->location().volume() != location.volume() ||
                  result->location().offset() != location.offset())) {
        *completion.mutable_moved_copy() = result->location();
      } else {
        completion.set_error(pb::UNAVAILABLE);
      }
      file->claim->Complete(std::move(completion));
    }
  }
}

}  // namespace firn::mover
