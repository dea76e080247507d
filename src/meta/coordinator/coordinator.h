#pragma once

#include <memory>
#include <set>
#include <vector>

#include "meta/coordinator/action_index.h"
#include "meta/leader_dispatcher.h"

namespace firn::meta::hsm {

// The leader's side of the coordinator: queue indexes, claim timers, waiting readers and purging.
class Coordinator {
 public:
  // Builds the soft state from context.GetState().
  static std::unique_ptr<Coordinator> Create(LeaderContext& context);

  virtual ~Coordinator() = default;

  // Called after each applied entry with changed_actions, and before that entry's Execute returns.
  virtual void HandleEffects(const Effects& effects) = 0;

  // Asks the archive nodes about the copies of the files in a release request. One check for each file.
  virtual Task<std::vector<pb::ReleaseCheck>> ConfirmArchiveCopies(const pb::Hsm& request) = 0;
  // The same for an archive request; see ObjectService::ConfirmAnyCopy.
  virtual Task<std::vector<pb::ReleaseCheck>> ConfirmAnyArchiveCopy(const pb::Hsm& request) = 0;

  // Adds the oldest request and, on the scheduler's shard, the state of the movers.
  virtual void ReportStatus(pb::ShardStatus& status) = 0;

  // For the tiering policy. AdmitRestores is that of the index, and also tells the scheduler.
  virtual ActionIndex& GetActionIndex() = 0;
  virtual size_t AdmitRestores(size_t max_count, pb::Overtaking overtaking) = 0;
  // See RestoreSuspender::RunRound.
  virtual Task<> UpdateSuspendedRestores(bool is_space_short) = 0;
  // See ObjectService::GetSilentNodes.
  virtual const std::set<NodeId>& GetSilentArchiveNodes() const = 0;
};

// Registers the movers' methods, those of the tiering policy, and WaitActions, ListObjects, CheckObjects,
// RelocateObjects and ReportLostChunks. `dispatcher` is needed only during the call.
void RegisterMethods(LeaderDispatcher<Coordinator>& dispatcher);

}  // namespace firn::meta::hsm
