// The part of SimulatedCaller that maps, writes and appends to the file of SharedContent.
#include <fcntl.h>
#include <sys/uio.h>

#include "sim/cluster/violation.h"
#include "sim/mount/caller.h"

namespace firn::sim {
namespace {

constexpr const char* kPath = SharedContent::kPath;
constexpr uint64_t kBlockSize = SharedContent::kBlockSize;
constexpr Duration kRetryDelay = 100ms;

// A descriptor with O_APPEND needs the flag for a write at an offset.
int GetPositionFlags(const KernelModel::File& file) {
  return (file.flags & O_APPEND) != 0 ? KernelModel::kNoAppendFlag : 0;
}

}  // namespace

SharedContent::Value SimulatedCaller::DrawValue() {
  return {static_cast<uint8_t>(random_.GetBelow(SharedContent::kValueCount)),
          static_cast<uint8_t>(random_.GetBelow(SharedContent::kValueCount))};
}

Task<int> SimulatedCaller::SyncStores(std::string_view call_name, Task<int> call) {
  const int error_number = co_await MakeCall(Describe(call_name, kPath), std::move(call), {ESTALE});
  for (const SharedContent::Store& store : std::exchange(unsynced_stores_, {}))
    state_.content.EndStore(store, error_number);
  co_return error_number;
}

Task<> SimulatedCaller::StoreBlock(const KernelModel::File& file, uint64_t block) {
  const SharedContent::Value value = DrawValue();
  const SharedContent::Store store = state_.content.BeginStore(block, value, &model_);
  // Without ptrace, the mount cannot repeat a page fill that another mount's change overtakes.
  if (co_await MakeCall(Describe(fmt::format("store of {}{} to block {} of", value[0], value[1], block), kPath),
                        model_.Store(thread_, file, block * kBlockSize, SharedContent::MakeBlock(value)),
                        {EFAULT}) == 0) {
    unsynced_stores_.push_back(store);
  }
}

// A failed change may have taken effect, so it is repeated.
Task<> SimulatedCaller::WriteBlock(const KernelModel::File& file, uint64_t block) {
  const bool is_hole = random_.Draw(0.15);
  const SharedContent::Value value = is_hole ? SharedContent::Value() : DrawValue();
  const std::string description = Describe(
      fmt::format("write of {}{}{} to block {} of", value[0], value[1], is_hole ? " as a hole" : "", block), kPath);
  const uint64_t offset = block * kBlockSize;
  state_.content.BeginWrite(block, value);
  while (co_await MakeCall(
             description,
             is_hole ? model_.PunchHole(thread_, file, offset, kBlockSize)
                     : model_.Write(thread_, file, offset, SharedContent::MakeBlock(value), GetPositionFlags(file)),
             {ESTALE}) != 0 ||
         co_await SyncStores("fsync", model_.Sync(thread_, file)) != 0) {
    co_await Sleep(kRetryDelay);
  }
  state_.content.EndWrite(block, value);
}

Task<> SimulatedCaller::UseBlock(const KernelModel::File& file) {
  const bool is_mappable = (file.flags & O_ACCMODE) == O_RDWR;
  // Such a caller's RWF_NOAPPEND is refused.
  if (GetPositionFlags(file) != 0 && !thread_.is_traceable) co_return;
  const uint64_t block = random_.GetBelow(SharedContent::kBlockCount);
  const SimLock::Guard guard = co_await state_.content.GetLock(block).Acquire();
  if (!is_mappable || random_.Draw(0.15)) co_return co_await WriteBlock(file, block);
  if (random_.Draw(0.7)) co_return co_await StoreBlock(file, block);
  const std::string description = Describe(fmt::format("read of block {} of", block), kPath);
  const SharedContent::AllowedValues allowed_values = state_.content.GetAllowedValues(block);
  std::string data;
  if (co_await MakeCall(description,
                        model_.Read(thread_, file, block * kBlockSize, kBlockSize, /*uses_attributes=*/true, data),
                        {ESTALE}) == 0) {
    SharedContent::CheckBlock(description, block, data, allowed_values);
  }
}

Task<> SimulatedCaller::AppendRecord(const KernelModel::File& file) {
  const uint64_t record_count = state_.content.GetSyncedRecordCount();
  if (record_count > 0 && thread_.is_traceable && random_.Draw(0.3)) {
    // This changes nothing, unless it is taken for an append. The latest records begin at former sizes of the kernel.
    const uint64_t index = record_count - 1 - random_.GetBelow(std::min<uint64_t>(record_count, 4));
    co_await MakeCall(Describe(fmt::format("write to record {} of", index), kPath),
                      model_.Write(thread_, file, SharedContent::kRecordsOffset + index * SharedContent::kRecordSize,
                                   std::string(SharedContent::kRecordPrefix), GetPositionFlags(file)),
                      {ESTALE});
    co_return;
  }
  const uint32_t stamp = ++state_.last_stamp;
  const int flags = (file.flags & O_APPEND) != 0 ? 0 : RWF_APPEND;
  state_.content.BeginAppend(stamp);
  if (co_await MakeCall(Describe(fmt::format("write of record {} to", stamp), kPath),
                        model_.Write(thread_, file, 0, SharedContent::MakeRecord(stamp), flags), {ESTALE}) == 0 &&
      co_await SyncStores("fsync", model_.Sync(thread_, file)) == 0) {
    state_.content.EndAppend(stamp);
  }
}

Task<> SimulatedCaller::RunContentCalls() {
  thread_.is_traceable = state_.scenario.can_trace_callers;
  while (co_await Think()) {
    fuse_attr status = {};
    if (random_.Draw(0.3)) co_await MakeCall(Describe("chmod", kPath), model_.ChangeMode(thread_, kPath, S_IRWXU));
    const int flags = random_.ChooseOneOf({O_RDWR, O_RDWR, O_RDWR, O_WRONLY, O_WRONLY | O_APPEND, O_WRONLY | O_DIRECT});
    KernelModel::File file;
    if (co_await MakeCall(Describe(fmt::format("open with flags {:#o} of", flags), kPath),
                          model_.Open(thread_, kPath, flags, file)) != 0) {
      continue;
    }
    while (!random_.Draw(0.05) && co_await Think()) {
      if (random_.Draw(state_.scenario.append_probability)) {
        co_await AppendRecord(file);
      } else if (random_.Draw(0.7)) {
        co_await UseBlock(file);
      } else if (random_.Draw(0.5)) {
        co_await SyncStores("fsync", model_.Sync(thread_, file));
      } else if (random_.Draw(0.5)) {
        co_await MakeCall(Describe("writeback", kPath), model_.WriteBack(thread_, file));
      } else {
        co_await MakeCall(Describe("fstat", kPath), model_.StatFile(thread_, file, status));
      }
    }
    co_await SyncStores("close", model_.Close(thread_, file));
  }
}

Task<> SimulatedCaller::PrepareContent() {
  KernelModel::File file;
  if (co_await model_.Open(thread_, kPath, O_CREAT | O_WRONLY, file) != 0 ||
      co_await model_.Truncate(thread_, file, SharedContent::kRecordsOffset) != 0 ||
      co_await model_.Close(thread_, file) != 0) {
    ReportViolation("the creation of {} fails", kPath);
  }
}

Task<> SimulatedCaller::CheckFinalContent() {
  KernelModel::File file;
  if (co_await model_.Open(thread_, kPath, O_RDONLY, file) != 0) ReportViolation("the last open of {} fails", kPath);
  std::string content;
  std::string page;
  do {
    if (co_await model_.Read(thread_, file, content.size(), kPageSize, /*uses_attributes=*/true, page) != 0)
      ReportViolation("the last read of {} fails", kPath);
    content += page;
  } while (page.size() == kPageSize);
  co_await model_.Close(thread_, file);
  state_.content.CheckContent(content);
}

}  // namespace firn::sim
