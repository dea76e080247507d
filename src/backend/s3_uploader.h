#pragma once

#include <filesystem>
#include <vector>

#include "archive/task_limits.h"
#include "backend/s3_client.h"

namespace firn {

// Uploads a large file in concurrent parts, because one connection is bound by MD5, first here and then in the server.
class S3Uploader {
 public:
  S3Uploader(const S3Client& client, BlockingCalls& calls, uint64_t max_part_size)
      : client_(client), calls_(calls), max_part_size_(max_part_size) {}

  // `request` is a PUT that lacks only its source.
  Task<Status> PutFile(S3Request request, std::filesystem::path path);

 private:
  struct Upload {
    std::string key;
    std::string id;
    std::shared_ptr<const UniqueDescriptor> file;
    uint64_t size = 0;
    uint64_t part_size = 0;
    std::vector<std::string> entity_tags;  // Of the parts that have started.
    Status error;
  };

  // Sends the next part until none is left or one has failed.
  Task<> PutParts(Upload& upload);
  Task<Status> CompleteUpload(const Upload& upload);
  // Keeps `file` open for the request's source.
  Task<Result<S3Response>> SendAndCheck(S3Request request, std::shared_ptr<const UniqueDescriptor> file = nullptr);

  static constexpr size_t kMaxRunningPartCount = 32;  // Of all files. Each has a thread and 1.5 MiB of buffers.

  const S3Client& client_;
  BlockingCalls& calls_;
  const uint64_t max_part_size_;
  ConcurrencyLimit parts_{kMaxRunningPartCount};
};

}  // namespace firn
