#include <sys/stat.h>

#include <algorithm>

#include "common/limits.h"
#include "common/permissions.h"
#include "meta/namespace/steps.h"

namespace firn::meta {
namespace {

bool IsSameInode(const pb::DirectoryEntry& first, const pb::DirectoryEntry& second) {
  return first.fid() == second.fid() && first.type() == second.type();
}

class StepChecker {
 public:
  StepChecker(const ShardState& state, const pb::Credentials& caller, pb::TransactionFacts& facts)
      : state_(state), caller_(caller), facts_(facts) {}

  void CheckRemoveEntry(const pb::Step::RemoveEntry& step) {
    const std::shared_ptr<const pb::Inode> parent = FindSearchableDirectory(step.parent());
    if (!parent) return;
    const std::optional<pb::DirectoryEntry> entry = state_.GetEntry(step.parent(), step.entry().name());
    if (!entry) {
      RecordError(facts_, step.is_check_only() ? pb::ENTRY_CHANGED : pb::NOT_FOUND, ErrorPrecedence::kSourceName);
    } else if (!IsSameInode(*entry, step.entry())) {
      RecordError(facts_, pb::ENTRY_CHANGED, ErrorPrecedence::kSourceName);
    } else if (!step.is_check_only()) {
      CheckWriteAccess(parent->attributes(), entry->fid());
    }
  }

  void CheckAddEntry(const pb::Step::AddEntry& step) {
    const std::shared_ptr<const pb::Inode> parent = FindSearchableDirectory(step.parent());
    if (!parent) return;
    const pb::DirectoryEntry entry = state_.GetEntry(step.parent(), step.entry().name()).value_or(pb::DirectoryEntry());
    if (IsSameInode(entry, step.replaced())) {
      CheckWriteAccess(parent->attributes(), entry.fid());
    } else {
      RecordError(facts_, step.is_exclusive() ? pb::ALREADY_EXISTS : pb::ENTRY_CHANGED, ErrorPrecedence::kTargetName);
    }
  }

  void CheckChangeLinks(const pb::Step::ChangeLinks& step) {
    const std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(step.fid());
    if (!inode || inode->attributes().link_count() == 0) {
      // For a removal or a rename, the check of the name fails too and takes precedence.
      RecordError(facts_, pb::NOT_FOUND, ErrorPrecedence::kInode);
      return;
    }
    const pb::Attributes& attributes = inode->attributes();
    if (attributes.uid() == caller_.uid()) facts_.add_owned_fids(step.fid());
    if (step.new_parent() != 0 && !HasAccess(caller_, attributes, kWriteAccess)) {
      RecordError(facts_, pb::ACCESS_DENIED, ErrorPrecedence::kWriteAccess);
    }
    if (const ErrorCode error = CheckLinkCount(step, attributes); error != pb::OK) {
      RecordError(facts_, error, ErrorPrecedence::kInode);
    } else if (step.delta() > 0) {
      *facts_.mutable_attributes() = attributes;
      facts_.mutable_attributes()->set_link_count(attributes.link_count() + 1);
      facts_.mutable_attributes()->set_ctime(state_.entry_time());
    }
  }

 private:
  std::shared_ptr<const pb::Inode> FindSearchableDirectory(Fid fid) {
    std::shared_ptr<const pb::Inode> inode = state_.GetSharedInode(fid);
    if (!inode) {
      RecordError(facts_, pb::NOT_FOUND, ErrorPrecedence::kPath);
    } else if (!S_ISDIR(inode->attributes().mode())) {
      RecordError(facts_, pb::NOT_DIRECTORY, ErrorPrecedence::kPath);
    } else if (!HasAccess(caller_, inode->attributes(), kExecuteAccess)) {
      RecordError(facts_, pb::ACCESS_DENIED, ErrorPrecedence::kPath);
    } else {
      return inode;
    }
    return nullptr;
  }

  // `removed_fid` is the inode that loses its name in `parent`, or 0.
  void CheckWriteAccess(const pb::Attributes& parent, Fid removed_fid) {
    if (!HasAccess(caller_, parent, kWriteAccess)) {
      RecordError(facts_, pb::ACCESS_DENIED, ErrorPrecedence::kWriteAccess);
    } else if (removed_fid != 0 && (parent.mode() & S_ISVTX) != 0 && !IsOwnerOrSuperuser(caller_, parent)) {
      facts_.add_sticky_fids(removed_fid);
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
  pb::TransactionFacts& facts_;
};

}  // namespace

void RecordError(pb::TransactionFacts& facts, ErrorCode error, ErrorPrecedence precedence) {
  if (facts.error() != pb::OK && facts.error_precedence() <= static_cast<uint32_t>(precedence)) return;
  facts.set_error(error);
  facts.set_error_precedence(static_cast<uint32_t>(precedence));
}

void CheckSteps(ShardState& state, const pb::Credentials& caller, Steps& steps, pb::TransactionFacts& facts) {
  StepChecker checker(state, caller, facts);
  pb::Step::CreateInode* creation = nullptr;
  for (pb::Step& step : steps) {
    if (step.has_remove_entry()) checker.CheckRemoveEntry(step.remove_entry());
    if (step.has_add_entry()) checker.CheckAddEntry(step.add_entry());
    if (step.has_change_links()) checker.CheckChangeLinks(step.change_links());
    if (step.has_create_inode()) creation = step.mutable_create_inode();
  }
  if (creation != nullptr && facts.error() == pb::OK) {
    facts.set_created_fid(state.AllocateFid());
    creation->mutable_inode()->mutable_attributes()->set_fid(facts.created_fid());
    *facts.mutable_attributes() = creation->inode().attributes();
  }
}

ErrorCode GetFinalError(pb::TransactionFacts& facts) {
  for (const Fid fid : facts.sticky_fids()) {
    if (std::ranges::find(facts.owned_fids(), fid) == facts.owned_fids().end()) {
      RecordError(facts, pb::NOT_PERMITTED, ErrorPrecedence::kSticky);
    }
  }
  return facts.error();
}

}  // namespace firn::meta
