#pragma once

#include <sys/stat.h>

#include <gtest/gtest.h>

#include "meta/namespace/plan.h"
#include "meta/state_machine.h"
#include "sim/runtime/memory_store.h"

namespace firn::meta {

// One shard's state machine with a root directory and a session, driven entry by entry.
class StateMachineFixture : public testing::Test {
 protected:
  StateMachineFixture() {
    machine.Reload();
    pb::Command command;
    command.mutable_create_root();
    Apply(command);
    command.mutable_open_session();
    Apply(command);
    session_id = last_index;
  }

  pb::CommandResult Apply(pb::Command command) {
    command.set_time(static_cast<WallTime>(1000 + last_index));
    command.set_version(command_version);
    WriteBatch batch;
    ShardStateMachine::Outcome outcome = machine.Apply(++last_index, command, batch);
    effects = std::move(outcome.effects);
    return outcome.result;
  }

  pb::Command MakeRequest(uint32_t uid = 0) {
    pb::Command command;
    command.mutable_mutate()->set_session_id(session_id);
    command.mutable_mutate()->set_request_id(++last_request_id);
    command.mutable_mutate()->set_lowest_live_request_id(last_request_id);
    command.mutable_mutate()->mutable_caller()->set_uid(uid);
    command.mutable_mutate()->mutable_caller()->set_gid(uid);
    return command;
  }

  pb::Command MakeRequest(const Result<Plan>& plan, uint32_t uid = 0) {
    pb::Command command = MakeRequest(uid);
    *command.mutable_mutate()->mutable_steps() = plan->steps;
    *command.mutable_mutate()->mutable_check_results() = plan->check_results;
    return command;
  }

  Result<Plan> PlanCreation(Fid parent, const std::string& name, uint32_t mode, uint32_t uid = 0) {
    pb::Create create;
    create.set_parent(parent);
    create.set_name(name);
    create.set_mode(mode);
    pb::Credentials caller;
    caller.set_uid(uid);
    caller.set_gid(uid);
    return PlanCreate(machine.GetState(), caller, create, 1);
  }

  Fid Create(Fid parent, const std::string& name, uint32_t mode = S_IFREG | 0644, uint32_t uid = 0) {
    const pb::CommandResult result = Apply(MakeRequest(PlanCreation(parent, name, mode, uid), uid));
    EXPECT_EQ(result.error(), pb::OK);
    return result.mutate().attributes().fid();
  }

  // Has FID 0 if the name is absent.
  pb::DirectoryEntry GetEntry(Fid parent, const std::string& name) const {
    pb::DirectoryEntry entry = machine.GetState().GetEntry(parent, name).value_or(pb::DirectoryEntry());
    entry.set_name(name);
    return entry;
  }

  pb::Inode GetInode(Fid fid) const { return machine.GetState().GetInode(fid).value(); }

  sim::MemoryStore store;
  ShardStateMachine machine{kFirstShard, store};
  Effects effects;
  pb::CommandVersion command_version = pb::CommandVersion_MAX;
  uint64_t last_index = 0;
  uint64_t session_id = 0;
  uint64_t last_request_id = 0;
};

}  // namespace firn::meta
