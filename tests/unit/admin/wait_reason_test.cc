#include "admin/wait_reason.h"

#include <gtest/gtest.h>

#include "cluster/config_file.h"

namespace firn {
namespace {

TEST(WaitReasonTest, QueuedRestoreNamesItsVolumes) {
  pb::StatusReport report;
  pb::HsmFileStatus request;
  request.set_action(pb::ACTION_RESTORE);
  request.set_fid(7);
  request.set_uid(1000);
  report.add_nodes()->set_role(std::string(GetRoleName(kMoverRole)));
  for (const uint32_t id : {1, 2}) {
    pb::NodeReport& node = *report.add_nodes();
    node.set_id(id);
    node.set_role(std::string(GetRoleName(kArchiveRole)));
    pb::ArchiveLocation& location = *request.add_locations();
    location.set_node(id);
    location.set_volume(10 + id);
  }
  EXPECT_EQ(DescribeWaitReason(report, request),
            "the restore of FID 7 for uid 1000 waits for a drive for volume 11 or 12");
}

}  // namespace
}  // namespace firn
