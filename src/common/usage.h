#pragma once

#include <sys/stat.h>

#include <compare>
#include <string_view>

#include <absl/numeric/int128.h>

#include "common/ids.h"
#include "proto/common.pb.h"
#include "proto/quota.pb.h"

// What an inode counts for, and against whom. See docs/operators/policies.md.
namespace firn {

struct Account {
  pb::AccountKind kind = pb::ACCOUNT_USER;
  uint64_t id = 0;

  static Account FromProto(const pb::Account& account) { return {account.kind(), account.id()}; }
  pb::Account ToProto() const;
  auto operator<=>(const Account&) const = default;
};

// "user", "group" or "project".
std::string_view GetKindName(pb::AccountKind kind);

struct Usage {
  int64_t files = 0;
  absl::int128 bytes = 0;  // 2^13 sparse files of kMaxFileSize exceed an int64_t.
  int64_t resident_bytes = 0;

  // `message` is a pb::Usage or a pb::OwnerUsage.
  static Usage FromProto(const auto& message) {
    return {message.files(), absl::MakeInt128(message.bytes_high(), static_cast<uint64_t>(message.bytes())),
            message.resident_bytes()};
  }
  void CopyTo(auto& message) const {
    message.set_files(files);
    message.set_bytes(static_cast<int64_t>(absl::Int128Low64(bytes)));
    message.set_bytes_high(absl::Int128High64(bytes));
    message.set_resident_bytes(resident_bytes);
  }

  friend Usage operator+(const Usage& left, const Usage& right) {
    return {left.files + right.files, left.bytes + right.bytes, left.resident_bytes + right.resident_bytes};
  }
  friend Usage operator-(const Usage& left, const Usage& right) {
    return {left.files - right.files, left.bytes - right.bytes, left.resident_bytes - right.resident_bytes};
  }
  Usage& operator+=(const Usage& other) { return *this = *this + other; }
  bool operator==(const Usage&) const = default;
};

// The accounts of an inode.
struct Owner {
  uint32_t uid = 0;
  uint32_t gid = 0;
  Fid project = 0;

  void ForEachAccount(auto visit) const {
    visit(Account{pb::ACCOUNT_USER, uid});
    visit(Account{pb::ACCOUNT_GROUP, gid});
    if (project != 0) visit(Account{pb::ACCOUNT_PROJECT, project});
  }
  bool HasAccount(const Account& account) const;
  auto operator<=>(const Owner&) const = default;
};

// The default is that of an inode that does not exist.
struct Charge {
  Owner owner;
  Usage usage;

  bool operator==(const Charge&) const = default;
};

// The last two arguments are the fields of pb::Inode.
inline Charge GetCharge(const pb::Attributes& attributes, uint64_t resident_bytes, bool is_charged_orphan) {
  if ((attributes.link_count() == 0 && !is_charged_orphan) || attributes.is_partition()) return {};
  Charge charge{{attributes.uid(), attributes.gid(), attributes.project()}, {.files = 1}};
  if (!S_ISREG(attributes.mode())) return charge;
  charge.usage.bytes = attributes.size();
  charge.usage.resident_bytes = static_cast<int64_t>(resident_bytes);
  return charge;
}

inline bool HasLimit(const pb::QuotaLimits& limits) {
  return limits.files() != 0 || limits.bytes() != 0 || limits.resident_bytes() != 0;
}

inline bool IsProjectDirectory(const pb::Attributes& attributes) { return attributes.project() == attributes.fid(); }

}  // namespace firn
