#pragma once

#include <CLI/CLI.hpp>

#include "cli/cluster_files.h"

namespace firn {

// Adds --config, which it returns, and --certificates.
CLI::Option* AddConfigOptions(CLI::App& command, ClusterFiles& files);

// Adds the required role of a new node as the option `role_option`, and --domain.
void AddNodeOptions(CLI::App& command, const std::string& role_option, std::string& role_name, std::string& domain);

// Adds --ready-fd. `descriptor` keeps its value if the option is absent.
void AddReadyOption(CLI::App& command, int& descriptor);

// Writes one byte to `descriptor` and closes it. Does nothing if it is negative.
void NotifyReady(int descriptor);

}  // namespace firn
