#include "synthetic_namespace.h"

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <numeric>
#include <span>

#include <fmt/compile.h>
#include <boost/math/distributions/lognormal.hpp>

#include "common/limits.h"

namespace firn::load {
namespace {

using Vocabulary = std::array<std::string_view, 8>;

constexpr Vocabulary kModels{"CESM2",   "MPI-ESM1-2-HR", "FGOALS-g3", "UKESM1-0-LL",
                             "CanESM5", "IPSL-CM6A-LR",  "MIROC6",    "EC-Earth3-Veg"};
constexpr Vocabulary kExperiments{"historical", "piControl", "ssp126",  "ssp245",
                                  "ssp370",     "ssp585",    "1pctCO2", "abrupt-4xCO2"};
constexpr Vocabulary kTables{"Amon", "Omon", "Lmon", "SImon", "day", "3hr", "6hrLev", "AERmon"};
constexpr Vocabulary kVariables{"tas", "pr", "psl", "huss", "rlut", "tasmax", "sfcWind", "zg"};

constexpr uint64_t kBlockSize = SyntheticCopy::kSyntheticBlockSize;
constexpr size_t kSmallClassCount = 32;
constexpr size_t kLargeClassCount = 4096;
constexpr double kSizeSigma = 2;

// A run is the files of one directory, or as many files of the large one. Its copies are adjacent on a volume.
constexpr uint64_t kRunsPerVolume = 64;
constexpr uint64_t kSmallRunSpacing = 4 * kMiB;
constexpr uint64_t kLargeRunSpacing = 64 * kGiB;

constexpr int64_t kSecond = 1'000'000'000;
constexpr int64_t kFirstTime = 1'420'000'000 * kSecond;

// The parts of a data reference syntax path. The lowest digits of the index are the deepest levels.
struct Dataset {
  explicit Dataset(uint64_t index)
      : variable(kVariables[index % 8]),
        table(kTables[index / 8 % 8]),
        member(1 + index / 64 % 32),
        experiment(kExperiments[index / 2048 % 8]),
        model(kModels[index / 16384 % 8]),
        project(index / 131072) {}

  std::string_view variable;
  std::string_view table;
  uint64_t member;
  std::string_view experiment;
  std::string_view model;
  uint64_t project;
};

}  // namespace

SyntheticNamespace::SyntheticNamespace(NamespaceOptions options) : options_(std::move(options)) {
  for (size_t index = 0; index < kSmallClassCount; ++index) class_lengths_.push_back(index * kBlockSize);
  std::vector<double> weights(kLargeClassCount);
  for (size_t index = 0; index < weights.size(); ++index) {
    weights[index] = quantile(boost::math::lognormal(0, kSizeSigma), (index + 0.5) / kLargeClassCount);
  }
  const double scale = options_.mean_file_size / (std::reduce(weights.begin(), weights.end()) / kLargeClassCount);
  for (const double weight : weights) class_lengths_.push_back(std::llround(weight * scale / kBlockSize) * kBlockSize);
}

std::string SyntheticNamespace::GetDirectoryPath(uint64_t directory_index) const {
  if (directory_index == kLargeDirectoryIndex) return options_.root + "/ensemble";
  const Dataset dataset(directory_index);
  return fmt::format("{}/MIP{:03}/{}/{}/r{}i1p1f1/{}/{}", options_.root, dataset.project, dataset.model,
                     dataset.experiment, dataset.member, dataset.table, dataset.variable);
}

size_t SyntheticNamespace::GetSizeClass(uint64_t file_index) const {
  const uint64_t bits = MixBits(file_index + 1);
  return file_index < options_.small_file_count ? bits % kSmallClassCount : kSmallClassCount + bits % kLargeClassCount;
}

uint64_t SyntheticNamespace::GetFileSize(uint64_t file_index) const {
  return class_lengths_[GetSizeClass(file_index)] + 1 + (MixBits(file_index + 1) >> 32) % kBlockSize;
}

SyntheticFile SyntheticNamespace::GetFile(uint64_t file_index) const {
  const uint64_t run = file_index / kFilesPerDirectory;
  const uint64_t position = file_index % kFilesPerDirectory;
  const bool is_in_large_directory = file_index >= options_.file_count - options_.large_directory_file_count;
  const Dataset dataset(run);
  const uint64_t run_bits = MixBits(~run);
  const uint64_t year = 1000 + run_bits % 1000 + position;
  // A model writes a file every few minutes.
  const uint64_t age = (run_bits >> 16) % 300'000'000 * kSecond + (position * 300) * kSecond;
  return {
      .directory_index = is_in_large_directory ? kLargeDirectoryIndex : run,
      .name = fmt::format(FMT_COMPILE("{}_{}_{}_{}_r{}i1p1f1_gn_{}01-{}12.nc"), dataset.variable, dataset.table,
                          dataset.model, dataset.experiment, is_in_large_directory ? run : dataset.member, year, year),
      .size = GetFileSize(file_index),
      .uid = static_cast<uint32_t>(1000 + MixBits(run / 64) % 800),
      .gid = static_cast<uint32_t>(100 + dataset.project % 40),
      .mtime = kFirstTime + static_cast<int64_t>(age + MixBits(~file_index) % (200 * kSecond))};
}

SyntheticCopy SyntheticNamespace::GetFirstCopy(uint64_t file_index) const {
  const uint64_t run = file_index / kFilesPerDirectory;
  const uint64_t first_index = run * kFilesPerDirectory;
  SyntheticCopy copy{.volume_number = run / kRunsPerVolume * 2, .size = GetFileSize(file_index)};
  copy.offset = GetSyntheticOrigin(copy.volume_number) +
                run % kRunsPerVolume * (first_index < options_.small_file_count ? kSmallRunSpacing : kLargeRunSpacing);
  for (uint64_t index = first_index; index < file_index; ++index) copy.offset += GetFileSize(index);
  return copy;
}

// The state of the checksum after the shared prefix of each size class.
std::vector<FileChecksum> SyntheticNamespace::ComputeClassChecksums(uint64_t end_index) const {
  const bool has_large_files = end_index > options_.small_file_count;
  std::vector<FileChecksum> checksums(has_large_files ? class_lengths_.size() : kSmallClassCount);
  const SyntheticCopy stream{.size = kMaxFileSize};
  for (size_t index = 0; index < checksums.size(); ++index) {
    uint64_t offset = 0;
    if (index > 0 && class_lengths_[index - 1] <= class_lengths_[index]) {
      checksums[index].CopyFrom(checksums[index - 1]);
      offset = class_lengths_[index - 1];
    }
    for (constexpr uint64_t kStep = 64 * kKiB; offset < class_lengths_[index]; offset += kStep) {
      checksums[index].Update(stream.ComputeContent(offset, std::min(kStep, class_lengths_[index] - offset)));
    }
  }
  return checksums;
}

bool SyntheticNamespace::WriteManifest(uint64_t part_index, uint64_t part_count,
                                       const ManifestOptions& manifest) const {
  const uint64_t end_index = std::min(options_.file_count, manifest.end_index);
  const std::vector<FileChecksum> class_checksums = ComputeClassChecksums(end_index);
  FileChecksum checksum;
  fmt::memory_buffer text;
  const auto output = fmt::appender(text);
  const auto flush = [&text] {
    const bool is_written = std::fwrite(text.data(), 1, text.size(), stdout) == text.size();
    text.clear();
    return is_written;
  };
  // The parts take turns by volume, so the large directory is spread over them.
  constexpr uint64_t kFilesPerVolume = kRunsPerVolume * kFilesPerDirectory;
  for (uint64_t begin = manifest.begin_index + part_index * kFilesPerVolume; begin < end_index;
       begin += part_count * kFilesPerVolume) {
    SyntheticCopy copy;
    std::string directory_path;
    uint64_t directory_index = 0;
    for (uint64_t index = begin; index < std::min(begin + kFilesPerVolume, end_index); ++index) {
      const SyntheticFile file = GetFile(index);
      copy = index == begin || index % kFilesPerDirectory == 0
                 ? GetFirstCopy(index)
                 : SyntheticCopy{copy.volume_number, copy.offset + copy.size, file.size};
      if (index == begin || file.directory_index != directory_index) {
        directory_index = file.directory_index;
        directory_path = GetDirectoryPath(directory_index);
      }
      checksum.CopyFrom(class_checksums[GetSizeClass(index)]);
      checksum.Update(copy.ComputeContent(copy.GetSharedLength(), copy.size - copy.GetSharedLength()));
      fmt::format_to(output, FMT_COMPILE("{}/{}\t{}\t{}\t{}\t{:o}\t{}.{:09}\t{}\t{:016x}"), directory_path, file.name,
                     file.size, file.uid, file.gid, kFileMode, file.mtime / kSecond, file.mtime % kSecond,
                     file.mtime / kSecond + MixBits(index) % 10'000'000, checksum.GetDigest());
      for (size_t side = 0; side < manifest.archive_nodes.size(); ++side) {
        const uint64_t number = copy.volume_number + side;
        fmt::format_to(output, FMT_COMPILE("\t{}\t{}{}\t{}"), manifest.archive_nodes[side], kSyntheticVolumePrefix,
                       number, copy.offset - GetSyntheticOrigin(copy.volume_number) + GetSyntheticOrigin(number));
      }
      text.push_back('\n');
      if (text.size() >= 256 * kKiB && !flush()) return false;
    }
  }
  return flush() && std::fflush(stdout) == 0;
}

}  // namespace firn::load
