#include "cost_meter.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <memory>
#include <numeric>
#include <ranges>
#include <sstream>

#include <curl/curl.h>
#include <fmt/core.h>

namespace firn::campaign {
namespace {

constexpr std::array kCostFields{&Costs::fuse_requests, &Costs::rpcs,       &Costs::rpc_us,
                                 &Costs::cpu_us,        &Costs::machine_us, &Costs::context_switches};

// Empty if the request fails.
std::string FetchMetrics(const std::string& address) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(), curl_easy_cleanup);
  std::string text;
  curl_easy_setopt(request.get(), CURLOPT_URL, fmt::format("http://{}/metrics", address).c_str());
  curl_easy_setopt(request.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT, 5L);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &text);
  curl_easy_setopt(
      request.get(), CURLOPT_WRITEFUNCTION, +[](const char* data, size_t, size_t size, std::string* output) {
        output->append(data, size);
        return size;
      });
  return curl_easy_perform(request.get()) == CURLE_OK ? text : "";
}

std::string GetLabel(const std::string& line, const std::string& name) {
  const size_t begin = line.find(name + "=\"") + name.size() + 2;
  return line.substr(begin, line.find('"', begin) - begin);
}

void AddMetrics(const std::string& address, Costs& costs) {
  std::istringstream stream(FetchMetrics(address));
  for (std::string line; std::getline(stream, line);) {
    const auto get_value = [&] { return std::stod(line.substr(line.rfind(' '))); };
    if (line.starts_with("firn_fuse_requests_total{")) {
      const bool is_cached = line.find("served_by=") != std::string::npos && GetLabel(line, "served_by") != "handler";
      costs.fuse_requests[GetLabel(line, "opcode") + (is_cached ? "(cached)" : "")] += get_value();
    }
    if (line.find("side=\"server\"") == std::string::npos) continue;
    if (line.starts_with("firn_rpc_duration_seconds_count{")) costs.rpcs[GetLabel(line, "method")] += get_value();
    if (line.starts_with("firn_rpc_duration_seconds_sum{")) costs.rpc_us[GetLabel(line, "method")] += get_value() * 1e6;
  }
}

double ReadCpuMicroseconds(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double CountContextSwitches(int pid) {
  double total_count = 0;
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    double running_ns = 0, runnable_ns = 0, count = 0;
    std::ifstream(task.path() / "schedstat") >> running_ns >> runnable_ns >> count;
    total_count += count;
  }
  return total_count;
}

CountsByName ReadMachineMicroseconds() {
  std::string name;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0, steal = 0;
  std::ifstream("/proc/stat") >> name >> user >> nice >> system >> idle >> io_wait >> interrupt >> soft_interrupt >>
      steal;
  const double tick_us = 1e6 / static_cast<double>(sysconf(_SC_CLK_TCK));
  return {{"busy", (user + nice + system + interrupt + soft_interrupt) * tick_us},
          {"steal", steal * tick_us},
          {"idle", (idle + io_wait) * tick_us}};
}

double SumCounts(const CountsByName& counts) {
  const auto values = std::views::values(counts);
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// The sum, and then the parts from the largest down to the last that does not round to zero.
std::string FormatCounts(std::string_view title, const CountsByName& counts, int precision) {
  if (counts.empty()) return "";
  std::vector<std::pair<std::string, double>> parts(counts.begin(), counts.end());
  std::ranges::sort(parts, std::greater(), &std::pair<std::string, double>::second);
  std::string text = fmt::format("\n           {} {:.{}f}:", title, SumCounts(counts), precision);
  for (const auto& [name, count] : parts) {
    if (count * std::pow(10, precision) >= 0.5) text += fmt::format(" {} {:.{}f}", name, count, precision);
  }
  return text;
}

}  // namespace

Costs ComputeCostsPerOperation(const Costs& later, const Costs& earlier, double divisor) {
  Costs result;
  for (const auto field : kCostFields) {
    for (const auto& [name, count] : later.*field) {
      const double increase = count - ((earlier.*field).contains(name) ? (earlier.*field).at(name) : 0);
      if (increase > 0) (result.*field)[name] = increase / divisor;
    }
  }
  return result;
}

std::string FormatCosts(const Costs& costs) {
  constexpr double kMinRpcCount = 0.05;
  std::string server_times;
  for (const auto& [method, count] : costs.rpcs) {
    if (count < kMinRpcCount || !costs.rpc_us.contains(method)) continue;
    server_times += fmt::format(" {} {:.0f}", method, costs.rpc_us.at(method) / count);
  }
  return FormatCounts("FUSE requests", costs.fuse_requests, 2) + FormatCounts("RPCs", costs.rpcs, 2) +
         (server_times.empty() ? "" : "\n           us in the server for each RPC:" + server_times) +
         FormatCounts("CPU us", costs.cpu_us, 0) + FormatCounts("context switches", costs.context_switches, 1) +
         FormatCounts("machine us", costs.machine_us, 0);
}

Costs ReadCosts(const std::vector<MeteredProcess>& processes) {
  Costs costs;
  for (const MeteredProcess& process : processes) {
    if (!process.metrics_address.empty()) AddMetrics(process.metrics_address, costs);
    costs.cpu_us[process.role] += ReadCpuMicroseconds(process.pid);
    costs.context_switches[process.role] += CountContextSwitches(process.pid);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  costs.cpu_us["caller"] = ReadCpuMicroseconds(getpid());
  costs.context_switches["caller"] = static_cast<double>(usage.ru_nvcsw + usage.ru_nivcsw);
  costs.machine_us = ReadMachineMicroseconds();
  return costs;
}

}  // namespace firn::campaign
