#include "backend/s3_credentials.h"

#include <algorithm>
#include <sstream>

#include <boost/property_tree/ini_parser.hpp>

#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// A value becomes part of an HTTP header.
bool IsValidValue(const std::string& value) {
  return std::ranges::all_of(value,
                             [](unsigned char byte) { return std::isgraph(byte) && byte != '"' && byte != '\''; });
}

}  // namespace

Result<S3Credentials> LoadS3Credentials(const std::string& path, const std::string& profile) {
  const auto make_error = [&path](std::string_view problem) {
    return Status(pb::INVALID_ARGUMENT, fmt::format("credentials_file {}: {}", path, problem));
  };
  const Result<std::string> text = ReadLocalFile(path);
  if (!text.ok()) return make_error(text.status().message());
  std::istringstream stream(text->substr(text->starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  boost::property_tree::iptree sections;
  try {
    boost::property_tree::read_ini(stream, sections);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return make_error(fmt::format("line {}: {}", error.line(), error.message()));
  }
  auto section = sections.find(profile);
  if (section == sections.not_found()) section = sections.find("default");
  if (section == sections.not_found())
    return make_error(fmt::format("it has no section [{}] or [default] with keys", profile));
  S3Credentials credentials{section->second.get("aws_access_key_id", ""),
                            section->second.get("aws_secret_access_key", ""),
                            section->second.get("aws_session_token", "")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error("the section needs aws_access_key_id and aws_secret_access_key");
  }
  if (!IsValidValue(credentials.access_key_id + credentials.secret_access_key + credentials.session_token)) {
    return make_error("a value has a quote, a space or a character outside ASCII");
  }
  return credentials;
}

}  // namespace firn
