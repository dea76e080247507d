#include "client/state_archive.h"

namespace firn {

void StateArchive::TransferField(TimePoint& time) {
  time = TimePoint(Duration(static_cast<int64_t>(TransferNumber(time.time_since_epoch().count()))));
}

void StateArchive::TransferField(std::string& bytes) {
  const uint64_t size = TransferNumber(bytes.size());
  if (!IsReading()) return output_->WriteString(bytes);
  if (size > INT_MAX || !input_->ReadString(&bytes, static_cast<int>(size))) RecordFailure();
}

void StateArchive::TransferField(Status& status) {
  ErrorCode code = status.code();
  std::string message = status.message();
  uint64_t detail = status.detail();
  (*this)(code, message, detail);
  status = Status(code, std::move(message), detail);
}

void StateArchive::TransferField(struct stat& status) {
  (*this)(status.st_ino, status.st_mode, status.st_nlink, status.st_uid, status.st_gid, status.st_rdev, status.st_size,
          status.st_blksize, status.st_blocks, status.st_atim.tv_sec, status.st_atim.tv_nsec, status.st_mtim.tv_sec,
          status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

void StateArchive::TransferMessage(google::protobuf::MessageLite& message) {
  std::string bytes = IsReading() ? std::string() : message.SerializeAsString();
  TransferField(bytes);
  if (IsReading() && !message.ParseFromString(bytes)) RecordFailure();
}

}  // namespace firn
