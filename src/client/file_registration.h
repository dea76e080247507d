#pragma once

#include <memory>
#include <optional>

#include "client/file_context.h"

namespace firn {

struct ClientFile;

// Registers an open file with its shard, and follows whether other clients use it; see pb::WriteMode.
class FileRegistration {
 public:
  // The tasks in `tasks` keep `file` alive.
  FileRegistration(FileContext& context, TaskScope& tasks, ClientFile& file)
      : context_(context), tasks_(tasks), file_(file) {}

  // Opens without a request if the handle is still registered and leases cover the inode.
  std::optional<pb::Attributes> FindCachedOpen(const Caller& caller, uint32_t access_bits);
  Task<Result<pb::Attributes>> Register(const Caller& caller, uint32_t access_bits, pb::WriteMode write_mode,
                                        TimePoint deadline, bool records_access = false);
  // For the response to a create that was sent at `request_time`, with the handle `sequence`.
  Task<> AdoptCreate(const Caller& caller, const pb::MutateResponse& response, uint64_t sequence,
                     TimePoint request_time, TimePoint deadline);
  // Of the latest result of Register; see OpenedFile.
  bool HasBufferedAttributes() const { return has_buffered_attributes_; }

  // Whether a create has granted WRITE_SOLE, and the first write has yet to ask for WRITE_EXCLUSIVE.
  bool IsUpgradePending() const { return renewal_time_ == TimePoint(); }
  // Starts a renewal if one is due.
  pb::WriteMode GetWriteMode();
  // See the methods of Client.
  bool MayHaveOtherWriter() const;
  bool IsWriteModeOutdated();
  Task<> WaitForWriteMode();
  // Whether another client may have buffered writes to the file.
  bool MayHaveRemoteBuffer() const;

  // For a truncation, allocation or write of this client that has failed with `error`.
  void RecordFailedChange(const Status& error);
  // See Caller::recall_delay.
  void DelayRecall(const Caller& caller);
  void HandleQuery();

  void Transfer(auto& archive) {
    archive(write_mode_sequence_, min_recall_time_, is_recall_delayed_, has_uncommitted_writer_, renewal_time_,
            unknown_change_time_);
  }

 private:
  static constexpr Duration kRenewalInterval = 1s;

  void AcceptWriteMode(pb::WriteMode write_mode, TimePoint request_time);
  void ReportBuffer() const;
  void StartRecall();
  Task<> ShareWrites(std::shared_ptr<ClientFile> file);
  Task<> RequestWriteMode(std::shared_ptr<ClientFile> file, pb::WriteMode write_mode);

  FileContext& context_;
  TaskScope& tasks_;
  ClientFile& file_;
  uint64_t write_mode_sequence_ = 0;  // Of the latest registration with a mode.
  bool is_recalled_ = false;          // It is giving up its write mode.
  TimePoint min_recall_time_;
  bool is_recall_delayed_ = false;  // Another client is waiting for min_recall_time_.
  bool has_buffered_attributes_ = false;
  bool has_uncommitted_writer_ = false;  // Of the latest registration with a mode.
  TimePoint renewal_time_ = GetNow() + kRenewalInterval;
  TimePoint renewal_deadline_;  // Until which a write waits for the running renewal.
  Notifier renewed_;
  // An own change has timed out then, so the writer may know an outdated version and size until the next renewal.
  std::optional<TimePoint> unknown_change_time_;
};

}  // namespace firn
