#pragma once

#include "meta/leader_context.h"

namespace firn::meta {

// Proposes the entries that finish what other entries have left undone in layouts; see meta/state/extent_store.h.
class LayoutCleaner {
 public:
  explicit LayoutCleaner(LeaderContext& context);

  void HandleEffects(const Effects& effects);

 private:
  Task<> Run();

  LeaderContext& context_;
  Notifier cleanup_queued_;
  TaskScope tasks_;
};

// `attributes` are the result of a change. If that has left the count of its removed bytes to the cleaner, waits a
// bounded time for it and corrects hole_bytes.
Task<> WaitForExactHoleBytes(const LeaderContext& context, pb::Attributes& attributes);

}  // namespace firn::meta
