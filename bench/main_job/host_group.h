#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "common/result.h"
#include "options.h"

namespace firn::campaign {

// The time that this host spent on one phase, without its wait for the other hosts. Times are in Unix seconds.
struct Phase {
  std::string name;
  double start_time = 0;
  double end_time = 0;
};

// The instances of the benchmark that share one run, one on each host. They exchange values through files beside the
// tree, so they need no connection of their own. A group of one host makes no call.
class HostGroup {
 public:
  // Requires options.mounts to be set before the first EndPhase.
  explicit HostGroup(const Options& options);

  // Publishes `value`, and waits until every host has ended the phase `name`. The next phase starts then.
  Status EndPhase(std::string name, const nlohmann::json& value = {});

  // What `host_index` has published at the end of the last phase.
  Result<nlohmann::json> ReadValue(size_t host_index) const;

  // Makes EndPhase fail on the other hosts.
  void Abort() const;

  const std::vector<Phase>& phases() const { return phases_; }

 private:
  std::filesystem::path GetDirectory() const;
  std::filesystem::path GetPhaseDirectory() const { return GetDirectory() / std::to_string(phases_.size()); }
  // Repeats `attempt`, whose calls may fail during a fault, until it returns true.
  template <typename Attempt>
  Status RepeatUntilDone(std::string_view description, const Attempt& attempt) const;

  const Options& options_;
  std::vector<Phase> phases_;
  double phase_start_time_;
  nlohmann::json own_value_;
};

}  // namespace firn::campaign
