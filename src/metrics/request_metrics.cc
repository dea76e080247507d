#include "metrics/request_metrics.h"

namespace firn {

void RequestMetrics::RecordRequest(Side side, MethodId method, std::string_view method_name, ErrorCode code,
                                   Duration duration) {
  prometheus::Histogram*& histogram = histograms_[{side, method}];
  if (histogram == nullptr) {
    histogram = &prometheus::BuildHistogram()
                     .Name("firn_rpc_duration_seconds")
                     .Help("Time from a request to its response or error")
                     .Register(registry_)
                     .Add(MakeLabels(side, method_name), prometheus::Histogram::BucketBoundaries{
                                                             1e-4, 3e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1, 0.3, 1, 3, 10});
  }
  histogram->Observe(std::chrono::duration<double>(duration).count());
  if (code == pb::OK) return;

  prometheus::Counter*& counter = error_counters_[{side, method, code}];
  if (counter == nullptr) {
    prometheus::Labels labels = MakeLabels(side, method_name);
    labels["code"] = pb::ErrorCode_Name(code);
    counter = &prometheus::BuildCounter()
                   .Name("firn_rpc_errors_total")
                   .Help("Requests that ended with an error")
                   .Register(registry_)
                   .Add(labels);
  }
  counter->Increment();
}

prometheus::Labels RequestMetrics::MakeLabels(Side side, std::string_view method_name) const {
  return {{"side", side == Side::kServer ? "server" : "caller"},
          {"method", std::string(method_name)},
          {"loop", std::to_string(loop_index_)}};
}

}  // namespace firn
