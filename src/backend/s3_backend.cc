#include "backend/s3_backend.h"

#include <fcntl.h>

#include <absl/strings/numbers.h>

#include "archive/task_limits.h"
#include "backend/s3_client.h"
#include "backend/s3_credentials.h"
#include "backend/s3_uploader.h"
#include "common/checksum.h"
#include "common/escape.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr int kRestoreDays = 2;  // The node's disk may have no space for the volume when it becomes readable.
constexpr Duration kFirstRecallPollDelay = 500ms;
constexpr Duration kMaxRecallPollDelay = 5min;
constexpr std::string_view kMd5OfNothing = "1B2M2Y8AsgTpgAmY7PhCfg==";

// Returns whether `key` can be read now, and otherwise makes sure that its restore is running. It asks by reading a
// byte, because gateways to tape differ in what their headers say of an object that is not being restored.
Result<bool> PollRestore(const S3Client& client, const std::string& key, const std::string& tier,
                         const CancellationFlag& flag) {
  const S3Request read{.method = "GET", .key = key, .headers = {{"range", "bytes=0-0"}}};
  const Result<S3Response> byte = client.Send(read, flag);
  FIRN_RETURN_IF_ERROR(byte);
  if (byte->GetErrorCode() != "InvalidObjectState") return true;  // The download reports any other error.
  const Result<S3Response> head = client.SendAndCheck({.method = "HEAD", .key = key}, flag);
  FIRN_RETURN_IF_ERROR(head);
  if (head->GetHeader("x-amz-restore").find("ongoing-request=\"true\"") != std::string::npos) return false;
  const S3Request restore{.method = "POST",
                          .key = key,
                          .query = {{"restore", ""}},
                          .body = fmt::format("<RestoreRequest><Days>{}</Days><GlacierJobParameters><Tier>{}</Tier></"
                                              "GlacierJobParameters></RestoreRequest>",
                                              kRestoreDays, tier)};
  const Result<S3Response> response = client.Send(restore, flag);
  FIRN_RETURN_IF_ERROR(response);
  if (response->IsSuccess() || response->GetErrorCode() == "RestoreAlreadyInProgress") return false;
  return client.DescribeFailure(restore, *response);
}

struct ListingPage {
  std::vector<std::string> names;
  std::string next_token;  // Empty at the end.
};

Result<ListingPage> ListPage(const S3Client& client, const std::string& token, const CancellationFlag& flag) {
  S3Request request{.method = "GET", .query = {{"encoding-type", "url"}, {"list-type", "2"}}};
  if (!token.empty()) request.query["continuation-token"] = token;
  const Result<S3Response> response = client.SendAndCheck(request, flag);
  FIRN_RETURN_IF_ERROR(response);
  const XmlTree result = ParseXml(response->body).get_child("ListBucketResult", {});
  const bool is_last = result.get("IsTruncated", "") == "false";
  ListingPage page{.next_token = is_last ? "" : result.get("NextContinuationToken", "")};
  if (!is_last && (page.next_token.empty() || page.next_token == token)) {
    return Status(pb::IO_ERROR, "the endpoint's answer is not a whole S3 listing");
  }
  for (const auto& [name, element] : result) {
    if (name == "Contents") page.names.push_back(element.get("Key", ""));
  }
  return page;
}

class S3Backend final : public VolumeBackend {
 public:
  S3Backend(const NodeConfig& node, std::filesystem::path root_directory, uint64_t fingerprint)
      : config_(node.archive), root_directory_(std::move(root_directory)), fingerprint_(fingerprint), client_(node) {
    if (config_.import_bucket.empty()) return;
    NodeConfig site_node = node;
    site_node.archive.bucket = std::exchange(site_node.archive.import_bucket, "");
    site_objects_ = std::make_unique<S3Backend>(site_node, root_directory_, fingerprint);
  }

  Result<ObjectSource*> GetSiteObjects() override {
    if (site_objects_) return site_objects_.get();
    return Status(pb::INVALID_ARGUMENT, "the node has no import_bucket in its [nodes.archive]");
  }

  uint64_t GetFingerprint() const override { return fingerprint_; }
  bool VerifiesUploads() const override { return !config_.verify_by_download; }

  bool ComputesDigests() const override { return true; }

  Task<Result<FileDigest>> ComputeDigest(std::string name) override {
    return calls_.Run([this, name](const CancellationFlag& flag) -> Result<FileDigest> {
      const Result<S3Response> response =
          client_.SendAndCheck({.method = "GET", .key = name, .hashes_output = true}, flag);
      FIRN_RETURN_IF_ERROR(response);
      return FileDigest{response->output_size, response->output_checksum};
    });
  }

  Task<Status> CheckSettings(std::string name, std::string path) override {
    if (site_objects_) {
      const Result<uint64_t> size = co_await site_objects_->GetSize(name);
      if (!size.ok() && size.code() != pb::NOT_FOUND)
        co_return Status(pb::INVALID_ARGUMENT, "import_bucket: " + size.status().message());
    }
    if (!config_.storage_class.empty()) {
      FIRN_CO_RETURN_IF_ERROR(co_await Put(std::move(path), name, ObjectKind::kVolume));
      FIRN_CO_RETURN_IF_ERROR(co_await Remove(name));
    }
    if (config_.verify_by_download) co_return Status();
    const S3Request request{
        .method = "PUT", .key = name, .headers = {{"content-md5", std::string(kMd5OfNothing)}}, .body = name};
    const Result<S3Response> response = co_await Send(request);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (response->GetErrorCode() == "BadDigest") co_return Status();
    FIRN_CO_RETURN_IF_ERROR(co_await Remove(name));
    co_return Status(pb::INVALID_ARGUMENT,
                     "verify_by_download = false needs a server that refuses a wrong Content-MD5");
  }

  Task<Status> Put(std::string path, std::string name, ObjectKind kind) override {
    S3Request request{.method = "PUT", .key = std::move(name)};
    if (kind == ObjectKind::kVolume && !config_.storage_class.empty())
      request.headers["x-amz-storage-class"] = config_.storage_class;
    return uploader_.PutFile(std::move(request), root_directory_ / path);
  }

  Task<Status> Prepare(std::string name) override {
    for (Duration delay = kFirstRecallPollDelay;; delay = std::min(delay + delay / 2, kMaxRecallPollDelay)) {
      const Result<bool> is_readable = co_await polls_.Run(calls_.Run([this, name](const CancellationFlag& flag) {
        return PollRestore(client_, name, config_.recall_tier, flag);
      }));
      if (!is_readable.ok() || *is_readable) co_return is_readable.status();
      co_await Sleep(delay);
    }
  }

  Task<Status> Get(std::string name, std::string path) override {
    return calls_.Run([this, name, path](const CancellationFlag& flag) -> Status {
      const Result<UniqueDescriptor> file = OpenTransferFile(root_directory_ / path, O_WRONLY | O_CREAT);
      FIRN_RETURN_IF_ERROR(file);
      return client_.SendAndCheck({.method = "GET", .key = name, .output_descriptor = file->Get()}, flag).status();
    });
  }

  // The answer to HEAD has no body, so only one to GET tells an absent key from an absent bucket or a proxy's error.
  Task<Result<uint64_t>> GetSize(std::string name) override {
    S3Request request{.method = "HEAD", .key = name};
    Result<S3Response> response = co_await Send(request);
    FIRN_CO_RETURN_IF_ERROR(response);
    if (uint64_t size = 0; response->status == 200 && absl::SimpleAtoi(response->GetHeader("content-length"), &size))
      co_return size;
    if (response->status == 404) {
      request = {.method = "GET", .key = name, .headers = {{"range", "bytes=0-0"}}};
      response = co_await Send(request);
      FIRN_CO_RETURN_IF_ERROR(response);
      if (response->GetErrorCode() == "NoSuchKey")
        co_return Status(pb::NOT_FOUND, fmt::format("the bucket has no object {}", EscapeName(name)));
    }
    co_return client_.DescribeFailure(request, *response);
  }

  Task<Status> List(Function<void(std::string_view name)> visitor) override {
    for (std::string token;;) {
      const Result<ListingPage> page =
          co_await calls_.Run([this, token](const CancellationFlag& flag) { return ListPage(client_, token, flag); });
      FIRN_CO_RETURN_IF_ERROR(page);
      for (const std::string& name : page->names) visitor(name);
      if (page->next_token.empty()) co_return Status();
      token = page->next_token;
    }
  }

  Task<Status> Remove(std::string name) override {
    const S3Request request{.method = "DELETE", .key = std::move(name)};
    const Result<S3Response> response = co_await Send(request);
    FIRN_CO_RETURN_IF_ERROR(response);
    co_return response->IsSuccess() || response->GetErrorCode() == "NoSuchKey"
        ? Status()
        : client_.DescribeFailure(request, *response);
  }

 private:
  static constexpr size_t kMaxPollCount = 64;

  Task<Result<S3Response>> Send(const S3Request& request) {
    return calls_.Run([this, request](const CancellationFlag& flag) { return client_.Send(request, flag); });
  }

  const ArchiveBackendConfig config_;
  const std::filesystem::path root_directory_;
  const uint64_t fingerprint_;
  const S3Client client_;
  std::unique_ptr<ObjectSource> site_objects_;
  ConcurrencyLimit polls_{kMaxPollCount};
  BlockingCalls calls_;  // Its destructor waits for calls that use the members above.
  S3Uploader uploader_{client_, calls_, config_.part_size};
};

}  // namespace

Result<std::unique_ptr<VolumeBackend>> CreateS3Backend(const NodeConfig& node, std::filesystem::path root_directory) {
  const ArchiveBackendConfig& config = node.archive;
  const Result<S3Credentials> credentials = LoadS3Credentials(config.credentials_file, node.name);
  FIRN_RETURN_IF_ERROR(credentials);
  Result<std::string> certificates = std::string();
  if (!config.ca_file.empty()) certificates = ReadLocalFile(config.ca_file);
  if (!certificates.ok()) return Status(pb::INVALID_ARGUMENT, "ca_file: " + certificates.status().message());
  const std::string settings = fmt::format("{} {} {} {} {} {} {} {} {}", config.endpoint, config.region, config.bucket,
                                           config.storage_class, config.verify_by_download, credentials->access_key_id,
                                           credentials->secret_access_key, config.import_bucket, *certificates);
  // 32 bits show a change, and are too few to identify the secret.
  const uint64_t fingerprint = static_cast<uint32_t>(ComputeHash(settings)) | 1;
  return std::unique_ptr<VolumeBackend>(std::make_unique<S3Backend>(node, std::move(root_directory), fingerprint));
}

}  // namespace firn
