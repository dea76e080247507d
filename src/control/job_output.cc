#include "control/job_output.h"

#include <vector>

#include <absl/strings/str_join.h>

#include "common/limits.h"
#include "control/framing.h"

namespace firn {
namespace {

constexpr size_t kMaxBufferedSize = 256 * kKiB;

}  // namespace

std::string TargetPath::GetRelativePath() const {
  std::vector<absl::string_view> names;
  for (const TargetPath* node = this; !node->IsTarget(); node = node->parent.get()) names.emplace_back(node->name);
  return absl::StrJoin(names.rbegin(), names.rend(), "/");
}

void JobOutput::AddEvent(const pb::JobEvent& event) {
  AppendFrame(buffer_, event);
  if (GetSize() >= kControlPayloadSize) reader_notifier_.NotifyAll();
}

void JobOutput::AddFileEvent(const TargetPath& path, pb::FileEvent event) {
  event.set_target_index(path.target_index);
  event.set_relative_path(path.GetRelativePath());
  pb::JobEvent wrapper;
  *wrapper.mutable_file() = std::move(event);
  AddEvent(wrapper);
}

void JobOutput::AddError(const TargetPath& path, ErrorCode code, std::string message) {
  pb::FileEvent event;
  event.set_error(code);
  event.set_error_message(std::move(message));
  AddFileEvent(path, std::move(event));
}

Task<> JobOutput::WaitForSpace() {
  while (GetSize() >= kMaxBufferedSize) co_await space_notifier_.Wait();
}

std::string JobOutput::TakeBytes(size_t max_size) {
  std::string bytes = buffer_.substr(read_offset_, max_size);
  read_offset_ += bytes.size();
  if (read_offset_ >= GetSize()) buffer_.erase(0, std::exchange(read_offset_, 0));
  if (GetSize() < kMaxBufferedSize / 2) space_notifier_.NotifyAll();
  return bytes;
}

}  // namespace firn
