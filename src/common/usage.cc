#include "common/usage.h"

namespace firn {

pb::Account Account::ToProto() const {
  pb::Account account;
  account.set_kind(kind);
  account.set_id(id);
  return account;
}

std::string_view GetKindName(pb::AccountKind kind) {
  if (kind == pb::ACCOUNT_USER) return "user";
  return kind == pb::ACCOUNT_GROUP ? "group" : "project";
}

bool Owner::HasAccount(const Account& account) const {
  bool is_found = false;
  ForEachAccount([&](const Account& own_account) { is_found |= own_account == account; });
  return is_found;
}

}  // namespace firn
