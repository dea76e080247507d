#include "common/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace firn {
namespace {

using ErrnoMapping = std::pair<ErrorCode, int>;

constexpr auto kErrnoMappings = std::to_array<ErrnoMapping>({
    {pb::OK, 0},
    {pb::NOT_FOUND, ENOENT},
    {pb::ALREADY_EXISTS, EEXIST},
    {pb::NOT_DIRECTORY, ENOTDIR},
    {pb::IS_DIRECTORY, EISDIR},
    {pb::NOT_EMPTY, ENOTEMPTY},
    {pb::ACCESS_DENIED, EACCES},
    {pb::NOT_PERMITTED, EPERM},
    {pb::INVALID_ARGUMENT, EINVAL},
    {pb::NAME_TOO_LONG, ENAMETOOLONG},
    {pb::TOO_MANY_LINKS, EMLINK},
    {pb::FILE_TOO_LARGE, EFBIG},
    {pb::NO_SPACE, ENOSPC},
    {pb::BUSY, EBUSY},
    {pb::STALE, ESTALE},
    {pb::CANCELED, ECANCELED},
    {pb::NOT_SUPPORTED, EOPNOTSUPP},
    {pb::NO_DATA, ENODATA},
    {pb::IO_ERROR, EIO},
    {pb::UNAVAILABLE, EAGAIN},
    {pb::TIMED_OUT, ETIMEDOUT},
    {pb::NO_LOCKS, ENOLCK},
    {pb::QUOTA_EXCEEDED, EDQUOT},
    {pb::CROSS_PROJECT, EXDEV},
    {pb::TEXT_BUSY, ETXTBSY},
    {pb::RESTORE_REFUSED, ENOMEDIUM},
});

}  // namespace

Status::Status(ErrorCode code, std::string message, uint64_t detail)
    : code_(code), description_(std::make_shared<Description>(std::move(message), detail)) {}

const std::string& Status::message() const {
  static const auto* const empty_message = new std::string;
  return description_ ? description_->message : *empty_message;
}

std::string Status::ToString() const {
  return message().empty() ? pb::ErrorCode_Name(code_) : fmt::format("{}: {}", pb::ErrorCode_Name(code_), message());
}

void internal::AbortAtMissingValue(const Status& status) { AbortProcess("check failed: ok(): " + status.ToString()); }

int ToErrno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::first);
  return mapping == kErrnoMappings.end() ? EIO : mapping->second;
}

Status MakeErrnoStatus(int error_number, std::string_view context) {
  const auto* mapping = std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::second);
  const bool is_known = error_number != 0 && mapping != kErrnoMappings.end();
  return {is_known ? mapping->first : pb::IO_ERROR,
          fmt::format("{}: {}", context, std::generic_category().message(error_number))};
}

}  // namespace firn
