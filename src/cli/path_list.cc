#include "cli/path_list.h"

#include <climits>
#include <filesystem>
#include <fstream>
#include <iostream>

#include <absl/strings/ascii.h>

#include "common/escape.h"

namespace firn {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr const char* kNulProblem = "a NUL byte; save the file as UTF-8 text";

bool PathExists(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(std::filesystem::symlink_status(path, error));
}

// Recognizes a row that a spreadsheet has saved, which `rm` would take for a missing path and silently skip.
const char* FindTableSyntax(const std::string& line) {
  if (line.find_first_of("\"\t,;") == std::string::npos || PathExists(line)) return nullptr;
  if (line.starts_with('"') && PathExists(line.substr(1, line.find('"', 1) - 1))) {
    return "the path exists only without its quotes; remove them";
  }
  if (PathExists(line.substr(0, line.find_first_of("\t,;")))) {
    return "the path exists only up to a tab, comma or semicolon; give one path a line, or use -0 for literal paths";
  }
  return nullptr;
}

Status ReadPathList(std::istream& input, const PathArguments& arguments, std::vector<std::string>& paths) {
  const std::string source = "--files-from " + EscapeName(arguments.list_path);
  size_t number = 1;
  for (std::string path; std::getline(input, path, arguments.is_nul_separated ? '\0' : '\n'); ++number) {
    const std::string literal_path = path;
    const char* problem = arguments.is_nul_separated ? nullptr : NormalizeLine(path);
    if (problem == nullptr && path != literal_path && PathExists(literal_path))
      problem =
          "a file's name includes this line's carriage return, byte-order mark or spaces; use -0 for literal paths";
    if (problem == kNulProblem)
      problem = "a NUL byte; save it as UTF-8, or use -0 if it is a NUL-separated list of paths";
    if (problem == nullptr && !arguments.is_nul_separated) problem = FindTableSyntax(path);
    if (arguments.is_nul_separated && input.eof() && path.ends_with('\n')) {
      // `echo` adds a newline after the last NUL.
      if (path == "\n" && number > 1) break;
      problem = "-0 is given, but the list ends with a newline instead of a NUL byte";
    }
    if (problem == nullptr && path.size() >= PATH_MAX) problem = "the path is longer than PATH_MAX";
    if (problem != nullptr) return {pb::INVALID_ARGUMENT, fmt::format("{}, line {}: {}", source, number, problem)};
    if (!path.empty()) paths.push_back(std::move(path));
  }
  return input.eof() && !input.bad() ? Status() : MakeErrnoStatus(errno, source);
}

}  // namespace

const char* NormalizeLine(std::string& line) {
  // A mark can start any line of a concatenation of lists.
  if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
  if (line.starts_with("\xFF\xFE") || line.starts_with("\xFE\xFF")) {
    return "the list starts with a UTF-16 byte-order mark; save it as UTF-8";
  }
  if (line.find('\0') != std::string::npos) return kNulProblem;
  line.erase(line.find_last_not_of('\r') + 1);
  if (line.find('\r') != std::string::npos) {
    return "a carriage return inside the line; save the list with LF or CRLF line endings";
  }
  const std::string trimmed(absl::StripAsciiWhitespace(line));
  if (trimmed.empty()) line.clear();
  // Otherwise `rm` would take the line for a missing path, and silently do nothing.
  if (trimmed != line && !PathExists(line) && PathExists(trimmed)) {
    return "the path exists only without its leading or trailing spaces; remove them";
  }
  return nullptr;
}

void AddPathOptions(CLI::App& command, PathArguments& arguments) {
  command.add_option("PATH", arguments.paths, "Files or directories inside a Firn mount")->allow_extra_args();
  command.add_flag("-r,-R,--recursive", arguments.is_recursive, "Descend into directories");
  CLI::Option* list =
      command.add_option("--files-from", arguments.list_path, "Also read paths from FILE, one a line; - is stdin");
  command.add_flag("-0,--null", arguments.is_nul_separated, "The paths in FILE end with NUL bytes")
      ->needs(list->type_name("FILE"));
}

Result<std::vector<std::string>> CollectPaths(const PathArguments& arguments) {
  std::vector<std::string> paths = arguments.paths;
  if (arguments.list_path.empty()) {
    if (paths.empty()) return Status(pb::INVALID_ARGUMENT, "give at least one PATH, or --files-from; see --help");
    return paths;
  }
  std::ifstream file;
  if (arguments.list_path != "-") file.open(arguments.list_path, std::ios::binary);
  FIRN_RETURN_IF_ERROR(ReadPathList(arguments.list_path == "-" ? std::cin : file, arguments, paths));
  return paths;
}

}  // namespace firn
