#include "verification.h"

#include <fcntl.h>

#include <cerrno>
#include <cstring>

#include <fmt/core.h>

#include "file_handover.h"
#include "file_io.h"
#include "parallel.h"

namespace firn::campaign {
namespace {

Status ResolveOutcome(const UnknownOutcome& outcome, Mount mount, Model& model) {
  const std::string path = model.GetPath(outcome.witness);
  struct stat attributes{};
  const bool exists = fstatat(mount.descriptor, path.c_str(), &attributes, 0) == 0;
  if (!exists && errno != ENOENT) return MakeErrnoStatus(errno, "stat " + path);
  for (const File& file : exists ? outcome.files_if_witness_exists : outcome.files_otherwise) model.PutFile(file);
  return {};
}

Status VerifyListing(const Model& model, size_t directory_index, Mount mount, Findings& findings) {
  const std::string& path = model.GetDirectoryPath(directory_index);
  const Result<std::multiset<std::string>> names = ListDirectory(mount, path);
  FIRN_RETURN_IF_ERROR(names);
  const auto add_difference = [&](std::string_view difference, const std::string& name) {
    findings.AddWrongAnswer(fmt::format("final listing of {} on mount {} {} {}", path, mount.index, difference, name));
  };
  std::map<std::string, File> unlisted_files = model.ListFiles(directory_index);
  for (const std::string& name : *names) {
    if (unlisted_files.erase(name) == 0) add_difference("has the extra name", name);
  }
  for (const auto& [name, file] : unlisted_files) add_difference("lacks", name);
  return {};
}

std::optional<std::string> CompareFile(Mount mount, const std::string& path, const File& file) {
  struct stat attributes{};
  if (fstatat(mount.descriptor, path.c_str(), &attributes, 0) != 0) return strerrorname_np(errno);
  if (std::optional<std::string> difference = CompareAttributes(attributes, file)) return difference;
  return file.size == 0 || file.may_be_incomplete ? std::nullopt : CompareContent(mount, path, file);
}

}  // namespace

Result<VerificationResult> VerifyNamespace(const Options& options, HostGroup& hosts, Model& model,
                                           const MountSet& mounts, Findings& findings) {
  const std::vector<UnknownOutcome> outcomes = model.TakeUnknownOutcomes();
  FIRN_RETURN_IF_ERROR(RunInParallel(
      outcomes.size(), [&](size_t index) { return ResolveOutcome(outcomes[index], mounts.GetMount(index), model); }));
  FIRN_RETURN_IF_ERROR(HandOverFiles(options, hosts, model));

  VerificationResult result{.unknown_outcome_count = outcomes.size()};
  std::vector<File> files;
  for (size_t index = 0; index < model.directory_count(); ++index) {
    for (auto& [name, file] : model.ListFiles(index)) {
      result.byte_count += file.may_be_incomplete ? 0 : file.size;
      files.push_back(std::move(file));
    }
  }
  result.file_count = files.size();

  FIRN_RETURN_IF_ERROR(AddFilesOfOtherHosts(options, hosts, model));
  const size_t listing_count = options.host_count == 1 ? mounts.size() : 1;
  FIRN_RETURN_IF_ERROR(RunInParallel(model.directory_count() * listing_count, [&](size_t index) {
    return VerifyListing(model, index / listing_count, mounts.GetMount(index), findings);
  }));
  FIRN_RETURN_IF_ERROR(RunInParallel(files.size(), [&](size_t index) {
    const Mount mount = mounts.GetMount(index);
    const std::string path = model.GetPath(files[index]);
    if (const std::optional<std::string> difference = CompareFile(mount, path, files[index])) {
      findings.AddWrongAnswer(fmt::format("final check of {} on mount {}: {}", path, mount.index, *difference));
    }
    return Status();
  }));
  return result;
}

}  // namespace firn::campaign
