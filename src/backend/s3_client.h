#pragma once

#include <map>
#include <optional>
#include <string>

#include <boost/property_tree/ptree.hpp>

#include "backend/blocking_calls.h"
#include "cluster/config.h"
#include "common/result.h"
#include "runtime/local_file.h"

namespace firn {

using XmlTree = boost::property_tree::ptree;

// An empty tree unless `text` is a whole document.
XmlTree ParseXml(const std::string& text);

// The object's absence is only RemoteStore's to conclude, so this fails with IO_ERROR and never with NOT_FOUND.
Result<UniqueDescriptor> OpenTransferFile(const std::filesystem::path& path, int flags);

struct S3Request {
  struct FileRange {
    int descriptor = -1;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  std::string method;
  std::string key;  // Empty for the bucket.
  std::map<std::string, std::string> query;
  std::map<std::string, std::string> headers;  // With lower-case names. Content-MD5 is added unless it is here.
  std::string body;
  std::optional<FileRange> source;  // Replaces `body`.
  int output_descriptor = -1;       // Takes the body of a response with status 200.
  bool hashes_output = false;       // Such a body then only sets the response's `output_size` and `output_checksum`.
};

struct S3Response {
  long status = 0;
  std::map<std::string, std::string> headers;  // With lower-case names.
  std::string body;
  uint64_t output_size = 0;
  uint64_t output_checksum = 0;  // XXH3-64.

  std::string GetHeader(const std::string& name) const { return headers.contains(name) ? headers.at(name) : ""; }
  // The Code of an Error document, which may also come with status 200.
  std::string GetErrorCode() const;
  bool IsSuccess() const { return status / 100 == 2 && GetErrorCode().empty(); }
};

// Signed requests to one bucket, in path style. It contacts only the endpoint: no proxy, redirect or metadata service.
// All calls block, and any thread may make them.
class S3Client {
 public:
  explicit S3Client(const NodeConfig& node);

  // Repeats the request a few times after a transport error or a server's passing error, and returns the last
  // response, whatever its status. Reads the credentials each time, so that they can be rotated.
  Result<S3Response> Send(S3Request request, const CancellationFlag& is_cancelled) const;
  // As Send, but a response other than a success is an error.
  Result<S3Response> SendAndCheck(const S3Request& request, const CancellationFlag& is_cancelled) const;
  // Has only the response's status, code and message: other parts may repeat the credentials.
  Status DescribeFailure(const S3Request& request, const S3Response& response) const;

 private:
  std::string GetPath(const S3Request& request) const;
  Status AddSignature(const S3Request& request, std::map<std::string, std::string>& headers) const;
  Result<S3Response> SendOnce(const S3Request& request, const CancellationFlag& is_cancelled) const;

  const std::string node_name_;
  const ArchiveBackendConfig config_;
  const std::string endpoint_;  // Without a final slash.
};

}  // namespace firn
