#include "meta/namespace/plan.h"

namespace firn::meta {

Result<Plan> PlanLink(const pb::Link& link) {
  FIRN_RETURN_IF_ERROR(ValidateName(link.name()));
  Plan plan;
  pb::Step::AddEntry& addition = plan.AddEntry(link.parent(), link.name(), link.fid(), link.type());
  addition.set_is_exclusive(true);
  pb::Step::ChangeLinks& change = plan.ChangeLinks(addition, 1);
  if (link.has_name_project()) change.set_name_project(link.name_project());
  if (link.has_name_project() && link.joins_project()) change.set_new_project(link.name_project());
  return plan;
}

}  // namespace firn::meta
