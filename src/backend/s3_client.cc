#include "backend/s3_client.h"

#include <unistd.h>

#include <array>
#include <random>
#include <sstream>
#include <thread>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>
#include <fmt/chrono.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <boost/property_tree/xml_parser.hpp>

#include "backend/s3_credentials.h"
#include "common/checksum.h"
#include "common/escape.h"
#include "runtime/write_back.h"

namespace firn {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr Duration kFirstRetryDelay = 100ms;
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 60;
constexpr long kCompletionTimeoutSeconds = 1800;
constexpr long kBufferSize = 512 * kKiB;
constexpr size_t kMaxBodySize = 16 * kMiB;  // Of a response that goes to memory.
constexpr size_t kMaxMessageLength = 300;
// The signature covers Content-MD5, and so the body.
constexpr std::string_view kPayloadHash = "UNSIGNED-PAYLOAD";

using Digest = std::array<unsigned char, EVP_MAX_MD_SIZE>;

std::string ComputeSha256(std::string_view data) {
  Digest digest{};
  unsigned size = 0;
  EVP_Digest(data.data(), data.size(), digest.data(), &size, EVP_sha256(), nullptr);
  return {digest.begin(), digest.begin() + size};
}

std::string ComputeHmac(std::string_view key, std::string_view data) {
  Digest digest{};
  unsigned size = 0;
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const unsigned char*>(data.data()),
       data.size(), digest.data(), &size);
  return {digest.begin(), digest.begin() + size};
}

uint64_t GetBodySize(const S3Request& request) { return request.source ? request.source->length : request.body.size(); }

// Returns the number of bytes, which is 0 at the end, or -1.
ssize_t ReadBody(const S3Request& request, uint64_t offset, char* buffer, size_t capacity) {
  const size_t length = std::min<uint64_t>(capacity, GetBodySize(request) - offset);
  if (!request.source) return static_cast<ssize_t>(request.body.copy(buffer, length, offset));
  const ssize_t count =
      pread(request.source->descriptor, buffer, length, static_cast<off_t>(request.source->offset + offset));
  return count == 0 && length > 0 ? -1 : count;
}

Result<std::string> ComputeContentMd5(const S3Request& request) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit(context.get(), EVP_md5()) != 1) return Status(pb::IO_ERROR, "OpenSSL does not offer MD5");
  std::string buffer(kBufferSize, '\0');
  for (uint64_t offset = 0; offset < GetBodySize(request);) {
    const ssize_t count = ReadBody(request, offset, buffer.data(), buffer.size());
    if (count < 0)
      return Status(pb::IO_ERROR, fmt::format("cannot read the source of {} at offset {}", request.key, offset));
    EVP_DigestUpdate(context.get(), buffer.data(), count);
    offset += count;
  }
  Digest digest{};
  unsigned size = 0;
  EVP_DigestFinal(context.get(), digest.data(), &size);
  return absl::Base64Escape(std::string(digest.begin(), digest.begin() + size));
}

std::string EncodePercent(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

// The slashes of a key stay, and are signed as they are.
std::string EncodeKey(const std::string& key) { return absl::StrReplaceAll(EncodePercent(key), {{"%2F", "/"}}); }

std::string FormatQuery(const S3Request& request) {
  std::string text;
  for (const auto& [key, value] : request.query)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", key, EncodePercent(value));
  return text;
}

bool IsPassingError(const S3Response& response) {
  const std::string code = response.GetErrorCode();
  return response.status >= 500 || response.status == 429 || code == "RequestTimeout" ||
         (response.status == 200 && !code.empty());
}

// One attempt's state, for libcurl's callbacks.
struct Transfer {
  static size_t Read(char* buffer, size_t /*item_size*/, size_t capacity, Transfer* transfer) {
    const ssize_t count = ReadBody(transfer->request, transfer->sent_size, buffer, capacity);
    if (count < 0) return CURL_READFUNC_ABORT;
    transfer->sent_size += count;
    return count;
  }

  static int Seek(Transfer* transfer, curl_off_t offset, int /*origin*/) {
    transfer->sent_size = offset;
    return CURL_SEEKFUNC_OK;
  }

  static size_t AddHeader(char* data, size_t /*item_size*/, size_t size, Transfer* transfer) {
    const absl::string_view line(data, size);
    if (const size_t colon = line.find(':'); colon != line.npos) {
      transfer->response.headers[absl::AsciiStrToLower(line.substr(0, colon))] =
          std::string(absl::StripAsciiWhitespace(line.substr(colon + 1)));
    }
    return size;
  }

  static size_t Write(char* data, size_t /*item_size*/, size_t size, Transfer* transfer) {
    curl_easy_getinfo(transfer->handle, CURLINFO_RESPONSE_CODE, &transfer->response.status);
    if (transfer->request.hashes_output && transfer->response.status == 200) {
      transfer->checksum.Update({data, size});
      transfer->received_size += size;
      return size;
    }
    if (transfer->request.output_descriptor < 0 || transfer->response.status != 200) {
      transfer->response.body.append(data, size);
      return transfer->response.body.size() <= kMaxBodySize ? size : 0;
    }
    transfer->write_error =
        WriteFully(transfer->request.output_descriptor, transfer->received_size, {data, size}, "the download");
    StartWriteBack(transfer->request.output_descriptor, transfer->received_size, size);
    transfer->received_size += size;
    return transfer->write_error.ok() ? size : 0;
  }

  static int CheckCancellation(Transfer* transfer, curl_off_t /*download_size*/, curl_off_t /*downloaded*/,
                               curl_off_t /*upload_size*/, curl_off_t /*uploaded*/) {
    return transfer->is_cancelled ? 1 : 0;
  }

  CURL* handle;
  const S3Request& request;
  const CancellationFlag& is_cancelled;
  S3Response response;
  uint64_t sent_size = 0;
  uint64_t received_size = 0;
  FileChecksum checksum;
  Status write_error;
};

void ConfigureTransfer(Transfer& transfer) {
  CURL* handle = transfer.handle;
  const std::string& method = transfer.request.method;
  if (method == "PUT" || method == "POST") {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(GetBodySize(transfer.request)));
  }
  if (method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  // A server sends only a space now and then while it completes a multipart upload.
  const bool is_completion = method == "POST" && transfer.request.query.contains("uploadId");
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, is_completion ? kCompletionTimeoutSeconds : kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferSize);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kBufferSize);
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, &Transfer::Read);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, &Transfer::Seek);
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, &Transfer::AddHeader);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &Transfer::Write);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, &Transfer::CheckCancellation);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  for (const CURLoption option :
       {CURLOPT_READDATA, CURLOPT_SEEKDATA, CURLOPT_HEADERDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA}) {
    curl_easy_setopt(handle, option, &transfer);
  }
}

}  // namespace

XmlTree ParseXml(const std::string& text) {
  std::istringstream stream(text);
  XmlTree tree;
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  return tree;
}

Result<UniqueDescriptor> OpenTransferFile(const std::filesystem::path& path, int flags) {
  Result<UniqueDescriptor> file = OpenLocalFile(path, flags);
  return file.ok() ? std::move(file) : Status(pb::IO_ERROR, file.status().message());
}

std::string S3Response::GetErrorCode() const {
  return body.find("<Error") == body.npos ? "" : ParseXml(body).get("Error.Code", "");
}

S3Client::S3Client(const NodeConfig& node)
    : node_name_(node.name),
      config_(node.archive),
      endpoint_(config_.endpoint.substr(0, config_.endpoint.find_last_not_of('/') + 1)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

std::string S3Client::GetPath(const S3Request& request) const {
  return fmt::format("/{}{}{}", config_.bucket.empty() ? node_name_ : config_.bucket, request.key.empty() ? "" : "/",
                     EncodeKey(request.key));
}

// AWS Signature Version 4.
Status S3Client::AddSignature(const S3Request& request, std::map<std::string, std::string>& headers) const {
  const Result<S3Credentials> credentials = LoadS3Credentials(config_.credentials_file, node_name_);
  FIRN_RETURN_IF_ERROR(credentials);
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr)));
  headers["host"] = endpoint_.substr(endpoint_.find("//") + 2);
  headers["x-amz-date"] = time;
  headers["x-amz-content-sha256"] = kPayloadHash;
  if (!credentials->session_token.empty()) headers["x-amz-security-token"] = credentials->session_token;
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, GetPath(request),
                                                    FormatQuery(request), header_lines, header_names, kPayloadHash);
  const std::array<std::string, 4> scope_parts = {time.substr(0, 8), config_.region, "s3", "aws4_request"};
  std::string key = "AWS4" + credentials->secret_access_key;
  for (const std::string& part : scope_parts) key = ComputeHmac(key, part);
  const std::string scope = fmt::to_string(fmt::join(scope_parts, "/"));
  const std::string signed_text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope,
                                              absl::BytesToHexString(ComputeSha256(canonical_request)));
  headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", credentials->access_key_id,
                  scope, header_names, absl::BytesToHexString(ComputeHmac(key, signed_text)));
  return {};
}

Result<S3Response> S3Client::SendOnce(const S3Request& request, const CancellationFlag& is_cancelled) const {
  std::map<std::string, std::string> headers = request.headers;
  FIRN_RETURN_IF_ERROR(AddSignature(request, headers));
  if (request.output_descriptor >= 0 && ftruncate(request.output_descriptor, 0) != 0)
    return Status(pb::IO_ERROR, "cannot truncate the download");
  curl_slist* header_list = nullptr;
  const absl::Cleanup free_headers = [&header_list] { curl_slist_free_all(header_list); };
  for (const auto& [name, value] : headers)
    header_list = curl_slist_append(header_list, fmt::format("{}: {}", name, value).c_str());

  // The handle keeps the thread's connection.
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> thread_handle(curl_easy_init(),
                                                                                       curl_easy_cleanup);
  const absl::Cleanup reset_handle = [] { curl_easy_reset(thread_handle.get()); };
  Transfer transfer{thread_handle.get(), request, is_cancelled};
  ConfigureTransfer(transfer);
  const std::string url = endpoint_ + GetPath(request);
  std::array<char, CURL_ERROR_SIZE> error_text{};
  curl_easy_setopt(transfer.handle, CURLOPT_URL,
                   (request.query.empty() ? url : url + '?' + FormatQuery(request)).c_str());
  if (!config_.ca_file.empty()) {
    curl_easy_setopt(transfer.handle, CURLOPT_CAINFO, config_.ca_file.c_str());
    curl_easy_setopt(transfer.handle, CURLOPT_CAPATH, nullptr);
  }
  curl_easy_setopt(transfer.handle, CURLOPT_HTTPHEADER, header_list);
  curl_easy_setopt(transfer.handle, CURLOPT_ERRORBUFFER, error_text.data());
  curl_easy_setopt(transfer.handle, CURLOPT_TIMEOUT, static_cast<long>(config_.transfer_timeout / 1s));
  const CURLcode code = curl_easy_perform(transfer.handle);
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &transfer.response.status);
  curl_easy_setopt(transfer.handle, CURLOPT_ERRORBUFFER, nullptr);
  if (!transfer.write_error.ok()) return Status(pb::IO_ERROR, transfer.write_error.message());
  transfer.response.output_size = transfer.received_size;
  transfer.response.output_checksum = transfer.checksum.GetDigest();
  if (code == CURLE_OK) return std::move(transfer.response);
  std::string message = error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code);
  if (code == CURLE_PEER_FAILED_VERIFICATION) {
    message += config_.ca_file.empty() ? "; for a site's own certificate authority, set ca_file"
                                       : fmt::format("; ca_file is {}", config_.ca_file);
  }
  return Status(pb::UNAVAILABLE, fmt::format("{} {}: {}", request.method, url, message));
}

Result<S3Response> S3Client::Send(S3Request request, const CancellationFlag& is_cancelled) const {
  if (GetBodySize(request) > 0 && !request.headers.contains("content-md5")) {
    const Result<std::string> md5 = ComputeContentMd5(request);
    FIRN_RETURN_IF_ERROR(md5);
    request.headers["content-md5"] = *md5;
  }
  for (int attempt = 1;; ++attempt) {
    Result<S3Response> response = SendOnce(request, is_cancelled);
    const bool may_pass = response.ok() ? IsPassingError(*response) : response.code() == pb::UNAVAILABLE;
    if (!may_pass || attempt == kMaxAttemptCount || is_cancelled) return response;
    std::random_device random;
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << attempt) * std::uniform_real_distribution(0.25, 1.0)(random));
  }
}

Result<S3Response> S3Client::SendAndCheck(const S3Request& request, const CancellationFlag& is_cancelled) const {
  Result<S3Response> response = Send(request, is_cancelled);
  return !response.ok() || response->IsSuccess() ? response : DescribeFailure(request, *response);
}

Status S3Client::DescribeFailure(const S3Request& request, const S3Response& response) const {
  const XmlTree document = ParseXml(response.body);
  std::string detail = document.get("Error.Code", "");
  // The message of a malformed authorization quotes it.
  if (!detail.empty() && !detail.starts_with("Authorization")) detail += ": " + document.get("Error.Message", "");
  if (const std::string region = response.GetHeader("x-amz-bucket-region");
      !region.empty() && region != config_.region) {
    detail += fmt::format(" (the bucket's region is {})", region);
  }
  return {pb::IO_ERROR, fmt::format("{} {}{}: HTTP status {} {}", request.method, endpoint_, GetPath(request),
                                    response.status, EscapeName(detail.substr(0, kMaxMessageLength)))};
}

}  // namespace firn
