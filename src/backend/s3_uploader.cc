#include "backend/s3_uploader.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include <boost/property_tree/xml_parser.hpp>

namespace firn {
namespace {

constexpr uint64_t kMaxPartCount = 10000;
constexpr uint64_t kConnectionCount = 8;  // For one file.
constexpr uint64_t kMinPartSize = 32 * kMiB;

}  // namespace

Task<Status> S3Uploader::PutFile(S3Request request, std::filesystem::path path) {
  Result<UniqueDescriptor> file =
      co_await calls_.Run([path](const CancellationFlag& /*flag*/) { return OpenTransferFile(path, O_RDONLY); });
  FIRN_CO_RETURN_IF_ERROR(file);
  Upload upload{.key = request.key, .file = std::make_shared<const UniqueDescriptor>(*std::move(file))};
  upload.size = static_cast<uint64_t>(lseek(upload.file->Get(), 0, SEEK_END));
  upload.part_size = std::min(max_part_size_, std::max(kMinPartSize, upload.size / kConnectionCount + 1));
  upload.part_size = std::max(upload.part_size, upload.size / kMaxPartCount + 1);
  if (upload.size <= 2 * upload.part_size) {
    request.source = S3Request::FileRange{upload.file->Get(), 0, upload.size};
    co_return (co_await SendAndCheck(request, upload.file)).status();
  }
  request.method = "POST";
  request.query["uploads"] = "";
  const Result<S3Response> creation = co_await SendAndCheck(request);
  FIRN_CO_RETURN_IF_ERROR(creation);
  upload.id = ParseXml(creation->body).get("InitiateMultipartUploadResult.UploadId", "");
  if (upload.id.empty())
    co_return Status(pb::IO_ERROR, fmt::format("the multipart upload of {} has got no id", upload.key));
  TaskScope connections;
  for (uint64_t count = 0; count < kConnectionCount; ++count) connections.Spawn(parts_.Run(PutParts(upload)));
  co_await connections.WaitUntilAtMost(0);
  const Status status = upload.error.ok() ? co_await CompleteUpload(upload) : upload.error;
  if (!status.ok())
    std::ignore = co_await SendAndCheck({.method = "DELETE", .key = upload.key, .query = {{"uploadId", upload.id}}});
  co_return status;
}

Task<> S3Uploader::PutParts(Upload& upload) {
  while (upload.error.ok() && upload.entity_tags.size() * upload.part_size < upload.size) {
    const size_t index = upload.entity_tags.size();
    const uint64_t offset = index * upload.part_size;
    upload.entity_tags.emplace_back();
    const S3Request request{
        .method = "PUT",
        .key = upload.key,
        .query = {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload.id}},
        .source = S3Request::FileRange{upload.file->Get(), offset, std::min(upload.part_size, upload.size - offset)}};
    const Result<S3Response> response = co_await SendAndCheck(request, upload.file);
    if (response.ok()) {
      upload.entity_tags[index] = response->GetHeader("etag");
    } else {
      upload.error = response.status();
    }
  }
}

Task<Status> S3Uploader::CompleteUpload(const Upload& upload) {
  std::string parts;
  for (size_t index = 0; index < upload.entity_tags.size(); ++index) {
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1,
                         boost::property_tree::xml_parser::encode_char_entities(upload.entity_tags[index]));
  }
  const S3Request request{.method = "POST",
                          .key = upload.key,
                          .query = {{"uploadId", upload.id}},
                          .body = fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts)};
  const Result<S3Response> response = co_await SendAndCheck(request);
  FIRN_CO_RETURN_IF_ERROR(response);
  if (!ParseXml(response->body).empty()) co_return Status();
  co_return Status(pb::IO_ERROR, fmt::format("the completion of {} has no result", upload.key));
}

Task<Result<S3Response>> S3Uploader::SendAndCheck(S3Request request, std::shared_ptr<const UniqueDescriptor> file) {
  return calls_.Run([&client = client_, request = std::move(request), file = std::move(file)](
                        const CancellationFlag& flag) { return client.SendAndCheck(request, flag); });
}

}  // namespace firn
