#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "common/result.h"

namespace firn {

// The paths of a command: its arguments, and those of --files-from.
struct PathArguments {
  std::vector<std::string> paths;
  std::string list_path;
  bool is_nul_separated = false;
  bool is_recursive = false;
};

// Removes a UTF-8 byte-order mark and final carriage returns, and empties a blank line. Returns the reason if `line`
// cannot be one line of a text file, and otherwise null.
const char* NormalizeLine(std::string& line);

// Adds PATH, -r, --files-from and -0.
void AddPathOptions(CLI::App& command, PathArguments& arguments);

// Reads the whole list first, so that a bad one changes nothing. In a list of lines it ignores a UTF-8 byte-order
// mark, a carriage return at the end of a line, and blank lines.
Result<std::vector<std::string>> CollectPaths(const PathArguments& arguments);

}  // namespace firn
