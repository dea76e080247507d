#include "meta/recovery/link_restrictions.h"

#include "archive/name_search.h"

namespace firn::meta {

void LinkRestrictionReader::AddFile(const pb::Inode& inode, Fid parent, pb::PathRestrictions& required) {
  const pb::Attributes& attributes = inode.attributes();
  for (const Fid directory : std::set<Fid>(inode.parents().begin(), inode.parents().end())) {
    if (directory == parent) continue;
    links_.push_back({.directory = directory,
                      .fid = attributes.fid(),
                      .uid = attributes.uid(),
                      .gid = attributes.gid(),
                      .required = &required});
  }
}

Task<> LinkRestrictionReader::AddAlternatives(PathRestrictionReader& paths, ShardRouter& router, TimePoint deadline) {
  std::erase_if(links_, [](const Link& link) { return link.required->hashes().empty(); });
  if (links_.empty()) co_return;
  std::set<Fid> directories;
  for (const Link& link : links_) directories.insert(link.directory);
  std::ignore = co_await paths.ReadPathsAndNames(std::move(directories), router, deadline);
  const auto add_alternative = [&paths](const Link& link, std::string_view name, pb::PathRestrictions& required) {
    return AddAlternative(required, paths.FindRequiredRestrictions(link.directory, name, link.uid, link.gid));
  };
  NameSearch names;
  for (const Link& link : links_) {
    // Only a directory whose path makes a difference is scanned.
    pb::PathRestrictions required = *link.required;
    if (add_alternative(link, {}, required)) names.AddFile(link.directory, link.fid);
  }
  std::ignore = co_await names.Run(router, deadline);
  for (const Link& link : links_) {
    if (const std::string name = names.GetName(link.directory, link.fid); !name.empty())
      add_alternative(link, name, *link.required);
  }
}

}  // namespace firn::meta
