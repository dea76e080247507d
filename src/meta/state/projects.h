#pragma once

#include "meta/state/shard_state.h"

// Every inode is in the project of its directory, unless it is a project's directory itself or its directory has a
// Propagation record. Creates, links and renames keep that true; the leader's ProjectPropagator removes the records.
namespace firn::meta {

// The caller stores `inode`. No intent may overlap it, other than the one that is being committed.
inline void ChangeProject(ShardState& state, pb::Inode& inode, Fid project, bool needs_parent_project = false) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (attributes.project() == project) return;
  attributes.set_project(project);
  if (!S_ISDIR(attributes.mode())) return;
  pb::Propagation propagation;
  propagation.set_id(state.entry_index());
  propagation.set_needs_parent_project(needs_parent_project);
  state.Put(MakeKey(Table::kPropagation, attributes.fid()), propagation.SerializeAsString());
  state.mutable_header().mutable_usage()->set_last_propagation_id(propagation.id());
  state.effects().new_propagations.push_back(attributes.fid());
}

}  // namespace firn::meta
