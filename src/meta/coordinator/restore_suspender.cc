#include "meta/coordinator/restore_suspender.h"

#include <algorithm>

namespace firn::meta::hsm {
namespace {

constexpr Duration kMinDemandAge = 2s;  // Before the nodes of a demand are probed.
constexpr size_t kDemandsPerRound = 32;
constexpr size_t kRestoresPerPage = 1024;
constexpr Duration kPageInterval = 100us;

}  // namespace

Task<> RestoreSuspender::RunRound(bool is_space_short) {
  if (!std::ranges::includes(objects_.GetSilentNodes(), awaited_nodes_) || recalls_.IsSuspendedDemandOnline()) {
    awaited_nodes_.clear();
    recalls_.ClearSuspendedDemands();
    while (index_.ResumeRestores(GetNow(), kRestoresPerPage) == kRestoresPerPage) co_await Sleep(kPageInterval);
  }
  if (is_space_short) SuspendRestores();
}

void RestoreSuspender::SuspendRestores() {
  const auto is_silent = [this](const pb::Volume& volume) { return objects_.GetSilentNodes().contains(volume.node()); };
  pb::DemandReport report;
  index_.ListDemands(GetNow(), kDemandsPerRound, report);
  google::protobuf::RepeatedPtrField<pb::ActionReference> restores;
  for (const pb::Demand& demand : report.demands()) {
    if (!demand.volumes().empty() && std::ranges::all_of(demand.volumes(), is_silent)) {
      index_.ListRestores(demand, kRestoresPerPage, restores);
      for (const pb::Volume& volume : demand.volumes()) awaited_nodes_.insert(volume.node());
    } else if (std::chrono::milliseconds(demand.age_ms()) >= kMinDemandAge) {
      for (const pb::Volume& volume : demand.volumes()) objects_.StartProbe(volume.node());
      if (!demand.volumes().empty() && !recalls_.IsOnline(demand) && std::cmp_less(restores.size(), kRestoresPerPage) &&
          recalls_.AddSuspendedDemand(demand)) {
        index_.ListRestores(demand, kRestoresPerPage, restores);
      }
    }
  }
  for (const pb::ActionReference& restore : restores) index_.SuspendRestore(restore.fid());
}

}  // namespace firn::meta::hsm
