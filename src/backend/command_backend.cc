#include "backend/command_backend.h"

#include <sys/stat.h>
#include <sysexits.h>
#include <unistd.h>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "backend/child_process.h"
#include "common/checksum.h"
#include "common/escape.h"
#include "runtime/local_file.h"

namespace firn {
namespace {

constexpr int kAbsentStatus = EX_NOINPUT;
constexpr Duration kQueryTimeout = 1min;  // Of `stat` and `remove`.
constexpr Duration kListTimeout = 1h;
constexpr size_t kMaxOutputSize = 64 * kMiB;
constexpr size_t kMaxListingSize = 4 * kGiB;  // 85 million volumes.
constexpr size_t kMaxQuotedLength = 100;
constexpr std::string_view kEndLine = "end";

std::string_view StripWhitespace(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {stripped.data(), stripped.size()};
}

// `cp` gives a download the mode of a write-protected object. A link is left alone, because it is the object itself.
// The node reports a file that it cannot use when it opens it.
Status MakeWritable(const std::filesystem::path& file) {
  struct stat status{};
  if (lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1 &&
      (status.st_mode & S_IWUSR) == 0 && status.st_uid == geteuid() && chmod(file.c_str(), S_IRUSR | S_IWUSR) != 0)
    return {pb::IO_ERROR, MakeErrnoStatus(errno, "cannot make " + file.native() + " writable").message()};
  return {};
}

class CommandBackend final : public VolumeBackend {
 public:
  // `read_prefix` precedes the names of the calls `get` and `stat`.
  CommandBackend(NodeConfig node, std::filesystem::path root_directory, uint64_t fingerprint,
                 std::string read_prefix = "")
      : node_(std::move(node)),
        root_directory_(std::move(root_directory)),
        fingerprint_(fingerprint),
        read_prefix_(std::move(read_prefix)) {}

  Result<ObjectSource*> GetSiteObjects() override {
    if (!site_objects_)
      site_objects_ = std::make_unique<CommandBackend>(node_, root_directory_, fingerprint_, "import-");
    return site_objects_.get();
  }

  uint64_t GetFingerprint() const override { return fingerprint_; }

  Task<Status> Put(std::string path, std::string name, ObjectKind /*kind*/) override {
    co_return (co_await Run({"put", root_directory_ / path, name}, node_.archive.transfer_timeout)).status();
  }

  Task<Status> Get(std::string name, std::string path) override {
    const std::filesystem::path file = root_directory_ / path;
    FIRN_CO_RETURN_IF_ERROR(co_await Run({read_prefix_ + "get", name, file}, node_.archive.transfer_timeout));
    co_return co_await calls_.Run([file](const CancellationFlag& /*flag*/) { return MakeWritable(file); });
  }

  Task<Result<uint64_t>> GetSize(std::string name) override {
    const Result<std::string> output = co_await Run({read_prefix_ + "stat", name}, kQueryTimeout);
    FIRN_CO_RETURN_IF_ERROR(output);
    if (uint64_t size = 0; absl::SimpleAtoi(*output, &size)) co_return size;
    co_return Status(pb::IO_ERROR, fmt::format("`{} {}stat {}` must print only the size in bytes; it printed \"{}\"",
                                               node_.archive.command, read_prefix_, EscapeName(name),
                                               EscapeName(output->substr(0, kMaxQuotedLength))));
  }

  Task<Status> List(Function<void(std::string_view name)> visitor) override {
    const Result<std::string> output = co_await Run({"list"}, kListTimeout, kMaxListingSize);
    FIRN_CO_RETURN_IF_ERROR(output);
    std::string_view lines = StripWhitespace(*output);
    const size_t last_line_offset = lines.rfind('\n') + 1;
    if (StripWhitespace(lines.substr(last_line_offset)) != kEndLine) {
      co_return Status(pb::IO_ERROR,
                       fmt::format("`{} list` has not printed the last line `{}`", node_.archive.command, kEndLine));
    }
    lines = lines.substr(0, last_line_offset);
    for (size_t line_count = 1; !lines.empty(); ++line_count) {
      const size_t length = lines.find('\n') + 1;
      visitor(StripWhitespace(lines.substr(0, length)));
      lines.remove_prefix(length);
      if (line_count % kMaxBatchSize == 0) co_await Sleep(0s);
    }
    co_return Status();
  }

  Task<Status> Remove(std::string name) override {
    const Result<std::string> output = co_await Run({"remove", name}, kQueryTimeout);
    co_return output.code() == pb::NOT_FOUND ? Status() : output.status();
  }

 private:
  // Returns the program's output.
  Task<Result<std::string>> Run(std::vector<std::string> arguments, Duration timeout,
                                size_t max_output_size = kMaxOutputSize) {
    arguments.insert(arguments.begin(), node_.archive.command);
    const std::string command_line = fmt::format("`{}`", EscapeName(fmt::to_string(fmt::join(arguments, " "))));
    ChildProcessOptions options{std::move(arguments), {"FIRN_ARCHIVE_NODE=" + node_.name}, timeout};
    Result<ChildProcessResult> result =
        co_await calls_.Run([options = std::move(options), max_output_size](const CancellationFlag& flag) {
          return RunChildProcess(options, max_output_size, flag);
        });
    if (!result.ok()) co_return Status(pb::IO_ERROR, fmt::format("{}: {}", command_line, result.status().message()));
    if (result->exit_status == 0) co_return std::move(result->output);
    const std::string_view error_output = StripWhitespace(result->error_output);
    co_return Status(result->exit_status == kAbsentStatus ? pb::NOT_FOUND : pb::IO_ERROR,
                     fmt::format("{} exited with status {}{}{}", command_line, result->exit_status,
                                 error_output.empty() ? "" : ": ", EscapeName(error_output)));
  }

  const NodeConfig node_;
  const std::filesystem::path root_directory_;
  const uint64_t fingerprint_;
  const std::string read_prefix_;
  std::unique_ptr<ObjectSource> site_objects_;
  BlockingCalls calls_;
};

}  // namespace

Result<std::unique_ptr<VolumeBackend>> CreateCommandBackend(const NodeConfig& node,
                                                            std::filesystem::path root_directory) {
  const std::string& command = node.archive.command;
  if (access(command.c_str(), X_OK) != 0) {
    return Status(pb::INVALID_ARGUMENT,
                  MakeErrnoStatus(errno, "cannot execute the archive command " + command).message());
  }
  // An edited script is checked again. A program need not be readable.
  const Result<std::string> content = ReadLocalFile(command);
  if (content.ok() && content->starts_with("#!") && content->substr(0, content->find('\n')).ends_with('\r')) {
    return Status(pb::INVALID_ARGUMENT,
                  fmt::format("the archive command {} has CRLF line ends; convert them to LF", command));
  }
  const uint64_t fingerprint = ComputeHash(content.ok() ? *content : "", ComputeHash(command)) | 1;
  return std::unique_ptr<VolumeBackend>(std::make_unique<CommandBackend>(node, std::move(root_directory), fingerprint));
}

}  // namespace firn
