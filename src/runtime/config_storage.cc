#include "runtime/config_storage.h"

#include "runtime/local_file.h"

namespace firn {

Result<ClusterConfig> LoadConfig(const std::filesystem::path& path) {
  const Result<std::string> text = ReadLocalFile(path);
  FIRN_RETURN_IF_ERROR(text);
  return ParseConfig(*text, path.native());
}

Status SaveConfig(const ClusterConfig& config, const std::filesystem::path& path) {
  FIRN_RETURN_IF_ERROR(ValidateConfig(config));
  return ReplaceLocalFile(path, FormatConfig(config));
}

}  // namespace firn
