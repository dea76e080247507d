#pragma once

#include "common/checksum.h"
#include "proto/object_description.pb.h"
#include "rpc/method.h"

namespace firn {

// The fields of a copy's header that come from its file's attributes.
inline pb::CopyDescriptor DescribeAttributes(const pb::Attributes& attributes) {
  pb::CopyDescriptor descriptor;
  descriptor.set_uid(attributes.uid());
  descriptor.set_gid(attributes.gid());
  descriptor.set_mode(attributes.mode());
  descriptor.set_has_access_acl(!attributes.access_acl().empty());
  descriptor.set_access_acl_hash(ComputeHash(attributes.access_acl()));
  descriptor.set_mtime(attributes.mtime());
  descriptor.set_data_version(attributes.data_version());
  return descriptor;
}

}  // namespace firn

namespace firn::methods {

// Of a shard's leader.
inline constexpr Method<pb::DescribeObjectsRequest, pb::DescribeObjectsResponse> kDescribeObjects{
    237, "DescribeObjects", kArchiveRole};
inline constexpr Method<pb::SearchDirectoryRequest, pb::SearchDirectoryResponse> kSearchDirectory{
    238, "SearchDirectory", kArchiveRole | kMetaRole};

}  // namespace firn::methods
