#include "client/rollback_detector.h"

#include "common/generation.h"
#include "common/version_history.h"

namespace firn {

void RollbackDetector::RecordCommit(const pb::MutateResponse& response) {
  ObserveAttributes(response.attributes());
  committed_version_ = response.attributes().data_version();
  generation_ = GetEntryGeneration(response.write_epoch());
}

void RollbackDetector::ObserveAttributes(const pb::Attributes& attributes) {
  const uint32_t generation = GetEntryGeneration(attributes.data_version());
  if (!NeedsAttributes(generation)) return;
  generation_ = generation;
  if (!DescendsFromVersion(attributes, committed_version_)) RecordRollback();
}

void RollbackDetector::RecordRollback() {
  committed_version_ = 0;
  ++rollback_count_;
}

}  // namespace firn
