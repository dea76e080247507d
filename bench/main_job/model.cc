#include "model.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

namespace firn::campaign {
namespace {

constexpr size_t kRemovedNamesPerDirectory = 16;

}  // namespace

Model::Model(const Options& options)
    : root_(fmt::format("campaign-{}", options.seed)),
      directories_(options.directory_count),
      host_count_(options.host_count),
      next_serial_number_(options.host_index) {
  Random random(options.seed);
  const std::vector<std::string> paths = MakeDirectoryPaths(root_, directories_.size(), options.max_depth, random);
  double total_weight = 0;
  for (size_t index = 0; index < paths.size(); ++index) {
    directories_[index].path = paths[index];
    total_weight += std::pow(index + 1, -options.zipf_exponent);
    cumulative_weights_.push_back(total_weight);
  }
}

size_t Model::PickDirectory(Random& random) const {
  const double point = std::uniform_real_distribution<double>(0, cumulative_weights_.back())(random);
  return std::ranges::lower_bound(cumulative_weights_, point) - cumulative_weights_.begin();
}

File Model::MakeFile(size_t directory_index, FileKind kind, uint64_t size, Random& random) {
  return {directory_index, MakeUniqueName(), kind, size, random()};
}

std::optional<File> Model::TakeFile(size_t directory_index, FileKind kind, Random& random) {
  Directory& directory = directories_[directory_index];
  const std::lock_guard lock(directory.mutex);
  std::vector<File>& files = directory.files_by_kind[kind];
  if (files.empty()) return std::nullopt;
  std::swap(files[random() % files.size()], files.back());
  File file = std::move(files.back());
  files.pop_back();
  return file;
}

void Model::PutFile(File file) {
  Directory& directory = directories_[file.directory_index];
  const std::lock_guard lock(directory.mutex);
  std::vector<File>& files = directory.files_by_kind[file.kind];
  files.push_back(std::move(file));
}

void Model::AddRemovedName(const File& file) {
  Directory& directory = directories_[file.directory_index];
  const std::lock_guard lock(directory.mutex);
  directory.removed_names.push_back(file.name);
  if (directory.removed_names.size() > kRemovedNamesPerDirectory) directory.removed_names.pop_front();
}

std::string Model::PickAbsentName(size_t directory_index, Random& random) {
  Directory& directory = directories_[directory_index];
  const std::lock_guard lock(directory.mutex);
  if (directory.removed_names.empty()) return MakeUniqueName();
  return directory.removed_names[random() % directory.removed_names.size()];
}

ModelContent Model::TakeContent() {
  ModelContent content;
  for (size_t index = 0; index < directories_.size(); ++index) {
    Directory& directory = directories_[index];
    const std::lock_guard lock(directory.mutex);
    for (std::vector<File>& files : directory.files_by_kind) {
      std::ranges::move(std::exchange(files, {}), std::back_inserter(content.files));
    }
    for (std::string& name : std::exchange(directory.removed_names, {})) {
      content.removed_files.push_back({index, std::move(name)});
    }
  }
  return content;
}

void Model::AddUnknownOutcome(UnknownOutcome outcome) {
  const std::lock_guard lock(unknown_outcomes_mutex_);
  unknown_outcomes_.push_back(std::move(outcome));
}

std::map<std::string, File> Model::ListFiles(size_t directory_index) const {
  std::map<std::string, File> files_by_name;
  for (const std::vector<File>& files : directories_[directory_index].files_by_kind) {
    for (const File& file : files) files_by_name.emplace(file.name, file);
  }
  return files_by_name;
}

}  // namespace firn::campaign
