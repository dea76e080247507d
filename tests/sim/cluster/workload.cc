#include "sim/cluster/workload.h"

#include <sys/stat.h>

#include <algorithm>

#include "client/compactor.h"

namespace firn::sim {
namespace {

using enum OperationKind;

constexpr size_t kMaxKnownEntryCount = 16;
constexpr size_t kMaxBackgroundCallCount = 4;
constexpr uint64_t kMaxBurstLength = 5;
constexpr int kWatcherCount = 2;
constexpr int kMaxWatchReadCount = 20;

}  // namespace

Workload::Workload(RunContext& context)
    : context_(context), random_(context.world.GetRandom()), clients_(context.scenario.client_count) {}

Task<> Workload::PrepareFiles(Application& application) {
  for (int count = 0; count < 3; ++count) co_await Execute(application, DrawOperation(kMakeDirectory));
  std::vector<Fid> files;
  for (size_t count = 0; count < context_.scenario.released_file_count; ++count) {
    const Fid fid = co_await CreateFile(application, 1);
    if (fid == 0) continue;
    files.push_back(fid);
    co_await Execute(application, {.kind = kArchive, .fid = fid});
  }
  for (const Fid fid : files) co_await Execute(application, {.kind = kArchive, .fid = fid, .limit = 1});
  for (const Fid fid : files) co_await Execute(application, {.kind = kRelease, .fid = fid});
  if (context_.scenario.has_fragmented_file) co_await CreateFile(application, Compactor::kMinExtentCount - 2);
}

// Returns 0 if the name is taken.
Task<Fid> Workload::CreateFile(Application& application, size_t append_count) {
  const Operation* creation = co_await application.Execute(DrawOperation(kCreate));
  Learn(*creation);
  for (size_t count = 0; count < append_count && creation->code == pb::OK; ++count) {
    Operation append{.kind = kAppend, .fid = creation->fid};
    DrawContentArguments(append);
    co_await Execute(application, std::move(append));
  }
  co_return creation->fid;
}

void Workload::Start() {
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index].process = &context_.world.AddProcess(
        {.name = fmt::format("client{}", index + 1), .clock = DrawClientClock(context_.scenario, random_)});
    StartClient(index);
  }
}

void Workload::StartClient(size_t index) {
  ClientSlot& client = clients_[index];
  Process& process = *client.process;
  if (!process.IsRunning()) process.Start();
  client.application = &process.Own(process.Invoke([&] { return std::make_unique<Application>(context_, process); }));
  ShardRouter& router = client.application->GetClient().GetRouter();
  process.Own(
      process.Invoke([&] { return std::make_unique<LockWorker>(context_, router, held_locks_, is_stopping_); }));
  client.task_count = 0;
  for (size_t count = 0; count < context_.scenario.workers_per_client; ++count) Spawn(client, RunWorker(client));
}

bool Workload::IsIdle() const {
  return std::ranges::all_of(clients_, [](const ClientSlot& client) { return client.task_count == 0; });
}

void Workload::Spawn(ClientSlot& client, Task<> task) {
  ++client.task_count;
  client.process->Spawn(RunCounted(client, std::move(task)));
}

Task<> Workload::RunCounted(ClientSlot& client, Task<> task) {
  co_await task;
  --client.task_count;
}

Task<> Workload::RunWorker(ClientSlot& client) {
  const Scenario& scenario = context_.scenario;
  while (!is_stopping_) {
    const TimePoint now = context_.world.GetNow();
    co_await Sleep(scenario.GetNextBurst(now) - now + random_.GetDuration(1ms, 1ms + scenario.disk.sync_latency));
    for (uint64_t count = random_.GetBetween(0, kMaxBurstLength); count > 0 && !is_stopping_; --count) {
      Operation operation = DrawOperation(random_.Choose(scenario.operation_mix));
      const bool may_wait = operation.kind == kRead || operation.kind == kArchive || operation.kind == kRestore;
      const bool is_change = IsNamespaceChange(operation.kind) || IsContentChange(operation.kind);
      if (is_change && random_.Draw(scenario.watch_probability)) {
        co_await ExecuteWatched(*client.application, std::move(operation));
      } else if (!may_wait) {
        co_await ExecuteCancellable(*client.application, std::move(operation));
      } else if (client.task_count < scenario.workers_per_client + kMaxBackgroundCallCount) {
        Spawn(client, ExecuteCancellable(*client.application, std::move(operation)));
      }
    }
  }
}

// Random reads seldom hit the short time between a commit and the end of its revocations with a cached answer.
Task<> Workload::ExecuteWatched(Application& application, Operation change) {
  std::vector<Operation> reads;
  for (const auto& [parent, name] :
       {std::tie(change.parent, change.name), std::tie(change.target_parent, change.target_name)}) {
    if (parent == 0) continue;
    reads.push_back({.kind = kLookup, .parent = parent, .name = name});
    if (random_.Draw(0.3)) reads.push_back({.kind = kList, .parent = parent, .limit = 1024});
    if (random_.Draw(0.3)) reads.push_back({.kind = kStat, .fid = parent});
  }
  if (change.fid != 0) reads.push_back({.kind = kStat, .fid = change.fid});
  if (IsContentChange(change.kind)) reads.push_back({.kind = kRead, .fid = change.fid, .limit = 64 * kMiB});

  const auto watched_change = std::make_shared<const Operation>(std::move(change));
  for (int count = 0; count < kWatcherCount; ++count) {
    ClientSlot& client = random_.Choose(clients_);
    if (client.process->IsRunning()) Spawn(client, Watch(*client.application, reads, watched_change));
  }
  co_await Sleep(6 * context_.scenario.network.max_latency * reads.size());
  co_await Execute(application, *watched_change);
}

// Each read runs by itself, so that one that waits for the change does not hold up those that the cache answers.
Task<> Workload::Watch(Application& application, std::vector<Operation> reads, std::weak_ptr<const Operation> change) {
  const Scenario& scenario = context_.scenario;
  TaskScope calls;
  for (const Operation& read : reads) calls.Spawn(Execute(application, read));
  co_await Sleep(6 * scenario.network.max_latency * reads.size());
  const Duration interval = scenario.network.max_latency + scenario.disk.sync_latency / 2;
  for (int count = 0; count < kMaxWatchReadCount && !change.expired(); ++count) {
    co_await Sleep(random_.GetDuration(0ns, interval * (1 << std::max(0, count - kMaxWatchReadCount / 2))));
    calls.Spawn(Execute(application, random_.Choose(reads)));
  }
  calls.Spawn(Execute(application, reads.back()));
  co_await calls.WaitUntilAtMost(0);
}

// A cancelled call stays in the history without an answer. The application itself cancels within an open file.
Task<> Workload::ExecuteCancellable(Application& application, Operation operation) {
  const bool is_cancellable = IsNamespaceCall(operation.kind) || IsHsmRequest(operation.kind);
  if (!is_cancellable || !random_.Draw(context_.scenario.cancellation_probability)) {
    co_return co_await Execute(application, std::move(operation));
  }
  co_await RunBriefly(Execute(application, std::move(operation)));
}

Task<> Workload::Execute(Application& application, Operation operation) {
  const Operation* result = co_await application.Execute(std::move(operation));
  Learn(*result);
  // A file is seldom still clean when a random release finds it.
  if (result->kind == kArchive && result->limit != 0 && result->code == pb::OK && random_.Draw(0.7)) {
    co_await application.Execute({.kind = kRelease, .fid = result->fid});
  }
}

Operation Workload::DrawOperation(OperationKind kind) {
  Operation operation{.kind = kind};
  const auto set_name = [&operation](const KnownEntry& entry) {
    operation.parent = entry.parent;
    operation.name = entry.name;
  };
  const auto is_any = [](const KnownEntry& /*entry*/) { return true; };
  const auto is_file = [](const KnownEntry& entry) { return !entry.is_directory; };
  const auto draw_name = [&](auto is_eligible) { return random_.Draw(0.2) ? DrawNewName() : DrawEntry(is_eligible); };

  if (kind == kCreate || kind == kMakeDirectory || kind == kChangeMode) operation.mode = random_.GetBetween(1, 0777);
  if (kind == kCreate || kind == kMakeDirectory || kind == kLink || kind == kUndelete) set_name(DrawNewName());
  if (kind == kMakeDirectory)
    operation.shard = random_.GetBetween(0, context_.world.GetNetwork().GetClusterMap()->open_shard_count());
  if (kind == kLookup || kind == kRename) set_name(draw_name(is_any));
  if (kind == kLookup) operation.is_unprivileged = random_.Draw(0.3);
  if (kind == kRemoveDirectory) set_name(draw_name(std::mem_fn(&KnownEntry::is_directory)));
  if (kind == kUnlink) {
    const KnownEntry entry = draw_name(is_file);
    set_name(entry);
    if (random_.Draw(0.2)) operation.fid = entry.fid;
  } else if (kind == kRename) {
    const KnownEntry target = DrawNewName();
    operation.target_parent = target.parent;
    operation.target_name = target.name;
    operation.no_replace = random_.Draw(0.3);
  } else if (kind == kList) {
    set_name(DrawNewName());
    if (random_.Draw(0.8)) operation.name.clear();
    operation.limit = random_.ChooseOneOf({1, 2, 1024, 1024});
  } else if (kind == kStat || kind == kChangeMode) {
    operation.fid = random_.Draw(0.4) ? DrawDirectory() : DrawEntry(is_any).fid;
  } else if (kind == kLink || !IsNamespaceCall(kind)) {
    operation.fid = DrawEntry(is_file).fid;
    DrawContentArguments(operation);
    if (kind == kAppend) LimitFileGrowth(operation);
  }
  const bool needs_fid = kind == kLink || kind == kStat || kind == kChangeMode || !IsNamespaceCall(kind);
  return needs_fid && operation.fid == 0 ? DrawOperation(kCreate) : operation;
}

// A full fast tier would excuse errors, so a file that appends have grown by a tenth of its capacity is truncated.
void Workload::LimitFileGrowth(Operation& append) {
  const uint64_t capacity = context_.scenario.config.fast_tier_capacity;
  uint64_t& appended_bytes = appended_bytes_[append.fid];
  appended_bytes += append.data.size();
  if (capacity == 0 || appended_bytes <= capacity / 10) return;
  appended_bytes = 0;
  append = {.kind = kTruncate, .fid = append.fid};
  DrawContentArguments(append);
}

void Workload::DrawContentArguments(Operation& operation) {
  const uint64_t max_length = context_.scenario.max_write_length;
  const OperationKind kind = operation.kind;
  if (kind == kArchive || kind == kRestore) operation.limit = random_.GetBelow(2);
  if (kind == kRead) operation.limit = random_.Draw(0.7) ? 64 * kMiB : random_.GetBetween(1, max_length);
  if (kind == kRead && random_.Draw(0.3))
    operation.read_size = random_.GetBetween(1, 3) * context_.scenario.max_offset / 8;
  if ((kind == kWrite || kind == kTruncate || kind == kRead) && random_.Draw(0.6)) {
    operation.offset = random_.GetBelow(context_.scenario.max_offset);
  }
  if (kind != kWrite && kind != kAppend) return;
  const uint64_t length = random_.GetBetween(1, max_length);
  while (operation.data.size() < length) AppendBigEndian(operation.data, random_.GetNext());
  operation.data.resize(length);
}

// Returns a name without a FID if no entry is eligible.
Workload::KnownEntry Workload::DrawEntry(FunctionRef<bool(const KnownEntry&)> is_eligible) {
  const size_t first_index = random_.GetBelow(known_entries_.size() + 1);
  for (size_t count = 0; count < known_entries_.size(); ++count) {
    const KnownEntry& entry = known_entries_[(first_index + count) % known_entries_.size()];
    if (is_eligible(entry)) return entry;
  }
  return {.name = "a"};
}

Workload::KnownEntry Workload::DrawNewName() {
  return {DrawDirectory(), std::string(1, static_cast<char>('a' + random_.GetBelow(context_.scenario.name_count)))};
}

Fid Workload::DrawDirectory() {
  const Fid fid = DrawEntry(std::mem_fn(&KnownEntry::is_directory)).fid;
  return fid == 0 || random_.Draw(0.25) ? kRootFid : fid;
}

// Some dead entries stay, so that calls also meet names and FIDs that are gone.
void Workload::Learn(const Operation& operation) {
  const OperationKind kind = operation.kind;
  if (operation.code == pb::STALE || operation.code == pb::NOT_FOUND) {
    std::erase_if(known_entries_, [&](const KnownEntry& entry) {
      const bool is_gone =
          entry.fid == (operation.fid != 0 ? operation.fid : operation.parent) && operation.code == pb::STALE;
      return is_gone || (entry.parent == operation.parent && entry.name == operation.name);
    });
  }
  if (operation.code != pb::OK) return;
  if (kind == kCreate || kind == kMakeDirectory || kind == kLink || kind == kUndelete || kind == kLookup) {
    const bool is_directory = kind == kMakeDirectory || (kind == kLookup && S_ISDIR(operation.attributes->mode()));
    Remember({operation.parent, operation.name, operation.fid, is_directory});
  }
  for (const DirectoryPage::Entry& entry : operation.page.entries) {
    Remember({operation.parent, entry.name, entry.fid, S_ISDIR(entry.type)});
  }
  const auto source = std::ranges::find_if(known_entries_, [&operation](const KnownEntry& entry) {
    return entry.parent == operation.parent && entry.name == operation.name;
  });
  if (source == known_entries_.end() || (kind != kRename && kind != kUnlink && kind != kRemoveDirectory)) return;
  const KnownEntry moved = {operation.target_parent, operation.target_name, source->fid, source->is_directory};
  if (random_.Draw(0.7)) known_entries_.erase(source);
  if (kind == kRename) Remember(moved);
}

void Workload::Remember(KnownEntry entry) {
  std::erase_if(known_entries_,
                [&entry](const KnownEntry& other) { return other.parent == entry.parent && other.name == entry.name; });
  if (known_entries_.size() < kMaxKnownEntryCount) {
    known_entries_.push_back(std::move(entry));
  } else {
    random_.Choose(known_entries_) = std::move(entry);
  }
}

}  // namespace firn::sim
