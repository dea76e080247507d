#include "meta/membership/health_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "cluster/map_methods.h"
#include "common/disk_reserve.h"

namespace firn::meta {
namespace {

// Random, because a fixed interval could stay in phase with a periodic stall, such as that of a CPU quota.
constexpr Duration kMinSampleInterval = 50ms;
constexpr Duration kMaxSampleInterval = 150ms;
// Only an answer gives a sample, so that a partition is not taken for a slow network once it has healed.
constexpr Duration kProbeTimeout = 10s;
constexpr Duration kReportLifetime = 5s;
// A count, not a time, so that a pause of this process is not attributed to its peers.
constexpr int kSilentProbeCount = 5;
// Later, the elected leader has ended its grace period, and a transfer would be a second outage.
constexpr Duration kSuccessionWindow = 1500ms;
// An idle disk keeps its verdict for this long.
constexpr Duration kWriteSampleLifetime = 5min;
constexpr Duration kDiskSpaceInterval = 250ms;
// A nearly full disk must gain this fraction of the reserve, so that its node does not lead and resign in turn.
constexpr uint64_t kReserveHysteresisDivisor = 16;
// The reserve is exhausted once less than this fraction of it is free.
constexpr uint64_t kExhaustedReserveDivisor = 2;

// Returns by how much the current loop was late to end the interval.
Task<Duration> SleepForSampleInterval() {
  const TimePoint deadline = GetNow() + GetRandomDuration(kMinSampleInterval, kMaxSampleInterval);
  co_await SleepUntil(deadline);
  co_return GetNow() - deadline;
}

// The lower one of two middle values, so that one slow peer of two does not count against this node.
Duration GetLowerMedian(std::vector<Duration>& delays) {
  const auto middle = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, middle);
  return *middle;
}

}  // namespace

HealthMonitor::HealthMonitor(Environment& environment, raft::Host& host, Function<void(const HealthView&)> publish_view)
    : environment_(environment),
      network_(*environment.reactors.front().network),
      host_(host),
      publish_view_(std::move(publish_view)),
      loop_delays_(environment.reactors.size()),
      runner_(environment),
      server_(network_) {
  server_.Register(methods::kProbePeer, std::bind_front(&HealthMonitor::AnswerProbe, this));
  tasks_.Spawn(WatchDiskSpace());
  tasks_.Spawn(RunProbes());
}

void HealthMonitor::SetLoad(double request_rate, bool is_busy, const std::map<ShardId, NodeId>& successors) {
  load_.set_request_rate(static_cast<uint32_t>(request_rate));
  load_.set_is_busy(is_busy);
  load_.clear_successors();
  for (const auto& [shard, node] : successors) (*load_.mutable_successors())[shard] = node;
}

std::map<NodeId, double> HealthMonitor::GetAvailablePeerRates() const {
  std::map<NodeId, double> rates;
  for (const NodeId node : view_.available_peers) rates[node] = peers_.at(node).health.request_rate();
  return rates;
}

Task<> HealthMonitor::RunProbes() {
  while (true) {
    UpdatePeerSet();
    SampleDiskDelay();
    UpdateImpairment(UpdateDelays());
    UpdateView();
    for (const auto& [node, peer] : peers_) tasks_.Spawn(ProbePeer(node));
    co_await SleepForSampleInterval();
  }
}

Task<> HealthMonitor::WatchDiskSpace() {
  while (true) {
    if (const Result<DiskSpace> space = co_await environment_.disk->GetSpace(); space.ok()) {
      const uint64_t reserve = ComputeDiskReserve(space->total_bytes);
      const uint64_t hysteresis = is_disk_nearly_full_ ? reserve / kReserveHysteresisDivisor : 0;
      is_disk_nearly_full_ = space->available_bytes < reserve + hysteresis || host_.IsLogOutOfSpace();
      is_reserve_exhausted_ = space->available_bytes < reserve / kExhaustedReserveDivisor;
    }
    co_await Sleep(kDiskSpaceInterval);
  }
}

Task<> HealthMonitor::ProbePeer(NodeId node) {
  int& unanswered_count = peers_.at(node).unanswered_count;
  unanswered_count = std::min(unanswered_count + 1, kSilentProbeCount);
  const TimePoint start_time = GetNow();
  const Result<pb::NodeHealth> report =
      co_await CallNode(network_, {node, 0}, methods::kProbePeer, health_, kProbeTimeout);
  const auto peer = peers_.find(node);
  if (!report.ok() || peer == peers_.end()) co_return;
  StoreReport(node, *report);
  peer->second.round_trips.AddSample(GetNow() - start_time);
  peer->second.inbound_loss_delay = std::chrono::microseconds(report->caller_loss_delay_us());
}

Task<> HealthMonitor::SampleLoopDelay(size_t reactor_index) {
  while (true)
    loop_delays_[reactor_index].AddSample(co_await runner_.RunOnReactor(reactor_index, SleepForSampleInterval()));
}

Task<Result<pb::NodeHealth>> HealthMonitor::AnswerProbe(const CallContext& context, const pb::NodeHealth& report) {
  StoreReport(context.node, report);
  pb::NodeHealth answer = health_;
  if (const auto peer = peers_.find(context.node); peer != peers_.end()) {
    answer.set_caller_loss_delay_us(peer->second.losses.GetMeanDelay().value_or(0s) / 1us);
  }
  co_return answer;
}

void HealthMonitor::StoreReport(NodeId node, const pb::NodeHealth& report) {
  const auto peer = peers_.find(node);
  if (peer == peers_.end()) return;
  peer->second.health = report;
  peer->second.report_time = GetNow();
  peer->second.unanswered_count = 0;
}

void HealthMonitor::UpdatePeerSet() {
  if (map_ == network_.GetClusterMap()) return;
  map_ = network_.GetClusterMap();
  std::set<NodeId> nodes;
  for (ShardId group = kMapGroup; group <= GetShardCount(*map_); ++group) {
    const std::vector<NodeId> hosts = GetGroupHosts(*map_, group);
    if (Contains(hosts, environment_.node)) nodes.insert(hosts.begin(), hosts.end());
  }
  nodes.erase(environment_.node);
  std::erase_if(peers_, [&nodes](const auto& item) { return !nodes.contains(item.first); });
  for (const NodeId node : nodes) peers_.try_emplace(node);
}

void HealthMonitor::SampleDiskDelay() {
  if (const std::optional<Duration> delay = host_.TakeWriteDelay()) {
    write_delays_.AddSample(*delay);
    last_write_time_ = GetNow();
    if (*delay >= write_delays_.GetMedian()) last_slow_write_time_ = GetNow();
  } else if (GetNow() - last_write_time_ > kWriteSampleLifetime) {
    write_delays_.Clear();
  }
}

LoopDelays HealthMonitor::UpdateDelays() {
  std::vector<Duration> round_trips;
  std::vector<Duration> loss_delays;
  for (auto& [node, peer] : peers_) {
    if (peer.report_time + kReportLifetime < GetNow()) peer.round_trips.Clear();
    if (const std::optional<Duration> mean = peer.round_trips.GetMean()) round_trips.push_back(*mean);
    peer.losses.AddSample(network_.GetSegmentCounts({node, 0}));
    if (const std::optional<Duration> mean = peer.losses.GetMeanDelay()) {
      loss_delays.push_back(std::max(*mean, peer.inbound_loss_delay));
    }
  }
  std::vector<Duration> reactor_delays;
  for (const DelayWindow& window : loop_delays_) {
    if (const std::optional<Duration> mean = window.GetMean()) reactor_delays.push_back(*mean);
  }
  health_ = load_;
  health_.set_silent_archive_count(archive_probe_.GetSilentCount());
  if (!round_trips.empty()) health_.set_network_delay_us(GetLowerMedian(round_trips) / 1us);
  if (!loss_delays.empty()) health_.set_loss_delay_us(GetLowerMedian(loss_delays) / 1us);
  if (const std::optional<Duration> median = write_delays_.GetMedian()) health_.set_disk_delay_us(*median / 1us);
  if (reactor_delays.empty()) return {};
  // Load delays the loops of busy shards, whereas a lack of CPU time delays all of them.
  health_.set_cpu_delay_us(std::ranges::min(reactor_delays) / 1us);
  return {.first_reactor = reactor_delays.front(), .maximum = std::ranges::max(reactor_delays)};
}

void HealthMonitor::UpdateImpairment(LoopDelays loop_delays) {
  std::vector<const pb::NodeHealth*> reports;
  for (const auto& [node, peer] : peers_) {
    if (peer.report_time + kReportLifetime < GetNow()) continue;
    reports.push_back(&peer.health);
    if (peer.health.impairment() != pb::IMPAIRMENT_NONE)
      (*health_.mutable_slow_peers())[node] = peer.health.impairment();
  }
  const pb::Impairment observed = FindSlowResource(health_, loop_delays, reports);
  filter_.AddObservation(observed, GetNow(), observed == pb::IMPAIRMENT_SLOW_DISK ? last_slow_write_time_ : GetNow());
  health_.set_impairment(network_.CanAcceptClients() ? filter_.GetVerdict() : pb::IMPAIRMENT_REFUSES_CLIENTS);
  health_.set_is_disk_nearly_full(is_disk_nearly_full_);
  health_.set_is_reserve_exhausted(is_reserve_exhausted_);
  if (is_disk_nearly_full_) health_.set_impairment(pb::IMPAIRMENT_FULL_DISK);
}

void HealthMonitor::UpdateView() {
  HealthView view{.is_impaired = health_.impairment() != pb::IMPAIRMENT_NONE};
  view.own_successors.insert(load_.successors().begin(), load_.successors().end());
  if (health_.is_disk_nearly_full()) view.full_nodes.insert(environment_.node);
  if (health_.is_reserve_exhausted()) view.exhausted_nodes.insert(environment_.node);
  for (const auto& [node, peer] : peers_) {
    if (peer.health.is_disk_nearly_full()) view.full_nodes.insert(node);
    if (peer.health.is_reserve_exhausted()) view.exhausted_nodes.insert(node);
    if (peer.unanswered_count >= kSilentProbeCount) {
      view.silent_peers.insert(node);
      if (peer.report_time + kSuccessionWindow >= GetNow()) {
        view.failover_successors.insert(peer.health.successors().begin(), peer.health.successors().end());
      }
    }
    if (peer.report_time + kReportLifetime >= GetNow() && peer.health.impairment() == pb::IMPAIRMENT_NONE) {
      view.healthy_peers.insert(node);
      if (!peer.health.is_busy()) view.available_peers.insert(node);
    }
  }
  if (view == view_) return;
  if (view.is_impaired && !view_.is_impaired) {
    spdlog::warn("this node leaves leadership to its peers: {}", health_.ShortDebugString());
  } else if (!view.is_impaired && view_.is_impaired) {
    spdlog::info("this node may lead again");
  }
  view_ = std::move(view);
  publish_view_(view_);
}

}  // namespace firn::meta
