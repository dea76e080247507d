#pragma once

#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "rpc/network.h"

namespace firn {

// Latency histograms and error counters of one event loop. Each loop has series of its own, so loops share no lock and
// no cache line.
class RequestMetrics final : public RequestObserver {
 public:
  RequestMetrics(prometheus::Registry& registry, size_t loop_index) : registry_(registry), loop_index_(loop_index) {}

  void RecordRequest(Side side, MethodId method, std::string_view method_name, ErrorCode code,
                     Duration duration) override;

 private:
  prometheus::Labels MakeLabels(Side side, std::string_view method_name) const;

  prometheus::Registry& registry_;
  const size_t loop_index_;
  absl::flat_hash_map<std::tuple<Side, MethodId>, prometheus::Histogram*> histograms_;
  absl::flat_hash_map<std::tuple<Side, MethodId, ErrorCode>, prometheus::Counter*> error_counters_;
};

}  // namespace firn
