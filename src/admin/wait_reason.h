#pragma once

#include <string>

#include "proto/admin.pb.h"

namespace firn {

// The name of the node `id` in `report`, or "node ID" if the report lacks it.
std::string GetNodeName(const pb::StatusReport& report, uint32_t id);

// Describes `request` and what it waits for, given the state of the movers and archive nodes in `report`.
std::string DescribeWaitReason(const pb::StatusReport& report, const pb::HsmFileStatus& request);

}  // namespace firn
