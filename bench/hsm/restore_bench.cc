// Times archive, release and bulk restore on a running cluster through the client library, and checks every byte.
#include <algorithm>
#include <cstring>
#include <random>

#include <CLI/CLI.hpp>

#include "archive/archive_client.h"
#include "client/client.h"
#include "cluster/placement.h"
#include "cluster/shard_router.h"
#include "common/permissions.h"
#include "runtime/config_storage.h"
#include "runtime/runtime.h"

namespace firn {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kMaxBytesInFlight = 128 * kMiB;
constexpr uint64_t kMaxFilesInFlight = 256;

struct Options {
  std::filesystem::path config_path;
  uint64_t file_count = 20'000;
  uint64_t file_size = 4 * kKiB;
  uint32_t directory_count = 64;
  int repeat_count = 3;
};

std::string MakeContent(Fid fid, uint64_t size) {
  std::mt19937_64 generator(fid);
  std::string content(size + sizeof(uint64_t), '\0');
  for (uint64_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&content[offset], &word, sizeof(word));
  }
  content.resize(size);
  return content;
}

class RestoreBenchmark {
 public:
  RestoreBenchmark(const Options& options, const ClusterConfig& config, Network& network)
      : options_(options),
        config_(config),
        client_(network, config),
        archive_(ArchiveClient::Create(network, config)) {}

  Task<> Run() {
    co_await CreateFiles();
    co_await TimeRequest(pb::HSM_ARCHIVE);
    for (int repeat = 0; repeat < options_.repeat_count; ++repeat) {
      co_await TimeRequest(pb::HSM_RELEASE);
      co_await TimeRequest(pb::HSM_RESTORE);
      co_await ForEachFile(&RestoreBenchmark::CheckFile);
    }
    co_await client_.Shutdown();
  }

 private:
  Task<> CreateFiles() {
    const std::string prefix = fmt::format("restore-bench-{:x}", GetRandom());
    std::vector<Fid> directories;
    for (uint32_t index = 0; index < options_.directory_count; ++index) {
      const std::string name = fmt::format("{}-{}", prefix, index);
      const ShardId shard = kFirstShard + index % config_.shard_count;
      directories.push_back((co_await client_.CreateDirectory(caller_, kRootFid, name, 0755, shard))->fid());
    }
    files_.resize(options_.file_count);
    for (size_t index = 0; index < files_.size(); ++index) {
      files_[index].set_parent(directories[index % directories.size()]);
      files_[index].set_name(fmt::format("{:09}", index));
    }
    co_await ForEachFile(&RestoreBenchmark::CreateFile);
  }

  Task<> ForEachFile(Task<> (RestoreBenchmark::*visit)(pb::HsmFile&)) {
    const uint64_t limit = std::clamp<uint64_t>(kMaxBytesInFlight / (options_.file_size + 1), 1, kMaxFilesInFlight);
    TaskScope tasks;
    for (pb::HsmFile& file : files_) {
      co_await tasks.WaitUntilAtMost(limit - 1);
      tasks.Spawn((this->*visit)(file));
    }
    co_await tasks.WaitUntilAtMost(0);
  }

  Task<> CreateFile(pb::HsmFile& file) {
    const Result<OpenedFile> opened = co_await client_.CreateFile(caller_, file.parent(), file.name(), 0644);
    file.set_fid(opened->attributes.fid());
    const Status written = co_await client_.Write(opened->handle, 0, MakeContent(file.fid(), options_.file_size));
    const Status closed = co_await client_.Close(opened->handle);
    FIRN_CHECK(written.ok() && closed.ok(), "{}, {}", written.ToString(), closed.ToString());
  }

  Task<> CheckFile(pb::HsmFile& file) {
    const Result<OpenedFile> opened = co_await client_.Open(caller_, file.fid(), kReadAccess);
    const auto content = co_await client_.Read(opened->handle, 0, options_.file_size, RestoreMode::kFail);
    FIRN_CHECK(*content == MakeContent(file.fid(), options_.file_size), "fid {:#x} has wrong content", file.fid());
    std::ignore = co_await client_.Close(opened->handle);
  }

  Task<> WaitForAction(Fid fid, uint64_t action_id) {
    const Status status = co_await client_.WaitForAction(fid, action_id);
    FIRN_CHECK(status.ok(), "fid {:#x}: {}", fid, status.ToString());
  }

  struct DriveUsage {
    uint64_t mount_count = 0;
    Seconds seek_time{};
    Seconds transfer_time{};
  };

  Task<DriveUsage> GetDriveUsage() {
    DriveUsage usage;
    for (NodeId node : GetNodesWithRole(config_, kArchiveRole)) {
      const Result<pb::ArchiveNodeStatus> status = co_await archive_->GetNodeStatus(node, kRequestTimeout);
      usage.mount_count += status->volume_mounts();
      usage.seek_time += Duration(status->seek_time_ns());
      usage.transfer_time += Duration(status->transfer_time_ns());
    }
    co_return usage;
  }

  Task<> TimeRequest(pb::HsmVerb verb) {
    const DriveUsage before = co_await GetDriveUsage();
    const TimePoint start_time = GetNow();
    const std::vector<pb::ItemResult> results = co_await client_.RequestHsm(caller_, verb, files_);
    const Seconds request_time = GetNow() - start_time;
    TaskScope waits;
    for (size_t index = 0; index < files_.size(); ++index) {
      FIRN_CHECK(results[index].error() == pb::OK, "{}", pb::ErrorCode_Name(results[index].error()));
      waits.Spawn(WaitForAction(files_[index].fid(), results[index].action_id()));
    }
    co_await waits.WaitUntilAtMost(0);
    const Seconds total_time = GetNow() - start_time;
    const DriveUsage after = co_await GetDriveUsage();

    const auto mount_count = static_cast<double>(after.mount_count - before.mount_count);
    const Seconds transfer_time = after.transfer_time - before.transfer_time;
    const Seconds limit = (transfer_time + mount_count * config_.archive_mount_latency) / config_.archive_drive_count;
    const double file_rate = static_cast<double>(files_.size()) / total_time.count();
    fmt::print(
        "{:<11} {:6.2f} s (requests {:.2f} s) {:7.0f} files/s {:7.1f} MiB/s; {} mounts, seeks {:.1f} s, transfers "
        "{:.1f} s, "
        "drives mounting or transferring {:.0f}%\n",
        pb::HsmVerb_Name(verb), total_time.count(), request_time.count(), file_rate,
        file_rate * static_cast<double>(options_.file_size) / kMiB, mount_count,
        (after.seek_time - before.seek_time).count(), transfer_time.count(), 100 * limit / total_time);
    std::fflush(stdout);
  }

  const Options& options_;
  const ClusterConfig& config_;
  Client client_;
  std::unique_ptr<ArchiveClient> archive_;
  Caller caller_;
  std::vector<pb::HsmFile> files_;
};

}  // namespace
}  // namespace firn

int main(int argc, char** argv) {
  using namespace firn;
  Options options;
  CLI::App app("Times archive, release and bulk restore on a running cluster. Leaves its files there.");
  app.option_defaults()->always_capture_default();
  app.add_option("--config", options.config_path, "The cluster's configuration")->required()->check(CLI::ExistingFile);
  app.add_option("--files", options.file_count)->check(CLI::PositiveNumber);
  app.add_option("--size", options.file_size, "Of each file")->transform(CLI::AsSizeValue(false));
  app.add_option("--directories", options.directory_count)->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeat_count, "Of release and restore");
  CLI11_PARSE(app, argc, argv);

  SystemLoop loop;
  const ClusterConfig config = *LoadConfig(options.config_path);
  const CredentialPaths credentials = GetCredentialPaths(options.config_path.parent_path() / "certificates", "client");
  const std::unique_ptr<Network> network = ClientNetworkFactory::Create(config, credentials)->CreateNetwork();
  RestoreBenchmark benchmark(options, config, *network);
  loop.RunUntilComplete(benchmark.Run());
}
