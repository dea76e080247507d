#include "archive/spool/backend_check.h"

#include <tuple>

#include "archive/task_limits.h"
#include "cluster/units.h"
#include "common/checksum.h"
#include "common/coding.h"

namespace firn {
namespace {

Status MakeViolation(std::string message) { return {pb::INVALID_ARGUMENT, std::move(message)}; }

class BackendCheck {
 public:
  BackendCheck(VolumeBackend& backend, TransferDirectory& transfers, BackendCheckOptions options)
      : backend_(backend), transfers_(transfers), options_(std::move(options)) {}

  Task<Status> Run() {
    std::string content;
    while (content.size() < options_.object_size) AppendBigEndian(content, GetRandom());
    content.resize(options_.object_size);
    digest_ = {content.size(), ComputeHash(content)};
    const Result<std::string> path = co_await transfers_.CreateFile(std::move(content));
    FIRN_CO_RETURN_IF_ERROR(path);
    const Status status = co_await RunSteps(*path);
    if (!status.ok() && may_exist_)
      std::ignore = co_await RunWithTimeout(backend_.Remove(name_), options_.call_timeout);
    co_await transfers_.RemoveFile(*path);
    co_return status;
  }

 private:
  Task<Status> RunSteps(std::string path) {
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("list", CheckListing(false)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("stat of an absent object", CheckAbsence()));
    may_exist_ = true;
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("put", Put(path)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("repeated put", Put(path)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("stat", CheckSize()));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("list of a new object", CheckListing(true)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("get", CheckContent(), options_.allows_slow_get));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("remove", backend_.Remove(name_)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("repeated remove", backend_.Remove(name_)));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("stat of a removed object", CheckAbsence()));
    FIRN_CO_RETURN_IF_ERROR(co_await RunStep("get of a removed object", CheckFailedGet(), options_.allows_slow_get));
    co_return co_await RunStep("settings", backend_.CheckSettings(name_, path));
  }

  Task<Status> RunStep(std::string_view step, Task<Status> task, bool may_time_out = false) {
    const Status timeout(pb::TIMED_OUT, fmt::format("no answer within {}", FormatDuration(options_.call_timeout)));
    const Status status =
        (co_await RunWithTimeout(std::move(task), options_.call_timeout)).value_or(may_time_out ? Status() : timeout);
    if (!status.ok()) co_return MakeViolation(fmt::format("{}: {}", step, status.message()));
    if (options_.report_step) options_.report_step(step);
    co_return Status();
  }

  Task<Status> CheckListing(bool expects_name) {
    bool has_name = false;
    FIRN_CO_RETURN_IF_ERROR(co_await backend_.List([&](std::string_view name) { has_name |= name == name_; }));
    co_return has_name == expects_name ? Status() : MakeViolation(fmt::format("expected a line with only {}", name_));
  }

  Task<Status> CheckAbsence() {
    const Result<uint64_t> size = co_await backend_.GetSize(name_);
    if (size.code() == pb::NOT_FOUND) co_return Status();
    co_return MakeViolation(fmt::format("expected the answer that {} is absent (exit status 66); got {}", name_,
                                        size.ok() ? fmt::format("the size {}", *size) : size.status().message()));
  }

  Task<Status> Put(std::string path) {
    FIRN_CO_RETURN_IF_ERROR(co_await backend_.Put(path, name_, VolumeBackend::ObjectKind::kMetadata));
    const Result<FileDigest> digest = co_await ComputeFileDigest(transfers_.GetDisk(), path);
    co_return digest.ok() && *digest == digest_ ? Status() : MakeViolation("it has changed or removed its source file");
  }

  Task<Status> CheckSize() {
    const Result<uint64_t> size = co_await backend_.GetSize(name_);
    FIRN_CO_RETURN_IF_ERROR(size);
    co_return *size == digest_.size ? Status() : MakeViolation(fmt::format("expected {}; got {}", digest_.size, *size));
  }

  Task<Status> CheckContent() {
    const std::string path = transfers_.MakePath();
    const Status status = co_await backend_.Get(name_, path);
    const Result<FileDigest> digest = co_await ComputeFileDigest(transfers_.GetDisk(), path);
    co_await transfers_.RemoveFile(path);
    FIRN_CO_RETURN_IF_ERROR(status);
    FIRN_CO_RETURN_IF_ERROR(digest);
    if (*digest == digest_) co_return Status();
    co_return MakeViolation(fmt::format("expected the {} stored bytes; got {} other ones", digest_.size, digest->size));
  }

  Task<Status> CheckFailedGet() {
    const std::string path = transfers_.MakePath();
    const Status status = co_await backend_.Get(name_, path);
    co_await transfers_.RemoveFile(path);
    co_return status.ok() ? MakeViolation("expected a failure; got a success") : Status();
  }

  VolumeBackend& backend_;
  TransferDirectory& transfers_;
  BackendCheckOptions options_;
  const std::string name_ = fmt::format("check-{:016x}", GetRandom());
  FileDigest digest_;
  bool may_exist_ = false;
};

}  // namespace

Task<Status> CheckBackend(VolumeBackend& backend, TransferDirectory& transfers, BackendCheckOptions options) {
  BackendCheck check(backend, transfers, std::move(options));
  co_return co_await check.Run();
}

}  // namespace firn
