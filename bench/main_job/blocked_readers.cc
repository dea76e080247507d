#include "blocked_readers.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include <fmt/core.h>

#include "file_io.h"
#include "identity.h"

namespace firn::campaign {
namespace {

// Keeps a reader that finds only resident files from becoming a streaming load.
constexpr auto kMinReadInterval = 100ms;

}  // namespace

BlockedReaders::BlockedReaders(const Options& options, Model& model, MountSet& mounts, const BulkRestore& restore,
                               Findings& findings)
    : model_(model), mounts_(mounts), findings_(findings), results_(options.blocked_reader_count) {
  for (ReaderResult& result : results_) {
    threads_.emplace_back([&, seed = options.seed + threads_.size()](const std::stop_token& stop) {
      if (options.protected_level_count > 0) BecomeProjectMember();
      for (Random random(seed); restore.IsRunning() && !stop.stop_requested();) {
        const Clock::time_point start_time = Clock::now();
        ReadRandomFile(random, result);
        std::this_thread::sleep_until(start_time + kMinReadInterval);
      }
    });
  }
}

ReaderResult BlockedReaders::Finish() {
  for (std::jthread& thread : threads_) thread.join();
  ReaderResult sum;
  for (const ReaderResult& result : results_) {
    sum.read_count += result.read_count;
    sum.slowest_read_seconds = std::max(sum.slowest_read_seconds, result.slowest_read_seconds);
  }
  return sum;
}

void BlockedReaders::ReadRandomFile(Random& random, ReaderResult& result) {
  const std::optional<Mount> mount = mounts_.PickMount(random);
  if (!mount) return;
  const std::optional<File> file = model_.TakeFile(random() % model_.directory_count(), kDatasetFile, random);
  if (!file) return;
  const std::string path = model_.GetPath(*file);
  const int descriptor = openat(mount->descriptor, path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error_number = errno;
  model_.PutFile(*file);
  const Clock::time_point start_time = Clock::now();
  const std::optional<std::string> difference =
      descriptor < 0 ? strerrorname_np(error_number) : CompareBlocks(descriptor, *file);
  struct stat attributes{};
  const bool is_removed = difference && difference->ends_with("ESTALE") && descriptor >= 0 &&
                          (fstat(descriptor, &attributes) != 0 || attributes.st_nlink == 0);
  if (difference && !is_removed) {
    findings_.AddWrongAnswer(fmt::format("blocked read of {} on mount {}: {}", path, mount->index, *difference));
  }
  if (descriptor >= 0) close(descriptor);
  ++result.read_count;
  result.slowest_read_seconds = std::max(result.slowest_read_seconds, Seconds(Clock::now() - start_time).count());
}

}  // namespace firn::campaign
