#pragma once

#include <vector>

#include <prometheus/collectable.h>
#include <prometheus/metric_family.h>

namespace firn {

class ServerHost;

// At each scrape, asks a server of this process what `firn status` would ask it, and exports every numeric field.
// Contacts no other node, and leaves out what the server has not answered after 2 s.
class StatusMetrics final : public prometheus::Collectable {
 public:
  explicit StatusMetrics(ServerHost& host) : host_(host) {}

  std::vector<prometheus::MetricFamily> Collect() const override;

 private:
  ServerHost& host_;
};

}  // namespace firn
