#include "common/check.h"

#include <cstdlib>

#include <spdlog/spdlog.h>

namespace firn {

void AbortProcess(std::string_view message, std::source_location location) {
  spdlog::critical("{}:{}: {}", location.file_name(), location.line(), message);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace firn
