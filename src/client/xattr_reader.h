#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/namespace_reader.h"
#include "client/xattr_snapshot.h"

namespace firn {

// Reads extended attributes. LEASE_PERM covers the ACLs and xattr_version, so an inode without other attributes needs
// no request, and a cached list needs no lease of its own. The contracts are those of Client.
class XattrReader {
 public:
  XattrReader(SessionPool& sessions, NamespaceReader& reader) : sessions_(sessions), reader_(reader) {}

  Task<Result<std::string>> Get(const Caller& caller, Fid fid, std::string_view name, TimePoint deadline);
  Task<Result<std::vector<std::string>>> List(const Caller& caller, Fid fid, TimePoint deadline);
  Task<Result<XattrSnapshot>> ReadSnapshot(Fid fid, TimePoint deadline, bool needs_only_acls = false);

 private:
  static constexpr size_t kMaxCachedLists = 256;

  struct CachedList {
    uint64_t version = 0;
    pb::XattrList list;
  };

  SessionPool& sessions_;
  NamespaceReader& reader_;
  ExpiringMap<Fid, CachedList> lists_{kMaxCachedLists, 1min};
};

}  // namespace firn
