#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster/history.h"

namespace firn::sim {

// The namespace as one sequential program would keep it. An inode exists only while it has a name.
class NamespaceModel {
 public:
  NamespaceModel();

  // The errors of which POSIX lets the namespace change `operation` return any. Empty if it succeeds.
  std::vector<ErrorCode> GetErrors(const Operation& operation) const;
  // `operation` has no errors.
  void Apply(const Operation& operation);

  bool Exists(Fid fid) const { return inodes_.contains(fid); }
  bool IsDirectory(Fid fid) const;
  // False if the directory does not exist.
  bool IsSearchDenied(const Operation& lookup) const;
  // 0 if there is no such name.
  bool HasSeveralNames(Fid fid) const { return Exists(fid) && !IsDirectory(fid) && inodes_.at(fid).link_count > 1; }
  Fid FindEntry(Fid parent, const std::string& name) const;
  bool MatchesAttributes(const pb::Attributes& attributes) const;
  bool MatchesPage(const Operation& listing) const;

  uint64_t GetHash() const;
  std::string ToString() const;

 private:
  struct Inode {
    uint32_t mode;
    uint32_t link_count;
    Fid parent;  // Of a directory.
  };

  bool HasEntries(Fid directory) const;
  bool IsWithin(Fid fid, Fid ancestor) const;
  void AddRemovalErrors(Fid fid, bool expects_directory, std::vector<ErrorCode>& errors) const;
  void AddRenameErrors(const Operation& rename, std::vector<ErrorCode>& errors) const;
  void AddEntry(Fid parent, const std::string& name, Fid fid);
  void RemoveEntry(Fid parent, const std::string& name, bool keeps_inode = false);

  std::map<Fid, Inode> inodes_;
  std::map<std::pair<Fid, std::string>, Fid> entries_;
};

}  // namespace firn::sim
