#pragma once

#include <cstdint>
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
  // `detail` is defined by the code; see proto/common.proto.
  Status(ErrorCode code, std::string message = {}, uint64_t detail = 0)
      : code_(code), detail_(detail), message_(std::move(message)) {}

  bool ok() const { return code_ == pb::OK; }
  ErrorCode code() const { return code_; }
  uint64_t detail() const { return detail_; }
  const std::string& message() const { return message_; }

  std::string ToString() const;

 private:
  ErrorCode code_ = pb::OK;
  uint64_t detail_ = 0;
  std::string message_;
};

// A value, or the error that prevented it.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}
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
    FIRN_CHECK(ok(), "{}", status_.ToString());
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
