#include "meta/namespace/plan.h"

namespace firn::meta {

Result<Plan> PlanRemove(Fid parent, const pb::DirectoryEntry& entry) {
  FIRN_RETURN_IF_ERROR(ValidateName(entry.name()));
  Plan plan;
  plan.RemoveEntry(parent, entry).set_is_deletion(true);
  plan.ChangeLinks(parent, entry, -1);
  return plan;
}

}  // namespace firn::meta
