#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

namespace firn::sim {

// Makes system calls on a FUSE file system whose server is the test, in Linux or in the model.
class KernelDriver {
 public:
  struct Call {
    // kOpen opens the one descriptor that the later kinds use. kSend reads without a GETATTR. kNotify writes `text`.
    // kPunch makes a hole of one byte, and kDirectWrite sets O_DIRECT for that call.
    enum class Kind {
      kStat,
      kChmod,
      kMknod,
      kUnlink,
      kRename,
      kOpen,
      kRead,
      kSend,
      kWrite,
      kTruncate,
      kStore,
      kAppend,
      kPunch,
      kSync,
      kDirectWrite,
      kNotify
    };

    Kind kind = Kind::kStat;
    std::string text;  // A path, or the data.
    std::string target;
    uint64_t offset = 0;

    std::atomic<bool> is_done = false;
    int error_number = 0;
    uint64_t size = 0;  // That a stat has returned, or the count of a read of one byte.
  };

  virtual ~KernelDriver() = default;

  // On a thread of its own.
  virtual void StartCall(std::shared_ptr<Call> call) = 0;
  // Waits for about 1 ms.
  virtual std::optional<std::string> ReadRequest() = 0;
  virtual void WriteReply(const std::string& message) = 0;
};

// Null unless this process may mount.
std::unique_ptr<KernelDriver> CreateLinuxDriver();
std::unique_ptr<KernelDriver> CreateModelDriver();

}  // namespace firn::sim
