#include "cli/control_client.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <system_error>

#include "cli/mount_table.h"
#include "cli/output.h"
#include "control/framing.h"

namespace firn {
namespace {

Status MakeForeignDirectoryError() { return {pb::NOT_SUPPORTED, "Not inside a Firn mount"}; }

Result<pb::ControlResponse> CallMount(int descriptor, pb::ControlRequest request) {
  request.set_version(kControlVersion);
  std::string buffer;
  AppendFrame(buffer, request);
  if (buffer.size() > kControlBufferSize) return MakeSystemError(ENAMETOOLONG);
  buffer.resize(kControlBufferSize);
  if (TEMP_FAILURE_RETRY(ioctl(descriptor, kControlCommand, buffer.data())) < 0) {
    return errno == ENOTTY || errno == ENOSYS ? MakeForeignDirectoryError() : MakeSystemError(errno);
  }
  pb::ControlResponse response;
  std::string_view frame = buffer;
  if (!ConsumeFrame(frame, response)) return MakeForeignDirectoryError();
  if (response.error() != pb::OK) return Status(response.error(), response.error_message());
  return response;
}

Result<pb::JobEvent> WaitForReport(const std::string& path, const pb::JobOptions& options) {
  Result<ControlJob> job = ControlJob::Start(path, options);
  FIRN_RETURN_IF_ERROR(job);
  pb::JobEvent report;
  ProgressBar progress_bar(options.has_fsck());
  FIRN_RETURN_IF_ERROR(job->PollUntilIdle([&report](const pb::JobEvent& event) { report = event; }, &progress_bar));
  return report;
}

}  // namespace

Status MakeSystemError(int error_number) {
  if (error_number == ENOTCONN || error_number == ECONNABORTED) {
    return {pb::UNAVAILABLE, "The process of the mount has ended; start it again"};
  }
  return {MakeErrnoStatus(error_number, "").code(), std::generic_category().message(error_number)};
}

Result<std::filesystem::path> MountDirectory::ReadPath() const {
  std::error_code error;
  std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.Get()), error);
  if (error) return MakeSystemError(error.value());
  return path;
}

Result<MountDirectory> OpenMountDirectory(const std::string& path) {
  MountDirectory directory{UniqueDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  struct statx attributes{};
  // Without a sync, this sends no request to the mount.
  if (!directory.descriptor.IsOpen() ||
      statx(directory.descriptor.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &attributes) != 0) {
    return MakeSystemError(errno);
  }
  directory.device = makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
  directory.mount_id = attributes.stx_mnt_id;
  const auto mount = GetMountTable().find(directory.mount_id);
  if (mount == GetMountTable().end() || !mount->second.type.starts_with("fuse")) return MakeForeignDirectoryError();
  directory.is_read_only = mount->second.is_read_only;
  return directory;
}

Result<ControlJob> ControlJob::Start(const MountDirectory& directory, const pb::JobOptions& options) {
  pb::ControlRequest request;
  *request.mutable_start() = options;
  const Result<pb::ControlResponse> response = CallMount(directory.descriptor.Get(), std::move(request));
  FIRN_RETURN_IF_ERROR(response);
  ControlJob job;
  job.id_ = response->job_id();
  job.directory_ = UniqueDescriptor(fcntl(directory.descriptor.Get(), F_DUPFD_CLOEXEC, 0));
  if (!job.directory_.IsOpen()) return MakeSystemError(errno);
  return job;
}

Result<ControlJob> ControlJob::Start(const std::string& path, const pb::JobOptions& options) {
  const Result<MountDirectory> directory = OpenMountDirectory(path);
  FIRN_RETURN_IF_ERROR(directory);
  return Start(*directory, options);
}

Result<bool> ControlJob::OfferTargets(const MountDirectory& directory, const pb::TargetBatch& batch,
                                      EventHandler handle_event) {
  pb::ControlRequest request;
  *request.mutable_batch() = batch;
  return ContinueJob(directory.descriptor.Get(), std::move(request), handle_event);
}

Status ControlJob::Poll(EventHandler handle_event) { return ContinueJob(directory_.Get(), {}, handle_event).status(); }

Status ControlJob::PollUntilIdle(EventHandler handle_event, ProgressBar* progress_bar) {
  while (!is_idle_) {
    FIRN_RETURN_IF_ERROR(Poll(handle_event));
    if (progress_bar != nullptr) progress_bar->Update(progress_.done_count(), progress_.total_count());
  }
  return {};
}

Result<bool> ControlJob::ContinueJob(int descriptor, pb::ControlRequest request, EventHandler handle_event) {
  request.set_job_id(id_);
  request.set_ends_targets(have_targets_ended_);
  const Result<pb::ControlResponse> response = CallMount(descriptor, std::move(request));
  // A failed offer may concern only its own directory, so it says nothing about the earlier targets.
  is_idle_ = response.ok() ? response->is_idle() : descriptor == directory_.Get();
  FIRN_RETURN_IF_ERROR(response);
  progress_ = response->progress();
  partial_output_ += response->output();
  std::string_view remaining = partial_output_;
  for (pb::JobEvent event; ConsumeFrame(remaining, event);) handle_event(event);
  partial_output_.erase(0, partial_output_.size() - remaining.size());
  if (is_idle_ && !partial_output_.empty()) return Status(pb::CORRUPTED, "The mount has sent a malformed event");
  return response->is_batch_accepted();
}

Result<pb::JobEvent> RunReportJob(const std::string& path, const pb::JobOptions& options) {
  Result<pb::JobEvent> report = WaitForReport(path, options);
  if (report.ok()) return report;
  return PrefixError(path, report.status());
}

}  // namespace firn
