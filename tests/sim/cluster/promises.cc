#include "sim/cluster/promises.h"

#include "sim/cluster/violation.h"

namespace firn::sim {
namespace {

using enum OperationKind;

constexpr Duration kHealthyBound = 2s;
constexpr Duration kSingleFaultBound = 10s;
constexpr Duration kSystemCallBound = 30s;

bool MayWaitForArchive(const Operation& operation, const Monitor& monitor) {
  if (operation.kind == kRead) return monitor.WasReleased(operation.fid);
  return IsHsmRequest(operation.kind) && operation.limit != 0;
}

// A frozen archive must be invisible to calls that do not need it, and a single fault is bounded only for the
// namespace.
FaultProfile GetEffectiveProfile(const Operation& operation, FaultProfile profile, const Monitor& monitor) {
  if (operation.was_client_reconnecting) return FaultProfile::kUnlimited;
  const bool needs_archive = operation.kind == kRelease || MayWaitForArchive(operation, monitor);
  if (profile == FaultProfile::kFrozenArchive) return needs_archive ? FaultProfile::kUnlimited : FaultProfile::kNone;
  return profile == FaultProfile::kSingle && operation.kind == kRelease ? FaultProfile::kUnlimited : profile;
}

void CheckDuration(const Operation& operation, FaultProfile profile, const Monitor& monitor) {
  if (operation.was_client_faulty || MayWaitForArchive(operation, monitor)) return;
  Duration bound = profile == FaultProfile::kSingle ? kSingleFaultBound : kSystemCallBound;
  if (profile == FaultProfile::kNone) bound = kHealthyBound;
  if (operation.longest_call > bound) {
    ReportViolation("took over {} ms: {}", ToMilliseconds(bound), operation.ToString());
  }
}

bool WasContentChangedDuring(const Operation& operation, const History& history) {
  return std::ranges::any_of(history, [&](const Operation& change) {
    return change.fid == operation.fid && IsContentChange(change.kind) && change.applied_at &&
           operation.start <= *change.applied_at && *change.applied_at <= operation.end;
  });
}

// The linearizability check judges the errors of namespace changes, and whether a FID was really gone.
bool IsErrorAllowed(const Operation& operation, FaultProfile profile, const RunContext& context) {
  const ErrorCode code = operation.code;
  const OperationKind kind = operation.kind;
  const bool may_wait = MayWaitForArchive(operation, context.monitor);
  if (code == pb::TIMED_OUT && may_wait && context.scenario.config.restore_timeout > 0s) return true;
  // A request that skips an archived file succeeds only if an archive node confirms a copy.
  if (code == pb::UNAVAILABLE && kind == kArchive && context.scenario.fault_profile != FaultProfile::kNone &&
      context.monitor.WasArchived(operation.fid))
    return true;
  if (IsFaultError(code)) return profile == FaultProfile::kUnlimited;
  // UsageModel judges a refusal. Only a file with several names cannot move to another project.
  if (code == pb::QUOTA_EXCEEDED)
    return context.scenario.has_quotas && kind != kUnlink && kind != kRemoveDirectory &&
           (IsNamespaceChange(kind) || IsContentChange(kind));
  if (code == pb::CROSS_PROJECT) return context.scenario.has_quotas && (kind == kLink || kind == kRename);
  if (code == pb::OK || IsNamespaceChange(kind)) return true;
  // An open file outlives its last link, unless its data is released or its session has expired.
  if (code == pb::STALE) return !operation.was_opened || may_wait || profile == FaultProfile::kUnlimited;
  if (code == pb::ACCESS_DENIED) return operation.is_unprivileged;
  if (code == pb::NOT_FOUND) return kind == kLookup || kind == kList;
  if (code == pb::CANCELED) return kind == kArchive || (may_wait && context.monitor.WasCancelRequested(operation.fid));
  // The file is open, or keeps changing.
  if (code == pb::BUSY)
    return kind == kRelease || (kind == kArchive && WasContentChangedDuring(operation, context.history));
  return kind == kRelease && code == pb::NOT_ARCHIVED;
}

void CheckOutcome(const Operation& operation) {
  if (!IsNamespaceChange(operation.kind) && !IsContentChange(operation.kind)) return;
  if (operation.code == pb::OK) {
    if (!operation.applied_at || *operation.applied_at > operation.end) {
      ReportViolation("acknowledged before it was applied: {}", operation.ToString());
    }
  } else if (operation.applied_at && operation.code != pb::TIMED_OUT) {
    // A failed close may have written the data, as on any file system.
    if (!operation.was_opened) ReportViolation("applied although it failed: {}", operation.ToString());
  }
}

}  // namespace

void CheckCallPromises(const RunContext& context, TimePoint fault_start, TimePoint fault_end) {
  for (const Operation& operation : context.history) {
    CheckOutcome(operation);
    if (!operation.HasEnded()) continue;
    const bool overlaps_faults = operation.end >= fault_start && operation.start <= fault_end;
    const FaultProfile profile = GetEffectiveProfile(
        operation, overlaps_faults ? context.scenario.fault_profile : FaultProfile::kNone, context.monitor);
    CheckDuration(operation, profile, context.monitor);
    if (!IsErrorAllowed(operation, profile, context)) ReportViolation("unexpected error: {}", operation.ToString());
    context.monitor.GetUsage().CheckProjects(operation);
  }
}

}  // namespace firn::sim
