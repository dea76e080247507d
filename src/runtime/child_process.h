#pragma once

#include <string>
#include <vector>

namespace firn {

// For exec(3) and posix_spawn(3). The pointers lead into `arguments`.
std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments);

// Runs a program from PATH and waits for it. Returns whether it exited with status 0.
bool RunProgram(std::vector<std::string> arguments);

}  // namespace firn
