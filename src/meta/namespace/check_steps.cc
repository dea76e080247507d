#include <sys/stat.h>

#include <algorithm>

#include "common/command_rules.h"
#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/inheritance.h"
#include "meta/namespace/inode_operations.h"
#include "meta/namespace/partition_steps.h"
#include "meta/namespace/steps.h"
#include "meta/state/history.h"
#include "meta/state/partitions.h"

namespace firn::meta {
namespace {

bool IsSameInode(const pb::DirectoryEntry& first, const pb::DirectoryEntry& second) {
  return first.fid() == second.fid() && first.type() == second.type();
}

// The commit of an intent can follow the reply, and so the caller's next call. The entry that checks a step cannot.
void StampStep(const ShardState& state, const pb::Credentials& caller, pb::Step& step) {
  if (!rules::kStepsAreStamped.AppliesTo(state.entry_version())) return;
  step.set_check_time(state.entry_time());
  step.set_check_sequence(GetUniqueEntryIndex(state));
  if (!step.change_links().old_name().empty() && rules::kDeletionQueuesArePerUser.AppliesTo(state.entry_version()))
    step.set_caller_uid(caller.uid());
}

class StepChecker {
 public:
  StepChecker(const ShardState& state, const pb::Credentials& caller, pb::CheckResults& check_results)
      : state_(state), caller_(caller), check_results_(check_results) {}

  void CheckRemoveEntry(const pb::Step::RemoveEntry& step) {
    const std::shared_ptr<const pb::Inode> parent = FindSearchableDirectory(step.parent(), step.entry().name());
    if (!parent) return;
    const std::optional<pb::DirectoryEntry> entry = state_.GetEntry(step.parent(), step.entry().name());
    if (!entry) {
      RecordError(check_results_, step.is_check_only() ? pb::ENTRY_CHANGED : pb::NOT_FOUND,
                  ErrorPrecedence::kSourceName);
    } else if (!IsSameInode(*entry, step.entry())) {
      RecordError(check_results_, pb::ENTRY_CHANGED, ErrorPrecedence::kSourceName);
    } else if (!step.is_check_only()) {
      CheckWriteAccess(parent->attributes(), entry->fid());
      check_results_.set_source_project(parent->attributes().project());
    }
  }

  void CheckAddEntry(const pb::Step::AddEntry& step) {
    const std::shared_ptr<const pb::Inode> parent = FindSearchableDirectory(step.parent(), step.entry().name());
    if (!parent) return;
    target_parent_ = parent;
    check_results_.set_target_project(parent->attributes().project());
    const pb::DirectoryEntry entry = state_.GetEntry(step.parent(), step.entry().name()).value_or(pb::DirectoryEntry());
    if (IsSameInode(entry, step.replaced())) {
      CheckWriteAccess(parent->attributes(), entry.fid());
    } else {
      RecordError(check_results_, step.is_exclusive() ? pb::ALREADY_EXISTS : pb::ENTRY_CHANGED,
                  ErrorPrecedence::kTargetName);
    }
  }

  void CheckChangeLinks(const pb::Step::ChangeLinks& step) {
    const std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(step.fid());
    if (!inode || inode->attributes().link_count() == 0) {
      // For a removal or a rename, the check of the name fails too and takes precedence.
      RecordError(check_results_, pb::NOT_FOUND, ErrorPrecedence::kInode);
      return;
    }
    const pb::Attributes& attributes = inode->attributes();
    if (step.delta() < 0 && !IsSameRange(attributes.partitions(), step.partitions()))
      RecordError(check_results_, pb::WRONG_PARTITION, ErrorPrecedence::kPath);
    if (attributes.uid() == caller_.uid()) check_results_.add_owned_fids(step.fid());
    if (step.new_parent() != 0 && !HasAccess(caller_, attributes, kWriteAccess)) {
      RecordError(check_results_, pb::ACCESS_DENIED, ErrorPrecedence::kWriteAccess);
    }
    if (step.delta() >= 0) CheckProject(step, *inode);
    if (step.is_replaced()) RecordFreedUsage(*inode);
    if (const ErrorCode error = CheckLinkCount(step, attributes); error != pb::OK) {
      RecordError(check_results_, error, ErrorPrecedence::kInode);
    } else if (step.delta() > 0) {
      *check_results_.mutable_attributes() = attributes;
      check_results_.mutable_attributes()->set_link_count(attributes.link_count() + 1);
      check_results_.mutable_attributes()->set_ctime(GetChangeTime(state_, attributes));
    }
  }

  void CheckCreateInode(pb::Step::CreateInode& step, bool is_parent_local) {
    CompleteInheritance(state_, caller_, target_parent_.get(), step);
    pb::Inode& inode = *step.mutable_inode();
    // The parent's project may have changed since the plan was made.
    if (is_parent_local) inode.mutable_attributes()->set_project(check_results_.target_project());
    check_results_.set_inode_project(inode.attributes().project());
    if (!step.ignores_quotas()) CheckQuotas({}, GetCharge(inode));
  }

 private:
  void CheckQuotas(const Charge& before, const Charge& after) {
    const ErrorCode error = state_.usage().CheckChange(before, after);
    if (error != pb::OK) RecordError(check_results_, error, ErrorPrecedence::kQuota);
  }

  void RecordFreedUsage(const pb::Inode& replaced) {
    if (!rules::kReplacedFilesFreeProjectQuota.AppliesTo(state_.entry_version())) return;
    if (replaced.attributes().project() == 0 || replaced.attributes().link_count() != 1) return;
    check_results_.set_freed_project(replaced.attributes().project());
    check_results_.set_freed_bytes(static_cast<uint64_t>(GetCharge(replaced).usage.bytes));
  }

  // For an inode that gets a name. GetFinalError compares the results with the project of that name's directory.
  void CheckProject(const pb::Step::ChangeLinks& step, const pb::Inode& inode) {
    const pb::Attributes& attributes = inode.attributes();
    if (IsProjectDirectory(attributes)) return check_results_.set_is_project_directory(true);
    if (step.has_name_project() && !step.has_new_project())
      return check_results_.set_inode_project(step.name_project());
    check_results_.set_inode_project(step.has_new_project() ? step.new_project() : attributes.project());
    if (check_results_.inode_project() == attributes.project()) return;
    check_results_.set_moves_linked_file(!step.has_name_project() && !S_ISDIR(attributes.mode()) &&
                                         attributes.link_count() > 1);
    Charge before = GetCharge(inode);
    // The size of a tree is unknown, so it is refused only by a project that is full.
    if (S_ISDIR(attributes.mode())) before.usage.bytes = 1;
    Charge after = before;
    after.owner.project = step.new_project();
    if (!rules::kProjectQuotaIsACheckResult.AppliesTo(state_.entry_version())) return CheckQuotas(before, after);
    check_results_.set_exceeds_target_project(state_.usage().CheckChange(before, after) != pb::OK);
  }

  std::shared_ptr<const pb::Inode> FindSearchableDirectory(Fid fid, std::string_view name) {
    std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(fid);
    if (inode ? !OwnsName(state_, inode->attributes(), name) : IsHiddenPartition(fid)) {
      RecordError(check_results_, pb::WRONG_PARTITION, ErrorPrecedence::kPath);
    } else if (!inode) {
      RecordError(check_results_, pb::NOT_FOUND, ErrorPrecedence::kPath);
    } else if (!S_ISDIR(inode->attributes().mode())) {
      RecordError(check_results_, pb::NOT_DIRECTORY, ErrorPrecedence::kPath);
    } else if (!HasAccess(caller_, inode->attributes(), kExecuteAccess)) {
      RecordError(check_results_, pb::ACCESS_DENIED, ErrorPrecedence::kPath);
    } else {
      return inode;
    }
    return nullptr;
  }

  // `removed_fid` is the inode that loses its name in `parent`, or 0.
  void CheckWriteAccess(const pb::Attributes& parent, Fid removed_fid) {
    // With an ACL, one group must grant both.
    const uint32_t search_bit =
        rules::kWriteAccessIncludesSearch.AppliesTo(state_.entry_version()) ? kExecuteAccess : 0;
    if (!HasAccess(caller_, parent, kWriteAccess | search_bit)) {
      RecordError(check_results_, pb::ACCESS_DENIED, ErrorPrecedence::kWriteAccess);
    } else if (removed_fid != 0 && (parent.mode() & S_ISVTX) != 0 && !IsOwnerOrSuperuser(caller_, parent)) {
      check_results_.add_sticky_fids(removed_fid);
    }
  }

  ErrorCode CheckLinkCount(const pb::Step::ChangeLinks& step, const pb::Attributes& attributes) const {
    const bool is_directory = S_ISDIR(attributes.mode());
    if (step.delta() > 0 && is_directory) return pb::NOT_PERMITTED;
    if ((attributes.mode() & S_IFMT) != step.type()) return pb::INVALID_ARGUMENT;
    if (step.delta() > 0 && attributes.link_count() >= kMaxLinkCount) return pb::TOO_MANY_LINKS;
    if (step.requires_last_link() && !is_directory && attributes.link_count() > 1) return pb::ENTRY_CHANGED;
    if (step.delta() < 0 && is_directory && !IsDirectoryEmpty(state_, step.fid())) return pb::NOT_EMPTY;
    return pb::OK;
  }

  const ShardState& state_;
  const pb::Credentials& caller_;
  pb::CheckResults& check_results_;
  std::shared_ptr<const pb::Inode> target_parent_;  // Of the AddEntry step.
};

}  // namespace

void RecordError(pb::CheckResults& check_results, ErrorCode error, ErrorPrecedence precedence) {
  if (check_results.error() != pb::OK && check_results.error_precedence() <= static_cast<uint32_t>(precedence)) return;
  check_results.set_error(error);
  check_results.set_error_precedence(static_cast<uint32_t>(precedence));
}

void CheckSteps(ShardState& state, const pb::Credentials& caller, Steps& steps, pb::CheckResults& check_results) {
  StepChecker checker(state, caller, check_results);
  pb::Step::CreateInode* creation = nullptr;
  for (pb::Step& step : steps) {
    if (step.has_remove_entry()) checker.CheckRemoveEntry(step.remove_entry());
    if (step.has_add_entry()) checker.CheckAddEntry(step.add_entry());
    if (step.has_change_links()) checker.CheckChangeLinks(step.change_links());
    if (step.change_links().has_partitions())
      AddPartitionRemoval(state, step, state.entry_time(), *check_results.mutable_removals());
    if (GetPartitionStepFid(step) != 0) CheckPartitionStep(state, caller, step, check_results);
    StampStep(state, caller, step);
    if (step.has_create_inode()) creation = step.mutable_create_inode();
  }
  if (creation != nullptr) checker.CheckCreateInode(*creation, std::ranges::any_of(steps, &pb::Step::has_add_entry));
  if (creation != nullptr && check_results.error() == pb::OK) {
    check_results.set_created_fid(state.AllocateFid());
    creation->mutable_inode()->mutable_attributes()->set_fid(check_results.created_fid());
    *check_results.mutable_attributes() = creation->inode().attributes();
  }
}

pb::CheckResults CheckNameRemoval(const ShardState& state, const pb::Credentials& caller,
                                  const pb::Step::RemoveEntry& step) {
  pb::CheckResults check_results;
  StepChecker(state, caller, check_results).CheckRemoveEntry(step);
  return check_results;
}

ErrorCode GetFinalError(pb::CheckResults& check_results) {
  for (const Fid fid : check_results.sticky_fids()) {
    if (std::ranges::find(check_results.owned_fids(), fid) == check_results.owned_fids().end()) {
      RecordError(check_results, pb::NOT_PERMITTED, ErrorPrecedence::kSticky);
    }
  }
  const Fid project = check_results.target_project();
  const bool fits_after_replacement = check_results.has_excess_bytes() && check_results.freed_project() == project &&
                                      check_results.excess_bytes() <= check_results.freed_bytes();
  // Within a project, only an inode that the propagation has not reached, or one with other names, changes its project.
  if (check_results.exceeds_target_project() && !fits_after_replacement && check_results.source_project() != project) {
    RecordError(check_results, pb::QUOTA_EXCEEDED, ErrorPrecedence::kQuota);
  }
  const bool splits_links = check_results.moves_linked_file() && check_results.source_project() != project;
  if (splits_links || (check_results.inode_project() != project && !check_results.is_project_directory())) {
    RecordError(check_results, pb::CROSS_PROJECT, ErrorPrecedence::kProject);
  }
  return check_results.error();
}

}  // namespace firn::meta
