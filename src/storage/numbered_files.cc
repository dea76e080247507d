#include "storage/numbered_files.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <tuple>

#include "io/event_loop.h"
#include "io/notifier.h"

namespace firn {
namespace {

constexpr int kDirectoryShift = 12;
constexpr int kRemovalPauseFactor = 9;  // As a multiple of the time that the removal took.

std::optional<uint64_t> ParseNumber(const std::string& name) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number, 16);
  if (error != std::errc() || end != name.data() + name.size()) return std::nullopt;
  return number;
}

}  // namespace

std::string NumberedFiles::GetDirectory(uint64_t number) const {
  return fmt::format("{}/{:013x}", root_, number >> kDirectoryShift);
}

std::string NumberedFiles::GetPath(uint64_t number) const {
  return fmt::format("{}/{:016x}", GetDirectory(number), number);
}

Task<Result<std::vector<uint64_t>>> NumberedFiles::List(uint64_t first) {
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(root_));
  const Result<std::vector<std::string>> directories = co_await disk_.ListDirectory(root_);
  FIRN_CO_RETURN_IF_ERROR(directories);
  std::vector<uint64_t> numbers;
  for (const std::string& directory : *directories) {
    if (ParseNumber(directory) < first >> kDirectoryShift) continue;
    const Result<std::vector<std::string>> names = co_await disk_.ListDirectory(root_ + "/" + directory);
    FIRN_CO_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const std::optional<uint64_t> number = ParseNumber(name); number >= first) numbers.push_back(*number);
    }
  }
  co_return numbers;
}

Task<Result<std::shared_ptr<File>>> NumberedFiles::Create(uint64_t number) {
  if (const std::string directory = GetDirectory(number); directory != created_directory_) {
    FIRN_CO_RETURN_IF_ERROR(co_await disk_.CreateDirectory(directory));
    created_directory_ = directory;
  }
  Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(GetPath(number), Disk::OpenMode::kCreate);
  if (!file.ok()) created_directory_.clear();
  co_return file;
}

Task<Status> NumberedFiles::SyncName(uint64_t number) { return disk_.SyncDirectory(GetDirectory(number)); }

Task<Result<std::shared_ptr<File>>> NumberedFiles::Open(uint64_t number) {
  if (const auto entry = open_files_.find(number); entry != open_files_.end()) co_return entry->second;
  const uint64_t removal_count = removal_count_;
  Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(GetPath(number), GetOpenMode(number));
  // A removed file that stayed open would keep its space.
  if (!file.ok() || removal_count != removal_count_) co_return file;
  if (GetOpenMode(number) == Disk::OpenMode::kReadOnly) co_return file;
  if (open_files_.size() >= max_open_count_) {
    open_files_.erase(std::next(open_files_.begin(), static_cast<int>(GetRandom() % max_open_count_)));
  }
  open_files_[number] = *file;
  co_return file;
}

Task<Result<std::string>> NumberedFiles::Read(uint64_t number, uint64_t offset, uint64_t length, ReadSource source) {
  const Result<std::shared_ptr<File>> file = co_await Open(number);
  if (file.code() == pb::NOT_FOUND) co_return Status(pb::CORRUPTED, fmt::format("{} is missing", GetPath(number)));
  FIRN_CO_RETURN_IF_ERROR(file);
  Task<Result<std::string>> read =
      source == ReadSource::kMedium ? (*file)->ReadFromMedium(offset, length) : (*file)->Read(offset, length);
  Result<std::string> data = co_await read;
  if (!data.ok() || data->size() == length) co_return data;
  co_return Status(pb::CORRUPTED, fmt::format("{} ends before offset {}", GetPath(number), offset + length));
}

Task<Result<uint64_t>> NumberedFiles::GetSize(uint64_t number) {
  const Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(GetPath(number), GetOpenMode(number));
  if (file.code() == pb::NOT_FOUND) co_return uint64_t{0};
  FIRN_CO_RETURN_IF_ERROR(file);
  co_return co_await (*file)->GetSize();
}

Task<Status> NumberedFiles::RemoveName(uint64_t number) {
  // Closed first, so that the I/O thread, not the event loop, frees the blocks.
  open_files_.erase(number);
  const Status status = co_await disk_.RemoveFile(GetPath(number));
  open_files_.erase(number);
  ++removal_count_;
  co_return status;
}

Task<std::map<uint64_t, Status>> NumberedFiles::Remove(std::vector<uint64_t> numbers, TimePoint pacing_deadline) {
  std::map<uint64_t, Status> errors;
  std::map<std::string, std::vector<uint64_t>> numbers_by_directory;
  for (uint64_t number : numbers) {
    const TimePoint start = GetNow();
    const Status status = co_await RemoveName(number);
    if (!status.ok() && status.code() != pb::NOT_FOUND) errors.emplace(number, status);
    numbers_by_directory[GetDirectory(number)].push_back(number);
    if (const TimePoint now = GetNow(); now < pacing_deadline) {
      co_await SleepUntil(std::min(now + kRemovalPauseFactor * (now - start), pacing_deadline));
    }
  }
  for (const auto& [directory, directory_numbers] : numbers_by_directory) {
    const Status status = co_await disk_.SyncDirectory(directory);
    if (status.ok() || status.code() == pb::NOT_FOUND) continue;
    for (uint64_t number : directory_numbers) errors.emplace(number, status);
  }
  co_return errors;
}

Task<Status> TruncateOnError(Status status, File& file, uint64_t durable_size) {
  if (!status.ok()) std::ignore = co_await file.Truncate(durable_size);
  co_return status;
}

}  // namespace firn
