#include "meta/coordinator/route_table.h"

#include <algorithm>
#include <optional>
#include <ranges>

namespace firn::meta::hsm {
namespace {

// One unanswered probe of a mover's window stays below the margin, and two exceed it.
constexpr Duration kDelayMargin = 10ms;
constexpr int kSlowFactor = 4;

}  // namespace

void RouteTable::SetDelays(NodeId mover, const pb::PollAssignmentsRequest& request) {
  std::map<NodeId, State>& routes = routes_[mover];
  std::erase_if(routes, [&request](const auto& item) { return !request.archive_delays_us().contains(item.first); });
  for (const auto& [node, delay_us] : request.archive_delays_us()) {
    routes[node].delay = std::chrono::microseconds(std::max(delay_us, request.data_delay_us()));
  }
}

std::vector<RouteTable::Route> RouteTable::UpdateVerdicts(TimePoint now) {
  // A route that is avoided has no traffic, so its delay is no standard for those that carry the work.
  std::optional<Duration> best_delay;
  for (const auto& [mover, routes] : routes_) {
    for (const auto& [node, state] : routes) {
      if (!state.IsSlow()) best_delay = std::min(state.delay, best_delay.value_or(state.delay));
    }
  }
  has_fast_route_ = best_delay.has_value();
  std::vector<Route> new_slow_routes;
  for (auto& [mover, routes] : routes_) {
    for (auto& [node, state] : routes) {
      const bool was_slow = state.IsSlow();
      const bool is_delayed = best_delay && state.delay > kDelayMargin + kSlowFactor * *best_delay;
      state.filter.AddObservation(is_delayed ? pb::IMPAIRMENT_SLOW_NETWORK : pb::IMPAIRMENT_NONE, now);
      if (!was_slow && state.IsSlow()) new_slow_routes.push_back({mover, node});
    }
  }
  return new_slow_routes;
}

bool RouteTable::IsSlow(Route route) const {
  const auto routes = routes_.find(route.mover);
  if (!has_fast_route_ || routes == routes_.end()) return false;
  const auto state = routes->second.find(route.archive_node);
  return state != routes->second.end() && state->second.IsSlow();
}

bool RouteTable::HasDelays() const {
  return std::ranges::any_of(routes_ | std::views::values | std::views::join | std::views::values,
                             [](const State& state) { return state.delay > 0s || state.IsSlow(); });
}

bool RouteTable::IsNodeSlow(NodeId node) const {
  bool has_route = false;
  for (const auto& [mover, routes] : routes_) {
    for (const auto& [archive_node, state] : routes) {
      if (node != mover && node != archive_node) continue;
      if (!state.IsSlow()) return false;
      has_route = true;
    }
  }
  return has_route && has_fast_route_;
}

}  // namespace firn::meta::hsm
