#include "runtime/child_process.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

namespace firn {

std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return pointers;
}

bool RunProgram(std::vector<std::string> arguments) {
  pid_t pid = 0;
  int wait_status = 0;
  return posix_spawnp(&pid, arguments.front().c_str(), nullptr, nullptr, MakeArgumentVector(arguments).data(),
                      environ) == 0 &&
         TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) == pid && wait_status == 0;
}

}  // namespace firn
