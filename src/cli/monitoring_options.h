#pragma once

#include <memory>
#include <string>
#include <string_view>

#include <CLI/CLI.hpp>

#include "metrics/exporter.h"
#include "runtime/certificates.h"

namespace firn {

// The logs and metrics of a server or a mount.
struct MonitoringOptions {
  // Empty by default, because the endpoint has no authentication. Set it wherever Prometheus runs; journal/metrics.md
  // gives the cost for each request.
  std::string metrics_address;
  std::string log_format = "text";
  std::string log_level = "info";

  bool listens_later = false;  // See MetricsExporter::Options.
};

void AddMonitoringOptions(CLI::App& command, MonitoringOptions& options);

// Sets up the process's log on standard error, and starts its exporter. That is null without a metrics_address.
Result<std::unique_ptr<MetricsExporter>> StartMonitoring(const MonitoringOptions& options, const std::string& name,
                                                         std::string_view role, const CredentialPaths& credentials);

}  // namespace firn
