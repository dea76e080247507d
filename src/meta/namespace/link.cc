#include "meta/namespace/plan.h"

namespace firn::meta {

Result<Plan> PlanLink(const pb::Link& link) {
  FIRN_RETURN_IF_ERROR(ValidateName(link.name()));
  Plan plan;
  plan.AddEntry(link.parent(), link.name(), link.fid(), link.type()).set_is_exclusive(true);
  plan.ChangeLinks(link.fid(), link.type(), 1).set_added_parent(link.parent());
  return plan;
}

}  // namespace firn::meta
