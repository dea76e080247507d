#pragma once

#include <string>

#include "common/result.h"

namespace firn {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // May be empty.
};

// Reads the section `profile`, or else `default`, of a file in the format of ~/.aws/credentials. Blocks. The error is
// INVALID_ARGUMENT, and quotes nothing from the file.
Result<S3Credentials> LoadS3Credentials(const std::string& path, const std::string& profile);

}  // namespace firn
