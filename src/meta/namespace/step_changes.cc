#include "meta/namespace/step_changes.h"

#include <sys/stat.h>

#include "common/partitions.h"
#include "meta/state/change_log.h"

namespace firn::meta {
namespace {

void SetName(Fid partition, const std::string& name, pb::ParentAndName& target) {
  target.set_parent(GetDirectoryFid(partition));
  target.set_name(name);
}

// `fid` is 0 for the inode that the steps create.
void SetNames(const Steps& steps, Fid fid, pb::ChangeRecord& record) {
  for (const pb::Step& step : steps) {
    const pb::Step::AddEntry& addition = step.add_entry();
    const pb::Step::RemoveEntry& removal = step.remove_entry();
    if (step.has_add_entry() && addition.entry().fid() == fid) {
      SetName(addition.parent(), addition.entry().name(), *record.mutable_added());
    } else if (addition.has_replaced() && addition.replaced().fid() == fid) {
      SetName(addition.parent(), addition.entry().name(), *record.mutable_removed());
      record.set_is_replaced(true);
    } else if (step.has_remove_entry() && removal.entry().fid() == fid) {
      SetName(removal.parent(), removal.entry().name(), *record.mutable_removed());
    }
  }
}

pb::ChangeRecord::Type GetType(const pb::Step::ChangeLinks& step) {
  if (step.delta() == 0) return pb::ChangeRecord::RENAME;
  if (step.delta() > 0) return pb::ChangeRecord::LINK;
  return step.type() == S_IFDIR ? pb::ChangeRecord::RMDIR : pb::ChangeRecord::UNLINK;
}

bool IsDirectoryUpdate(const pb::Step::UpdatePartition& step) {
  return step.update().change_case() != pb::UpdateDirectory::CHANGE_NOT_SET && !IsHiddenPartition(step.fid());
}

}  // namespace

void DescribeChanges(const ChangeAuthor& author, Steps& steps) {
  for (pb::Step& step : steps) {
    if (step.has_create_inode()) {
      // The FID and the type are known only after the check.
      SetNames(steps, 0, *step.mutable_change());
    } else if (step.has_change_links() && !IsHiddenPartition(step.change_links().fid())) {
      step.mutable_change()->set_type(GetType(step.change_links()));
      step.mutable_change()->set_fid(step.change_links().fid());
      SetNames(steps, step.change_links().fid(), *step.mutable_change());
    } else if (IsDirectoryUpdate(step.update_partition())) {
      step.mutable_change()->set_type(pb::ChangeRecord::SETATTR);
      step.mutable_change()->set_fid(step.update_partition().fid());
    } else {
      continue;
    }
    step.mutable_change()->set_uid(author.uid);
    step.mutable_change()->set_client(std::string(author.client));
  }
}

void ReserveChanges(ShardState& state, Steps& steps) {
  for (pb::Step& step : steps) {
    if (!IsChangeLogEnabled(state)) step.clear_change();
    if (step.has_change()) ReserveChange(state, *step.mutable_change());
  }
}

}  // namespace firn::meta
