#pragma once

#include "proto/common.pb.h"
#include "proto/data_disks.pb.h"
#include "rpc/method.h"

// Methods of a data node, on reactor key 0. Both return the node's disks.
namespace firn::methods {

inline constexpr Method<pb::Empty, pb::DiskList> kListDisks{350, "ListDisks", kClientRole};
inline constexpr Method<pb::ChangeDiskRequest, pb::DiskList> kChangeDisk{351, "ChangeDisk", kMetaRole};

}  // namespace firn::methods
