#include "file_handover.h"

namespace firn::campaign {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(File, directory_index, name, kind, size, content_seed, inode_number,
                                   may_be_incomplete)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ModelContent, files, removed_files)

namespace {

size_t GetPreviousHost(const Options& options) {
  return (options.host_index + options.host_count - 1) % options.host_count;
}

Status AddFilesOfHost(size_t host_index, const HostGroup& hosts, Model& model) {
  const Result<nlohmann::json> value = hosts.ReadValue(host_index);
  FIRN_RETURN_IF_ERROR(value);
  ModelContent content = *value;
  for (File& file : content.files) model.PutFile(std::move(file));
  for (const File& file : content.removed_files) model.AddRemovedName(file);
  return {};
}

}  // namespace

Status HandOverFiles(const Options& options, HostGroup& hosts, Model& model) {
  if (options.host_count == 1) return {};
  FIRN_RETURN_IF_ERROR(hosts.EndPhase("handover", model.TakeContent()));
  return AddFilesOfHost(GetPreviousHost(options), hosts, model);
}

Status AddFilesOfOtherHosts(const Options& options, const HostGroup& hosts, Model& model) {
  for (size_t index = 0; index < options.host_count; ++index) {
    if (index != GetPreviousHost(options)) FIRN_RETURN_IF_ERROR(AddFilesOfHost(index, hosts, model));
  }
  return {};
}

}  // namespace firn::campaign
