#pragma once

#include <sys/stat.h>

#include "admin/fsck.h"
#include "common/permissions.h"
#include "common/versions.h"
#include "control/class_changes.h"
#include "unit/mover/hsm_cluster.h"

namespace firn::mover {

// A simulated cluster in which /scratch can get the class "scratch".
class ClassClusterTest : public HsmClusterTest {
 protected:
  static constexpr Duration kPeriod = 20s;
  // Until then an unused file has been deleted.
  static constexpr Duration kExpiryTime = kPeriod + 8s;

  explicit ClassClusterTest(uint64_t seed = 1) : HsmClusterTest(seed) { config.feature_level = kClassesLevel; }

  void StartWithDirectories() {
    StartCluster();
    scratch = MakeDirectory(kRootFid, "scratch", 2);
    outside = MakeDirectory(kRootFid, "outside", 3);
  }

  Fid MakeDirectory(Fid parent, std::string_view name, ShardId shard) {
    return world.Run(client->CreateDirectory(caller, parent, name, 0777, shard))->fid();
  }

  Fid MakeFile(Fid parent, std::string_view name, std::string_view content = "") {
    const Fid fid = world.Run(client->CreateNode(caller, parent, name, S_IFREG | 0644))->fid();
    if (!content.empty()) WriteFile(fid, 0, content);
    return fid;
  }

  bool HasName(Fid parent, std::string_view name) {
    const Result<InodeInfo> inode = world.Run(client->LookupPath(caller, name, parent));
    EXPECT_TRUE(inode.ok() || inode.code() == pb::NOT_FOUND) << inode.status().ToString();
    return inode.ok();
  }

  ErrorCode ChangeClass(Fid directory, const pb::ClassJob& job) {
    return world.Run(ChangeClasses(client->GetRouter(), directory, job)).code();
  }

  void SetAndApplyClass(const pb::ClassPolicy& policy, Fid directory) {
    pb::ClassJob job;
    *job.mutable_set() = policy;
    ASSERT_EQ(ChangeClass(directory, job), pb::OK);
    job.set_apply(policy.name());
    ASSERT_EQ(ChangeClass(directory, job), pb::OK);
  }

  static pb::ClassPolicy MakePolicy(const std::string& name, std::optional<Duration> expiry_period = std::nullopt) {
    pb::ClassPolicy policy;
    policy.set_name(name);
    if (expiry_period) policy.set_delete_unused_after_ms(ToMilliseconds(*expiry_period));
    return policy;
  }

  void ApplyExpiry() { SetAndApplyClass(MakePolicy("scratch", kPeriod), scratch); }

  void ExpectCleanFsck() {
    world.RunFor(5s);
    const pb::FsckReport report = world.Run(RunFsck(world.GetNetwork(), config, {}));
    EXPECT_TRUE(IsClean(report)) << report.ShortDebugString();
  }

  Fid scratch = 0;
  Fid outside = 0;
};

}  // namespace firn::mover
