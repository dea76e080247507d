#include "cli/import/manifest.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <numeric>

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <boost/algorithm/string/predicate.hpp>

#include "archive/imported_volume.h"
#include "archive/spool/site_digest.h"
#include "cli/import/manifest_checksum.h"
#include "cli/path_list.h"
#include "common/checksum.h"
#include "common/coding.h"
#include "common/escape.h"

namespace firn {
namespace {

enum Column : uint8_t { kPath, kSize, kUid, kGid, kMode, kMtime, kAtime, kChecksum, kFirstLocation };
constexpr auto kColumnNames =
    std::to_array<std::string_view>({"path", "size", "uid", "gid", "mode", "mtime", "atime", "checksum", "node",
                                     "volume", "offset", "node2", "volume2", "offset2"});
constexpr size_t kLocationColumnCount = 3;
constexpr size_t kMinColumnCount = kFirstLocation + kLocationColumnCount;
constexpr size_t kLinkTarget = kFirstLocation;

constexpr std::string_view kSiteObjectKeyword = "object";  // As the `volume`. The `offset` is then the key.
// As the `checksum`.
constexpr std::string_view kSymbolicLinkKeyword = "symlink";
constexpr std::string_view kHardLinkKeyword = "hardlink";

// A batch is one log entry, during which its shard serves nothing else.
constexpr int kMaxFilesPerBatch = 512;
constexpr size_t kLinesPerRead = 8192;
constexpr size_t kMaxLineLength = 32 * kKiB;

constexpr uint32_t kMaxId = UINT32_MAX - 1;
constexpr uint64_t kMaxOffset = uint64_t{1} << 62;
constexpr int64_t kSecond = 1'000'000'000;

template <typename Integer>
std::optional<Integer> ParseDigits(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  const auto matches = [](char letter, char expected) {
    return std::tolower(static_cast<uint8_t>(letter)) == expected;
  };
  if (!std::ranges::equal(text.substr(0, prefix.size()), prefix, matches)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view TrimSpaces(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

// Drops empty fields at the end, and the spaces around every field but the path.
void SplitFields(std::string_view line, std::vector<std::string_view>& fields) {
  fields.clear();
  for (size_t begin = 0, end = 0; begin <= line.size(); begin = end + 1) {
    end = std::min(line.find('\t', begin), line.size());
    const std::string_view field = line.substr(begin, end - begin);
    fields.push_back(fields.empty() ? field : TrimSpaces(field));
  }
  while (fields.size() > 1 && fields.back().empty()) fields.pop_back();
}

bool IsKeyword(std::string_view field, std::string_view keyword) {
  return ConsumePrefix(field, keyword) && field.empty();
}

void SortByName(ManifestBatch& batch) {
  auto& files = *batch.request.mutable_files();
  if (std::ranges::is_sorted(files, {}, &pb::Import::File::name)) return;
  std::vector<std::pair<pb::Import::File, uint64_t>> lines;
  lines.reserve(files.size());
  for (int index = 0; index < files.size(); ++index)
    lines.emplace_back(std::move(files[index]), batch.line_numbers[index]);
  std::ranges::sort(lines, {}, [](const auto& line) { return std::tie(line.first.name(), line.second); });
  for (int index = 0; index < files.size(); ++index) {
    std::tie(files[index], batch.line_numbers[index]) = std::move(lines[index]);
  }
}

}  // namespace

ManifestReader::ManifestReader(std::istream& input, const ClusterConfig& config, Options options)
    : input_(input), config_(config), options_(std::move(options)), buffer_(kMaxLineLength + 1) {}

Result<std::vector<ManifestBatch>> ManifestReader::ReadBatches() {
  std::vector<ManifestBatch> batches;
  for (size_t count = 0; error_.ok() && (count < kLinesPerRead || batches.empty()); ++count) {
    const Result<bool> has_line = ReadLine();
    if (has_line.ok() && !*has_line) break;
    if (!has_line.ok()) {
      error_ = has_line.status();
    } else if (line_number_ > options_.skipped_line_count) {
      error_ = ParseLine(batches);
    }
  }
  if (batches.empty()) FIRN_RETURN_IF_ERROR(error_);
  std::ranges::for_each(batches, SortByName);
  return batches;
}

Result<bool> ManifestReader::ReadLine() {
  if (input_.eof()) return false;
  input_.getline(buffer_.data(), std::ssize(buffer_));
  if (input_.bad()) return MakeErrnoStatus(errno, options_.source_name);
  if (input_.gcount() == 0) return false;
  ++line_number_;
  line_.assign(buffer_.data(), input_.gcount() - (input_.good() ? 1 : 0));
  if (const char* problem = NormalizeLine(line_)) return MakeError(problem);
  if (input_.fail()) return MakeError(fmt::format("the line is longer than {} bytes", kMaxLineLength));
  if (input_.eof() && options_.requires_final_newline && !line_.empty()) {
    return MakeError("the piped input ends without a newline, so this line may be truncated");
  }
  return true;
}

Status ManifestReader::ParseLine(std::vector<ManifestBatch>& batches) {
  SplitFields(line_, fields_);
  if (fields_.size() == 1 && (line_.empty() || line_.starts_with('#'))) return {};
  if (fields_.size() == 1 && line_.find('\t') != std::string::npos) {
    return MakeError(
        fmt::format("\"{}\" is the only field; if the line is a title, start it with #", EscapeName(fields_[0])));
  }
  if (fields_.size() == 1) {
    return MakeError(
        "the fields must be separated by tabs, not by commas, semicolons or spaces; a comment starts with #");
  }
  // Concatenated manifests repeat the header.
  if (std::string_view size = fields_[kSize]; std::ranges::any_of(kColumnNames, [size](std::string_view name) {
        return size.size() == name.size() && boost::iequals(size, name);
      })) {
    return CheckHeader();
  }
  FIRN_RETURN_IF_ERROR(ParsePath(kPath, {}, path_));
  if (fields_[kPath].ends_with('/') && fields_.size() > kMode) {
    pb::Import::File directory;
    FIRN_RETURN_IF_ERROR(ParseAttributes(S_IFDIR, directory));
    if (fields_.size() > kChecksum) return MakeError("the path ends with /, but a directory has no checksum");
    batches.push_back({.directory = path_, .owner = std::move(directory), .first_line_number = line_number_});
    return {};
  }
  const bool is_link = fields_.size() > kChecksum && (IsKeyword(fields_[kChecksum], kSymbolicLinkKeyword) ||
                                                      IsKeyword(fields_[kChecksum], kHardLinkKeyword));
  if (!is_link && fields_.size() != kMinColumnCount && fields_.size() != kColumnNames.size()) {
    return MakeError(fmt::format("{} fields, expected the first {} or all of: {}", fields_.size(), kMinColumnCount,
                                 fmt::join(kColumnNames, ", ")));
  }
  if (path_.empty()) return MakeFieldError(kPath, "the path of a file");
  pb::Import::File file;
  const size_t name_begin = path_.rfind('/') + 1;
  file.set_name(path_.data() + name_begin, path_.size() - name_begin);
  const std::string_view directory(path_.data(), std::max<size_t>(name_begin, 1) - 1);
  if (is_link) {
    ManifestLink link{.is_symbolic = IsKeyword(fields_[kChecksum], kSymbolicLinkKeyword), .file = std::move(file)};
    FIRN_RETURN_IF_ERROR(ParseLink(link));
    batches.push_back(
        {.directory = std::string(directory), .link = std::move(link), .first_line_number = line_number_});
    return {};
  }
  FIRN_RETURN_IF_ERROR(ParseAttributes(S_IFREG, file));
  FIRN_RETURN_IF_ERROR(ParseCopies(file));
  if (batches.empty() || batches.back().link || batches.back().directory != directory ||
      batches.back().request.files_size() == kMaxFilesPerBatch) {
    batches.push_back({.directory = std::string(directory), .first_line_number = line_number_});
  }
  batches.back().request.mutable_files()->Add(std::move(file));
  batches.back().line_numbers.push_back(line_number_);
  return {};
}

Status ManifestReader::CheckHeader() const {
  for (size_t column = 0; column < fields_.size(); ++column) {
    std::string_view name = fields_[column];
    ConsumePrefix(name, "#");
    if (column >= kColumnNames.size() || !boost::iequals(TrimSpaces(name), kColumnNames[column])) {
      return MakeError(fmt::format("column {} of the header is \"{}\"; the columns must be, in this order: {}",
                                   column + 1, EscapeName(name), fmt::join(kColumnNames, ", ")));
    }
  }
  return {};
}

Result<std::string_view> ManifestReader::ParseBytes(size_t column, std::string_view label, std::string& buffer) const {
  const std::string_view field = fields_[column];
  if (field.starts_with('"') || field != TrimSpaces(field)) {
    return MakeFieldError(column, R"(no quotes or spaces around it; write \" or \040 if they are part of the name)",
                          label);
  }
  if (field.find('\\') == std::string_view::npos) return field;
  if (!absl::CUnescape({field.data(), field.size()}, &buffer) || buffer.find('\0') != std::string::npos) {
    return MakeFieldError(column, R"(C escapes such as \t, \n, \\ and \303, other than \0)", label);
  }
  return std::string_view(buffer);
}

Status ManifestReader::ParsePath(size_t column, std::string_view label, std::string& path) const {
  std::string buffer;
  const Result<std::string_view> field = ParseBytes(column, label, buffer);
  FIRN_RETURN_IF_ERROR(field);
  if (field->size() >= PATH_MAX) return MakeError(fmt::format("the path is longer than {} bytes", PATH_MAX - 1));
  path.clear();
  for (size_t begin = 0, end = 0; begin < field->size(); begin = end + 1) {
    end = std::min(field->find('/', begin), field->size());
    const std::string_view name = field->substr(begin, end - begin);
    if (name.empty() || name == ".") continue;
    if (name == ".." || name.size() > kMaxNameLength) {
      return MakeFieldError(column, fmt::format("names of at most {} bytes, other than \"..\"", kMaxNameLength), label);
    }
    if (!path.empty()) path += '/';
    path += name;
  }
  return {};
}

// Of a directory, only the owner and the mode count.
Status ManifestReader::ParseAttributes(uint32_t type, pb::Import::File& file) const {
  const Result<uint32_t> uid = ParseInteger(kUid, kMaxId);
  const Result<uint32_t> gid = ParseInteger(kGid, kMaxId);
  const Result<uint32_t> mode = ParseMode(type);
  for (const auto* field : {&uid, &gid, &mode}) FIRN_RETURN_IF_ERROR(*field);
  file.set_uid(*uid);
  file.set_gid(*gid);
  file.set_mode(*mode);
  if (type == S_IFDIR) return {};

  const Result<uint64_t> size = ParseInteger(kSize, kMaxFileSize);
  FIRN_RETURN_IF_ERROR(size);
  file.set_size(*size);
  const Result<WallTime> mtime = ParseTime(kMtime);
  const Result<WallTime> atime = ParseTime(kAtime);
  for (const auto* field : {&mtime, &atime}) FIRN_RETURN_IF_ERROR(*field);
  file.set_mtime(*mtime);
  file.set_atime(*atime);
  return {};
}

Status ManifestReader::ParseLink(ManifestLink& link) const {
  constexpr std::string_view kLabel = "the link's target";
  if (fields_.size() != kLinkTarget + 1)
    return MakeError(
        fmt::format("{} fields, expected only the target after \"{}\"", fields_.size(), fields_[kChecksum]));
  if (!link.is_symbolic) {
    // A symbolic link can have further names too.
    if (!ParseAttributes(S_IFLNK, link.file).ok()) FIRN_RETURN_IF_ERROR(ParseAttributes(S_IFREG, link.file));
    FIRN_RETURN_IF_ERROR(ParsePath(kLinkTarget, kLabel, link.target));
    return link.target.empty() || link.target == path_ ? MakeFieldError(kLinkTarget, "the path of another file", kLabel)
                                                       : Status();
  }
  FIRN_RETURN_IF_ERROR(ParseAttributes(S_IFLNK, link.file));
  std::string buffer;
  const Result<std::string_view> target = ParseBytes(kLinkTarget, kLabel, buffer);
  FIRN_RETURN_IF_ERROR(target);
  link.target = *target;
  return target->size() < PATH_MAX ? Status()
                                   : MakeError(fmt::format("{} is longer than {} bytes", kLabel, PATH_MAX - 1));
}

Status ManifestReader::ParseCopies(pb::Import::File& file) const {
  for (size_t column = kFirstLocation; column < fields_.size(); column += kLocationColumnCount) {
    FIRN_RETURN_IF_ERROR(ParseLocation(column, file.size(), *file.add_locations()));
  }
  if (file.locations_size() == 2 && file.locations(0).node() == file.locations(1).node()) {
    return MakeFieldError(kMinColumnCount, "another node than that of the first copy");
  }
  if (file.locations_size() == 2 && file.locations(0).has_site_object() != file.locations(1).has_site_object()) {
    return MakeError(fmt::format("either both of volume and volume2 must be \"{}\", or neither", kSiteObjectKeyword));
  }
  return ParseChecksum(file);
}

// A site object's digest is its node's to verify. An empty file is never read, so its checksum cannot wait for a
// restore.
Status ManifestReader::ParseChecksum(pb::Import::File& file) const {
  const std::optional<pb::SiteObject> checksum = ParseManifestChecksum(fields_[kChecksum]);
  const pb::SiteObject::DigestKind kind = checksum ? checksum->digest_kind() : pb::SiteObject::NONE;
  file.set_checksum(file.size() == 0 ? ComputeHash({}) : kUnknownChecksum);
  if (!file.locations(0).has_site_object()) {
    if (!checksum || (kind != pb::SiteObject::NONE && kind != pb::SiteObject::XXH3))
      return MakeFieldError(kChecksum, "XXH3-64 in 16 hexadecimal digits, or - if it is unknown");
    if (std::string_view digest = checksum->digest(); !digest.empty())
      file.set_checksum(ConsumeBigEndian<uint64_t>(digest));
    return {};
  }
  if (!checksum) {
    return MakeFieldError(kChecksum,
                          "md5:, adler32: or xxh3: and hexadecimal digits, or - if it is unknown, as with the ETag of "
                          "a multipart upload");
  }
  if (file.size() == 0 && SiteDigester(kind).Finish() != checksum->digest())
    return MakeFieldError(kChecksum, "that of no bytes, because size is 0");
  // With its known checksum and two locations, an empty file would never be archived again.
  if (file.size() == 0 && file.locations_size() == 2) file.mutable_locations()->RemoveLast();
  for (pb::ArchiveLocation& location : *file.mutable_locations()) location.mutable_site_object()->MergeFrom(*checksum);
  return {};
}

Status ManifestReader::ParseLocation(size_t first_column, uint64_t size, pb::ArchiveLocation& location) const {
  const std::string_view name = fields_[first_column];
  const auto is_importable = [](const NodeConfig& node) {
    return node.role == kArchiveRole && node.id <= kMaxImportNode;
  };
  auto node = std::ranges::find_if(config_.nodes, [&](auto& node) { return is_importable(node) && node.name == name; });
  if (node == config_.nodes.end()) {
    node = std::ranges::find_if(config_.nodes,
                                [&](auto& node) { return is_importable(node) && boost::iequals(node.name, name); });
  }
  if (node == config_.nodes.end()) {
    return MakeFieldError(first_column, fmt::format("the name of an archive node with an id up to {}", kMaxImportNode));
  }
  location.set_node(node->id);
  std::string_view volume = fields_[first_column + 1];
  if (IsKeyword(volume, kSiteObjectKeyword)) {
    constexpr std::string_view kLabel = "the object's key";
    std::string buffer;
    const Result<std::string_view> key = ParseBytes(first_column + 2, kLabel, buffer);
    FIRN_RETURN_IF_ERROR(key);
    if (key->empty() || key->size() > kMaxSiteKeyLength)
      return MakeFieldError(first_column + 2, fmt::format("1 to {} bytes", kMaxSiteKeyLength), kLabel);
    location.set_volume(kSiteVolumeFlag);
    location.mutable_site_object()->set_key(key->data(), key->size());
    return {};
  }
  const bool is_synthetic = ConsumePrefix(volume, kSyntheticVolumePrefix);
  const std::optional<uint64_t> number = ParseDigits<uint64_t>(volume);
  if (!number || *number > kMaxVolumeNumber) {
    return MakeFieldError(first_column + 1,
                          fmt::format("a number up to {}, or \"{}\"", kMaxVolumeNumber, kSiteObjectKeyword));
  }
  const Result<uint64_t> offset = ParseInteger(first_column + 2, kMaxOffset - size);
  FIRN_RETURN_IF_ERROR(offset);
  location.set_volume(MakeImportedVolumeId(node->id, *number, is_synthetic));
  location.set_offset(*offset);
  return {};
}

template <typename Integer>
Result<Integer> ManifestReader::ParseInteger(size_t column, Integer maximum) const {
  const std::optional<Integer> value = ParseDigits<Integer>(fields_[column]);
  if (value && *value <= maximum) return *value;
  return MakeFieldError(column, fmt::format("only digits, for a number up to {}", maximum));
}

Result<uint32_t> ManifestReader::ParseMode(uint32_t type) const {
  const std::optional<uint32_t> mode = ParseDigits<uint32_t>(fields_[kMode], 8);
  if (mode && (*mode <= ALLPERMS || (*mode & ~ALLPERMS) == type)) return *mode & ALLPERMS;
  return MakeFieldError(kMode, "the octal permissions of a regular file, or of a directory whose path ends with /");
}

Result<WallTime> ManifestReader::ParseTime(size_t column) const {
  constexpr size_t kFractionDigits = 9;
  std::string_view text = fields_[column];
  const int64_t sign = ConsumePrefix(text, "-") ? -1 : 1;
  const size_t point = std::min(text.find('.'), text.size());
  const std::optional<uint64_t> seconds = ParseDigits<uint64_t>(text.substr(0, point));
  // find -printf %T@ writes 10 digits.
  const std::string_view fraction = text.substr(std::min(point + 1, text.size()));
  if (!seconds || *seconds >= INT64_MAX / kSecond ||
      !std::ranges::all_of(fraction, [](char digit) { return digit >= '0' && digit <= '9'; })) {
    return MakeFieldError(column, "seconds since 1970, such as 1700000000 or 1700000000.25");
  }
  int64_t nanoseconds = static_cast<int64_t>(*seconds);
  for (size_t index = 0; index < kFractionDigits; ++index) {
    nanoseconds = nanoseconds * 10 + (index < fraction.size() ? fraction[index] - '0' : 0);
  }
  return sign * nanoseconds;
}

Status ManifestReader::MakeFieldError(size_t column, std::string_view expectation, std::string_view label) const {
  return MakeError(fmt::format("{} is \"{}\", expected {}", label.empty() ? kColumnNames[column] : label,
                               EscapeName(fields_[column]), expectation));
}

Status ManifestReader::MakeLineError(ErrorCode code, uint64_t line_number, std::string_view problem) const {
  return {code, fmt::format("{}, line {}: {}", options_.source_name, line_number, problem)};
}

}  // namespace firn
