#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "common/check.h"
#include "proto/common.pb.h"

namespace firn {

using ErrorCode = pb::ErrorCode;

// Success, or an error code with a message. Crosses the wire unchanged.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code) : code_(code) {}
  // `detail` is defined by the code; see proto/common.proto.
  Status(ErrorCode code, std::string message, uint64_t detail = 0);

  bool ok() const { return code_ == pb::OK; }
  ErrorCode code() const { return code_; }
  uint64_t detail() const { return description_ ? description_->detail : 0; }
  const std::string& message() const;

  std::string ToString() const;

 private:
  // Separate, so that the code which moves and destroys each successful result is short.
  struct Description {
    std::string message;
    uint64_t detail = 0;
  };

  ErrorCode code_ = pb::OK;
  std::shared_ptr<const Description> description_;
};

namespace internal {

[[noreturn]] void AbortAtMissingValue(const Status& status);

}  // namespace internal

// A value, or the error that prevented it.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(const T& value) : value_(value) {}
  Result(T&& value) : value_(std::move(value)) {}
  Result(Status status) : status_(std::move(status)) { FIRN_CHECK(!status_.ok()); }
  Result(ErrorCode code) : Result(Status(code)) {}

  bool ok() const { return value_.has_value(); }
  ErrorCode code() const { return status_.code(); }
  const Status& status() const { return status_; }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T&& operator*() && { return std::move(*operator->()); }
  T* operator->() { return const_cast<T*>(std::as_const(*this).operator->()); }
  const T* operator->() const {
    if (!ok()) internal::AbortAtMissingValue(status_);
    return &*value_;
  }

 private:
  Status status_;
  std::optional<T> value_;
};

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

// The errno that an application sees for `code`. Codes that only the protocol uses give EIO.
int ToErrno(ErrorCode code);

// A status for a failed system call. The message is `context` and the text of `error_number`.
Status MakeErrnoStatus(int error_number, std::string_view context);

}  // namespace firn

// Returns the error of a Status or Result from a function (FIRN_RETURN_IF_ERROR) or a coroutine
// (FIRN_CO_RETURN_IF_ERROR).
#define FIRN_RETURN_IF_ERROR(...)                                                                             \
  do {                                                                                                        \
    if (const auto& firn_outcome = (__VA_ARGS__); !firn_outcome.ok()) return ::firn::GetStatus(firn_outcome); \
  } while (false)
#define FIRN_CO_RETURN_IF_ERROR(...)                                                                             \
  do {                                                                                                           \
    if (const auto& firn_outcome = (__VA_ARGS__); !firn_outcome.ok()) co_return ::firn::GetStatus(firn_outcome); \
  } while (false)
