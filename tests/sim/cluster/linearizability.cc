#include "sim/cluster/linearizability.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "common/checksum.h"
#include "common/coding.h"
#include "common/function.h"
#include "sim/cluster/namespace_model.h"
#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

constexpr size_t kMaxSearchStateCount = 2'000'000;

// What must hold, or happen, at one instant of an operation. A lookup has two: a name, and attributes that may be on
// another shard.
struct Step {
  const Operation* operation;
  TimePoint end;
  Function<bool(const NamespaceModel&) const> holds;  // Empty for an applied change.
};

bool IsMissingError(ErrorCode code) { return code == pb::NOT_FOUND || code == pb::STALE; }

// The partitions of a split directory are read at different instants, so each name has its own, as N1 says.
void AddSplitPageObservations(const Operation& listing, const std::set<std::string>& all_names,
                              std::vector<Step>& steps) {
  const std::vector<DirectoryPage::Entry>& entries = listing.page.entries;
  auto entry = entries.begin();
  for (auto name = all_names.upper_bound(listing.name); name != all_names.end(); ++name) {
    if (entry == entries.end() && !listing.page.is_last_page) break;
    const DirectoryPage::Entry* listed = entry != entries.end() && entry->name == *name ? &*entry++ : nullptr;
    const auto holds = [parent = listing.parent, name = *name, listed](const NamespaceModel& model) {
      const Fid fid = model.FindEntry(parent, name);
      return listed == nullptr ? fid == 0 : fid == listed->fid && model.IsDirectory(fid) == S_ISDIR(listed->type);
    };
    steps.push_back({&listing, listing.end, holds});
  }
  if (entry != entries.end() || entries.size() > listing.limit || (entries.empty() && !listing.page.is_last_page))
    ReportViolation("a page is empty, too long or out of order: {}", listing.ToString());
}

void AddObservations(const Operation& operation, const std::set<std::string>& all_names, std::vector<Step>& steps) {
  const auto add = [&](auto holds) { steps.push_back({&operation, operation.end, std::move(holds)}); };
  const auto add_attributes = [&](const pb::Attributes& attributes) {
    add([&attributes](const NamespaceModel& model) { return model.MatchesAttributes(attributes); });
  };
  const ErrorCode code = operation.code;
  if (operation.attributes) add_attributes(*operation.attributes);
  // UsageModel judges these refusals.
  if (code == pb::QUOTA_EXCEEDED || (code == pb::CROSS_PROJECT && operation.kind == OperationKind::kLink)) return;
  if (code == pb::CROSS_PROJECT) {
    add([&operation](const NamespaceModel& model) {
      return model.HasSeveralNames(model.FindEntry(operation.parent, operation.name));
    });
  } else if (IsNamespaceChange(operation.kind)) {
    add([&operation](const NamespaceModel& model) {
      return std::ranges::count(model.GetErrors(operation), operation.code) > 0;
    });
  } else if (operation.kind == OperationKind::kLookup && (code == pb::OK || code == pb::NOT_FOUND)) {
    add([&operation](const NamespaceModel& model) {
      return !model.IsSearchDenied(operation) && model.FindEntry(operation.parent, operation.name) == operation.fid;
    });
  } else if (code == pb::ACCESS_DENIED) {
    add([&operation](const NamespaceModel& model) { return model.IsSearchDenied(operation); });
  } else if (operation.kind == OperationKind::kList && code == pb::OK) {
    if (operation.page.partitions.count() != 0) {
      AddSplitPageObservations(operation, all_names, steps);
    } else {
      add([&operation](const NamespaceModel& model) { return model.MatchesPage(operation); });
    }
    for (const DirectoryPage::Entry& entry : operation.page.entries) {
      if (entry.attributes.fid() != 0) add_attributes(entry.attributes);
    }
  } else if (IsMissingError(code)) {
    const Fid fid = operation.fid != 0 ? operation.fid : operation.parent;
    add([fid](const NamespaceModel& model) { return !model.Exists(fid); });
  }
}

std::vector<Step> MakeSteps(const History& history, Duration lease_duration) {
  std::vector<Step> steps;
  std::set<std::string> all_names;
  for (const Operation& operation : history) all_names.insert({operation.name, operation.target_name});
  for (const Operation& operation : history) {
    if (IsNamespaceChange(operation.kind) && operation.applied_at) {
      steps.push_back({&operation, operation.GetVisibleTime(*operation.applied_at, lease_duration), nullptr});
    } else if (!IsFaultError(operation.code) && !operation.is_error_explained) {
      AddObservations(operation, all_names, steps);
    }
  }
  return steps;
}

// Changes of one name or one mode take effect in the order of their log entries. Trying only that order can reject a
// history but never accept a wrong one.
bool MustPrecede(const Operation& first, const Operation& second) {
  if (!first.applied_at || !second.applied_at || *first.applied_at >= *second.applied_at) return false;
  if (first.kind == OperationKind::kChangeMode) return second.kind == first.kind && second.fid == first.fid;
  const auto has_name = [&second](Fid parent, const std::string& name) {
    return parent != 0 && ((parent == second.parent && name == second.name) ||
                           (parent == second.target_parent && name == second.target_name));
  };
  return has_name(first.parent, first.name) || has_name(first.target_parent, first.target_name);
}

// A depth-first search over the orders of the changes. An observation is taken as soon as it holds.
class Search {
 public:
  explicit Search(std::vector<Step> steps) : steps_(std::move(steps)) {}

  void Run() {
    if (ExtendOrder(NamespaceModel(), {})) return;
    std::string report = "the model has:\n" + furthest_model_.ToString() + "and none of these can come next:";
    for (const size_t index : furthest_.pending) report += "\n  " + steps_[index].operation->ToString();
    spdlog::critical("{}", report);
    ReportViolation("{}: {}", visited_.size() > kMaxSearchStateCount ? "search limit reached" : "not linearizable",
                    steps_[furthest_.pending.front()].operation->ToString());
  }

 private:
  // The steps before `next` have been taken, except those in `pending`, which is ordered by end time.
  struct Position {
    std::vector<size_t> pending;
    size_t next = 0;

    size_t GetTakenCount() const { return next - pending.size(); }
  };

  void TakeObservations(const NamespaceModel& model, Position& position) const {
    const auto holds = [&](size_t index) { return steps_[index].holds && steps_[index].holds(model); };
    const auto get_end = [this](size_t index) { return steps_[index].end; };
    std::vector<size_t>& pending = position.pending;
    std::erase_if(pending, holds);
    for (size_t& next = position.next; next < steps_.size(); ++next) {
      if (!pending.empty() && steps_[next].operation->start > get_end(pending.front())) break;
      if (!holds(next)) pending.insert(std::ranges::upper_bound(pending, get_end(next), {}, get_end), next);
    }
  }

  bool MarkVisited(const NamespaceModel& model, const Position& position) {
    std::string state;
    AppendBigEndian(state, model.GetHash());
    AppendBigEndian(state, position.next);
    for (const size_t index : position.pending) AppendBigEndian(state, index);
    return visited_.size() <= kMaxSearchStateCount && visited_.insert(ComputeHash(state)).second;
  }

  bool ExtendOrder(const NamespaceModel& model, Position position) {
    TakeObservations(model, position);
    if (position.pending.empty()) return true;
    if (!MarkVisited(model, position)) return false;
    const bool is_extended = std::ranges::any_of(
        position.pending, [&](size_t index) { return !steps_[index].holds && TryChange(model, position, index); });
    if (!is_extended && position.GetTakenCount() >= furthest_.GetTakenCount()) {
      furthest_ = std::move(position);
      furthest_model_ = model;
    }
    return is_extended;
  }

  bool TryChange(const NamespaceModel& model, Position position, size_t index) {
    const Operation& change = *steps_[index].operation;
    const auto is_earlier = [&](size_t other) {
      return !steps_[other].holds && MustPrecede(*steps_[other].operation, change);
    };
    if (std::ranges::any_of(position.pending, is_earlier)) return false;
    std::erase(position.pending, index);
    // An orphan, which the model does not keep, still has a mode.
    if (change.kind == OperationKind::kChangeMode && !model.Exists(change.fid))
      return ExtendOrder(model, std::move(position));
    if (!model.GetErrors(change).empty()) return false;
    NamespaceModel changed_model = model;
    changed_model.Apply(change);
    return ExtendOrder(changed_model, std::move(position));
  }

  std::vector<Step> steps_;  // By start time.
  absl::flat_hash_set<uint64_t> visited_;
  Position furthest_;
  NamespaceModel furthest_model_;
};

}  // namespace

void CheckLinearizability(const History& history, Duration lease_duration) {
  Search(MakeSteps(history, lease_duration)).Run();
}

}  // namespace firn::sim
