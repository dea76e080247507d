#include "cli/monitoring_options.h"

#include <fmt/chrono.h>
#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>

#include "cli/output.h"
#include "cluster/config_file.h"
#include "common/escape.h"
#include "runtime/credential_store.h"

namespace firn {
namespace {

// Writes each log message as one JSON object on one line.
class JsonLogFormatter final : public spdlog::formatter {
 public:
  JsonLogFormatter(std::string name, std::string_view role) : name_(std::move(name)), role_(role) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const auto second = std::chrono::floor<std::chrono::seconds>(record.time);
    const std::string_view message(record.payload.data(), record.payload.size());
    const Json object = {{"time", fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(second.time_since_epoch().count()),
                                              (record.time - second) / 1us)},
                         {"level", spdlog::level::to_string_view(record.level).data()},
                         {"name", name_},
                         {"role", role_},
                         {"message", IsValidUtf8(message) ? std::string(message) : EscapeName(message)}};
    output.append(object.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + '\n');
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLogFormatter>(name_, role_); }

 private:
  std::string name_;
  std::string role_;
};

}  // namespace

void AddMonitoringOptions(CLI::App& command, MonitoringOptions& options) {
  command.add_option("--metrics-address", options.metrics_address, "Serve Prometheus metrics there (default: off)")
      ->type_name("HOST:PORT")
      ->envname("FIRN_METRICS_ADDRESS")
      ->check([](const std::string& address) { return std::string(ParseAddress(address).status().message()); });
  command.add_option("--log-format", options.log_format, "Default: text")
      ->transform(CLI::IsMember({"text", "json"}, CLI::ignore_case));
  command.add_option("--log-level", options.log_level, "Default: info")
      ->transform(CLI::IsMember({"debug", "info", "warning", "error"}, CLI::ignore_case));
}

Result<std::unique_ptr<MetricsExporter>> StartMonitoring(const MonitoringOptions& options, const std::string& name,
                                                         std::string_view role, const CredentialPaths& credentials) {
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  if (options.log_format == "json") spdlog::set_formatter(std::make_unique<JsonLogFormatter>(name, role));

  if (options.metrics_address.empty()) return std::unique_ptr<MetricsExporter>();
  const Result<std::shared_ptr<const CredentialStore>> store = CredentialStore::Open(credentials);
  FIRN_RETURN_IF_ERROR(store);
  return MetricsExporter::Create({.address = options.metrics_address,
                                  .name = name,
                                  .role = std::string(role),
                                  .version = FIRN_VERSION,
                                  .credentials = *store,
                                  .listens_later = options.listens_later});
}

}  // namespace firn
