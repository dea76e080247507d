#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config.h"
#include "common/result.h"
#include "proto/meta.pb.h"

namespace firn {

// A line that describes a symbolic link, or a further name of a file.
struct ManifestLink {
  bool is_symbolic = false;
  pb::Import::File file;  // Without a checksum or location.
  std::string target;     // Of a hard link: as ManifestBatch::directory.
};

// Consecutive lines of a manifest that concern one directory.
struct ManifestBatch {
  std::string directory;                  // From the root, without a slash at either end.
  std::optional<pb::Import::File> owner;  // Set, with only an owner and a mode, for the directory's own line.
  std::optional<ManifestLink> link;       // Set for a batch of that one line.
  pb::Import request;                     // Without a parent, and sorted by name.
  std::vector<uint64_t> line_numbers;     // Of request.files().
  uint64_t first_line_number = 0;
};

// Parses the manifest of `firn import`; docs/operators/import.md has the format. Blocks on `input`.
class ManifestReader {
 public:
  struct Options {
    std::string source_name;  // Starts each error message.
    uint64_t skipped_line_count = 0;
    // A producer that dies can cut a line inside its last number, which then still parses.
    bool requires_final_newline = false;
  };

  ManifestReader(std::istream& input, const ClusterConfig& config, Options options);

  // The next batches, or none at the end. The batches before a bad line are returned before its error.
  Result<std::vector<ManifestBatch>> ReadBatches();

  // An error of `code` that names a line.
  Status MakeLineError(ErrorCode code, uint64_t line_number, std::string_view problem) const;

 private:
  // Returns false at the end of the input.
  Result<bool> ReadLine();
  Status ParseLine(std::vector<ManifestBatch>& batches);
  // The bytes that the field's escapes stand for. They are in `buffer` or in the line.
  Result<std::string_view> ParseBytes(size_t column, std::string_view label, std::string& buffer) const;
  Status ParsePath(size_t column, std::string_view label, std::string& path) const;
  Status ParseAttributes(uint32_t type, pb::Import::File& file) const;
  Status ParseLink(ManifestLink& link) const;
  Status ParseCopies(pb::Import::File& file) const;
  Status ParseChecksum(pb::Import::File& file) const;
  Status ParseLocation(size_t first_column, uint64_t size, pb::ArchiveLocation& location) const;
  Status CheckHeader() const;
  Status MakeError(std::string_view problem) const {
    return MakeLineError(pb::INVALID_ARGUMENT, line_number_, problem);
  }
  // `label` replaces the name of the column.
  Status MakeFieldError(size_t column, std::string_view expectation, std::string_view label = {}) const;

  template <typename Integer>
  Result<Integer> ParseInteger(size_t column, Integer maximum) const;
  Result<uint32_t> ParseMode(uint32_t type) const;
  Result<WallTime> ParseTime(size_t column) const;

  std::istream& input_;
  const ClusterConfig& config_;
  const Options options_;
  Status error_;
  uint64_t line_number_ = 0;
  std::vector<char> buffer_;
  std::string line_;
  std::vector<std::string_view> fields_;
  std::string path_;  // Of the current line, as in ManifestBatch::directory.
};

}  // namespace firn
