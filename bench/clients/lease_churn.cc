#include "lease_churn.h"

#include "common/permissions.h"

namespace firn::load {
namespace {

constexpr size_t kConcurrency = 256;
constexpr size_t kReopenConcurrency = 16;

}  // namespace

Task<> LeaseChurn::Prepare() {
  for (uint32_t index = 0; index < group_.config().shard_count; ++index) {
    const std::string name = group_.MakeUniqueName();
    const Result<pb::Attributes> directory =
        co_await group_.GetClient(0).CreateDirectory(group_.caller, kRootFid, name, 0755, kFirstShard + index);
    if (group_.report().CheckStatus(directory.status(), "mkdir", name)) directories_.push_back(directory->fid());
  }
  co_await group_.OpenSessions(directories_);
}

Task<> LeaseChurn::RunRound() {
  if (!group_.report().HasPassed()) co_return;
  co_await RunConcurrently(group_.GetShare(options_.files_per_round), kConcurrency,
                           [this](size_t) { return CycleFile(); });
}

Task<> LeaseChurn::ReopenLiveFiles() {
  co_await RunConcurrently(live_files_.size(), kReopenConcurrency,
                           [this](size_t index) { return OpenByReaders(live_files_[index]); });
}

Task<> LeaseChurn::UnlinkLiveFiles() {
  co_await RunConcurrently(live_files_.size(), kConcurrency, [this](size_t) { return UnlinkOldestFile(); });
}

Task<> LeaseChurn::CycleFile() {
  Report& report = group_.report();
  File file{directories_[group_.random()() % directories_.size()], group_.MakeUniqueName()};
  const Result<Fid> fid = co_await group_.CreateEmptyFile(group_.PickClient(), file.parent, file.name);
  if (!report.CheckStatus(fid.status(), "create", file.name)) co_return;
  file.fid = *fid;
  while (file.readers.size() < options_.reader_count) file.readers.push_back(&group_.PickClient());
  co_await OpenByReaders(file);
  live_files_.push_back(std::move(file));
  if (live_files_.size() > group_.GetShare(options_.live_file_count)) co_await UnlinkOldestFile();
}

Task<> LeaseChurn::OpenByReaders(const File& file) {
  Report& report = group_.report();
  for (Client* reader : file.readers) {
    const Result<OpenedFile> opened = co_await reader->Open(group_.caller, file.fid, kReadAccess);
    if (!report.CheckStatus(opened.status(), "open", file.name)) continue;
    report.CheckStatus(co_await reader->Close(opened->handle), "close", file.name);
  }
}

Task<> LeaseChurn::UnlinkOldestFile() {
  const File file = std::move(live_files_.front());
  live_files_.pop_front();
  const Status status = co_await group_.PickClient().Unlink(group_.caller, file.parent, file.name);
  if (group_.report().CheckStatus(status, "unlink", file.name)) ++group_.report().verified_file_count;
}

}  // namespace firn::load
