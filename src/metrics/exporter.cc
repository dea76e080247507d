#include "metrics/exporter.h"

#include <thread>

#include <prometheus/exposer.h>
#include <prometheus/gauge.h>

#include "common/retry_delays.h"
#include "metrics/request_metrics.h"
#include "metrics/status_metrics.h"
#include "runtime/heap_size.h"
#include "runtime/proc_files.h"
#include "runtime/server_host.h"

namespace firn {
namespace {

// umount returns before the mount's process exits, and that process needs up to 2 s to stop its HTTP server.
constexpr Duration kListenTimeout = 5s;

// Null if it cannot listen. The HTTP server's threads inherit a mask that blocks all signals, because a mount receives
// SIGTERM through a signalfd.
std::unique_ptr<prometheus::Exposer> StartHttpServer(const std::string& address) {
  std::unique_ptr<prometheus::Exposer> exposer;
  StartThread("firn-metrics", [&] {
    const auto deadline = std::chrono::steady_clock::now() + kListenTimeout;
    while (!exposer && std::chrono::steady_clock::now() < deadline) {
      try {
        exposer = std::make_unique<prometheus::Exposer>(address);
      } catch (const std::exception&) {  // It does not name the cause.
        std::this_thread::sleep_for(kForegroundRetryDelay);
      }
    }
  }).join();
  return exposer;
}

void AddConstant(prometheus::Registry& registry, const char* name, const char* help, const prometheus::Labels& labels,
                 double value) {
  prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add(labels).Set(value);
}

double ToUnixSeconds(auto time) { return std::chrono::duration<double>(time.time_since_epoch()).count(); }

class ProcessMetrics final : public prometheus::Collectable {
 public:
  explicit ProcessMetrics(std::shared_ptr<const CredentialStore> store) : store_(std::move(store)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    prometheus::Registry registry;
    AddConstant(registry, "firn_certificate_expiry_time_seconds",
                "When the loaded certificate or its authority expires", {},
                ToUnixSeconds(store_->GetCredentials()->expiry_time));
    AddConstant(registry, "firn_heap_bytes", "Bytes of live allocations", {}, static_cast<double>(GetHeapBytes()));
    return registry.Collect();
  }

 private:
  const std::shared_ptr<const CredentialStore> store_;
};

class FuseMetrics final : public prometheus::Collectable {
 public:
  explicit FuseMetrics(std::function<FuseRequestCounts()> get_counts) : get_counts_(std::move(get_counts)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    prometheus::Registry registry;
    auto& family =
        prometheus::BuildCounter().Name("firn_fuse_requests_total").Help("Requests of the kernel").Register(registry);
    for (const auto& [labels, count] : get_counts_()) {
      family.Add({{"opcode", labels.first}, {"served_by", labels.second}}).Increment(static_cast<double>(count));
    }
    auto& reads =
        prometheus::BuildCounter().Name("firn_proc_reads_total").Help("Inspections of callers").Register(registry);
    for (const auto& [file, count] : GetProcReadCounts())
      reads.Add({{"file", file}}).Increment(static_cast<double>(count));
    return registry.Collect();
  }

 private:
  const std::function<FuseRequestCounts()> get_counts_;
};

}  // namespace

Result<std::unique_ptr<MetricsExporter>> MetricsExporter::Create(const Options& options) {
  std::unique_ptr<MetricsExporter> exporter(new MetricsExporter);
  exporter->address_ = options.address;
  exporter->registry_ = std::make_shared<prometheus::Registry>();
  prometheus::Registry& registry = *exporter->registry_;
  AddConstant(registry, "firn_info", "The process's identity",
              {{"name", options.name}, {"role", options.role}, {"version", options.version}}, 1);
  AddConstant(registry, "firn_start_time_seconds", "When the process started", {},
              ToUnixSeconds(std::chrono::system_clock::now()));
  exporter->process_ = std::make_shared<ProcessMetrics>(options.credentials);
  if (!options.listens_later) FIRN_RETURN_IF_ERROR(exporter->Listen());
  return exporter;
}

Status MetricsExporter::Listen() {
  exposer_ = StartHttpServer(address_);
  if (!exposer_) {
    return {pb::IO_ERROR, fmt::format("cannot serve metrics on {}: the port is in use or not permitted, or the "
                                      "address is not of this machine",
                                      address_)};
  }
  exposer_->RegisterCollectable(registry_);
  exposer_->RegisterCollectable(process_);
  if (fuse_requests_) exposer_->RegisterCollectable(fuse_requests_);
  return {};
}

MetricsExporter::~MetricsExporter() = default;

RequestObserver& MetricsExporter::AddLoop() {
  return *observers_.emplace_back(std::make_unique<RequestMetrics>(*registry_, observers_.size()));
}

void MetricsExporter::AddFuseRequests(std::function<FuseRequestCounts()> get_counts) {
  fuse_requests_ = std::make_shared<FuseMetrics>(std::move(get_counts));
  if (exposer_) exposer_->RegisterCollectable(fuse_requests_);
}

void MetricsExporter::AddServer(ServerHost& host) {
  for (const Reactor& reactor : host.GetEnvironment().reactors) {
    reactor.loop->Post([network = reactor.network, observer = &AddLoop()] { network->SetObserver(observer); });
  }
  status_ = std::make_shared<StatusMetrics>(host);
  exposer_->RegisterCollectable(status_);
}

}  // namespace firn
