// Measures the CPU time that a replica's thread needs to apply a create, rename or unlink to a real store. The commands
// are the same in every run, so two builds must print the same digest of the store.
//
// Usage: apply_bench [DIRECTORY_COUNT [GROUP_COUNT]]
// The files belong to one user, who has a quota, and to GROUP_COUNT groups in turn. With 0 groups no usage is counted.
#include <sys/stat.h>

#include <ctime>
#include <random>

#include <absl/strings/numbers.h>

#include "cluster/config.h"
#include "meta/namespace/plan.h"
#include "meta/state_machine.h"
#include "raft/applied_state.h"
#include "runtime/local_disk.h"
#include "runtime/system_loop.h"
#include "support/temporary_directory.h"

namespace firn::meta {
namespace {

constexpr int kSessionCount = 3000;
constexpr size_t kFileCount = 3000;
constexpr int kRoundCount = 1500;
constexpr int kEntriesPerRound = 128;
constexpr WallTime kStartTime = 1'700'000'000'000'000'000;

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

class ApplyBenchmark {
 public:
  ApplyBenchmark(KeyValueStore& store, int directory_count, uint32_t group_count)
      : machine_(kFirstShard, store), group_count_(group_count) {
    pb::Command command;
    command.mutable_create_root();
    Apply(Serialize(command));
    for (int index = 0; index < kSessionCount; ++index) {
      command.mutable_open_session()->set_client_id(index + 1);
      Apply(Serialize(command));
      session_ids_.push_back(applied_index_);
    }
    if (group_count != 0) EnableQuotas();
    for (int index = 0; index < directory_count; ++index) {
      directories_.push_back(Apply(MakeCreateCommand(kRootFid, MakeName(), S_IFDIR)).mutate().attributes().fid());
    }
  }

  // Returns the CPU time for kEntriesPerRound mutations and the collection of their orphans.
  Duration RunRound() {
    std::vector<std::string> commands;
    std::vector<File> new_files;
    pb::Command collection;
    collection.mutable_collect_orphans();
    for (int index = 0; index < kEntriesPerRound; ++index) {
      File target{directories_[random_() % directories_.size()]};
      target.entry.set_name(MakeName());
      if (files_.size() < kFileCount || index % 3 == 0) {
        commands.push_back(MakeCreateCommand(target.parent, target.entry.name(), S_IFREG));
        new_files.push_back(target);
        continue;
      }
      std::swap(files_[random_() % files_.size()], files_.back());
      const File source = std::move(files_.back());
      files_.pop_back();
      if (index % 3 == 1) {
        commands.push_back(MakeRenameCommand(source, target));
        new_files.push_back(target);
      } else {
        commands.push_back(MakeMutateCommand(PlanRemove(source.parent, source.entry)));
        collection.mutable_collect_orphans()->add_fids(source.entry.fid());
      }
    }
    commands.push_back(Serialize(collection));

    const Duration start_time = GetThreadCpuTime();
    for (const std::string& command : commands) Apply(command);
    const Duration cpu_time = GetThreadCpuTime() - start_time;
    for (const File& file : new_files) {
      const std::optional<pb::DirectoryEntry> entry = machine_.GetState().GetEntry(file.parent, file.entry.name());
      FIRN_CHECK(entry.has_value());
      files_.push_back({file.parent, *entry});
    }
    return cpu_time;
  }

 private:
  struct File {
    Fid parent;
    pb::DirectoryEntry entry;
  };

  void EnableQuotas() {
    pb::Command command;
    command.mutable_quota()->set_count_inodes(UINT32_MAX);
    Apply(Serialize(command));
    pb::MutateCommand& mutate = *command.mutable_mutate();
    mutate.set_session_id(session_ids_.front());
    mutate.mutable_mutation()->mutable_set_quota()->mutable_account()->set_id(1000);
    mutate.mutable_mutation()->mutable_set_quota()->set_files(UINT32_MAX);
    Apply(Serialize(command));
  }

  std::string MakeName() { return fmt::format("scratch-{}-{}.tmp", random_() % 8, ++sequence_); }

  std::string Serialize(pb::Command& command) {
    command.set_time(kStartTime + static_cast<WallTime>(++sequence_));
    command.set_version(pb::CommandVersion_MAX);
    return command.SerializeAsString();
  }

  std::string MakeMutateCommand(Result<Plan> plan) {
    pb::Command command;
    pb::MutateCommand& mutate = *command.mutable_mutate();
    mutate.set_session_id(session_ids_[random_() % session_ids_.size()]);
    mutate.set_request_id(++sequence_);
    mutate.set_lowest_live_request_id(sequence_);
    mutate.mutable_caller()->set_uid(1000);
    *mutate.mutable_steps() = std::move(plan->steps);
    return Serialize(command);
  }

  std::string MakeCreateCommand(Fid parent, const std::string& name, uint32_t type) {
    pb::Credentials caller;
    caller.set_uid(1000);
    caller.set_gid(sequence_ % std::max(group_count_, 1U));
    pb::Create create;
    create.set_parent(parent);
    create.set_name(name);
    create.set_mode(type | S_IRWXU);
    return MakeMutateCommand(PlanCreate(machine_.GetState(), caller, create, kStartTime));
  }

  std::string MakeRenameCommand(const File& source, const File& target) {
    pb::Rename rename;
    rename.set_source_parent(source.parent);
    *rename.mutable_source() = source.entry;
    rename.set_target_parent(target.parent);
    *rename.mutable_target() = target.entry;
    return MakeMutateCommand(PlanRename(rename));
  }

  pb::CommandResult Apply(std::string_view command_bytes) {
    batch_.operations.clear();
    raft::PutAppliedPosition(batch_, {1, ++applied_index_});
    auto command = ParseStored<pb::Command>(command_bytes);
    pb::CommandResult result = machine_.Apply(applied_index_, command, batch_).result;
    FIRN_CHECK(result.error() == pb::OK, "entry {} failed with {}", applied_index_, pb::ErrorCode_Name(result.error()));
    return result;
  }

  ShardStateMachine machine_;
  const uint32_t group_count_;
  std::mt19937_64 random_{1};
  WriteBatch batch_;
  uint64_t applied_index_ = 0;
  uint64_t sequence_ = 0;
  std::vector<uint64_t> session_ids_;
  std::vector<Fid> directories_;
  std::vector<File> files_;
};

size_t ComputeDigest(const KeyValueReader& store) {
  size_t digest = 0;
  store.Scan("", "", [&digest](std::string_view key, std::string_view value) {
    for (const std::string_view bytes : {key, value}) digest = 31 * digest + std::hash<std::string_view>()(bytes);
    return true;
  });
  return digest;
}

}  // namespace
}  // namespace firn::meta

int main(int argc, char** argv) {
  using namespace firn;
  int directory_count = 1;
  if (argc > 1 && (!absl::SimpleAtoi(argv[1], &directory_count) || directory_count < 1)) {
    fmt::print(stderr, "DIRECTORY_COUNT must be a positive integer, got {}\n", argv[1]);
    return 2;
  }
  uint32_t group_count = 1;
  if (argc > 2 && !absl::SimpleAtoi(argv[2], &group_count)) {
    fmt::print(stderr, "GROUP_COUNT must be an integer, got {}\n", argv[2]);
    return 2;
  }
  SystemLoop loop;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = CreateLocalDisk(directory.GetPath(), 512 * kMiB);
  const std::unique_ptr<KeyValueStore> store = *loop.RunUntilComplete(disk->OpenStore("store", {.has_own_log = false}));
  meta::ApplyBenchmark benchmark(*store, directory_count, group_count);
  std::chrono::duration<double, std::micro> cpu_time{};
  for (int round = 0; round < meta::kRoundCount; ++round) cpu_time += benchmark.RunRound();
  fmt::print("{:.2f} us for each entry, digest {:016x}\n",
             cpu_time.count() / (meta::kRoundCount * meta::kEntriesPerRound), meta::ComputeDigest(*store));
}
