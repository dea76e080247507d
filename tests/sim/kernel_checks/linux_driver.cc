#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <thread>

#include <absl/cleanup/cleanup.h>

#include "runtime/kernel.h"
#include "runtime/local_file.h"
#include "sim/kernel/fuse_connection.h"
#include "sim/kernel_checks/kernel_driver.h"
#include "support/temporary_directory.h"

namespace firn::sim {
namespace {

constexpr size_t kMappingSize = 4096;

class LinuxDriver : public KernelDriver {
 public:
  ~LinuxDriver() override {
    umount2(directory_.GetPath().c_str(), MNT_FORCE | MNT_DETACH);
    threads_.clear();
    if (mapping_ != MAP_FAILED) munmap(mapping_, kMappingSize);
  }

  bool Mount() {
    const std::string options =
        fmt::format("fd={},rootmode=40000,user_id=0,group_id=0,default_permissions", device_.Get());
    return unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           mount("test", directory_.GetPath().c_str(), "fuse", MS_NOATIME, options.c_str()) == 0;
  }

  void StartCall(std::shared_ptr<Call> call) override {
    threads_.emplace_back([this, call] {
      call->error_number = MakeCall(*call) < 0 ? errno : 0;
      call->is_done = true;
    });
  }

  std::optional<std::string> ReadRequest() override {
    pollfd device = {.fd = device_.Get(), .events = POLLIN};
    std::string request(FUSE_MIN_READ_BUFFER, '\0');
    const ssize_t size = poll(&device, 1, 1) == 1 ? read(device_.Get(), request.data(), request.size()) : -1;
    return size > 0 ? std::optional(request.substr(0, size)) : std::nullopt;
  }

  void WriteReply(const std::string& message) override {
    FIRN_CHECK(write(device_.Get(), message.data(), message.size()) == std::ssize(message));
  }

 private:
  ssize_t MakeCall(Call& call) {
    using enum Call::Kind;
    const std::filesystem::path path = directory_.GetPath() / call.text;
    auto offset = static_cast<off_t>(call.offset);
    const auto record_size = [&](ssize_t size) {
      call.size = size;
      return size;
    };
    struct stat status = {};
    char byte = 0;
    switch (call.kind) {
      case kStat:
        return stat(path.c_str(), &status) == 0 ? record_size(status.st_size) : -1;
      case kChmod:
        return chmod(path.c_str(), S_IRWXU);
      case kMknod:
        return mknod(path.c_str(), S_IFREG, 0);
      case kUnlink:
        return unlink(path.c_str());
      case kRename:
        return rename(path.c_str(), (directory_.GetPath() / call.target).c_str());
      case kOpen:
        file_ = UniqueDescriptor(open(path.c_str(), O_RDWR));
        return file_.Get();
      case kRead:
        return record_size(pread(file_.Get(), &byte, 1, offset));
      case kSend:
        return record_size(sendfile(UniqueDescriptor(memfd_create("output", 0)).Get(), file_.Get(), &offset, 1));
      case kWrite:
        return pwrite(file_.Get(), call.text.data(), call.text.size(), offset);
      case kTruncate:
        return ftruncate(file_.Get(), offset);
      case kStore:
        if (mapping_ == MAP_FAILED) mapping_ = mmap(nullptr, kMappingSize, PROT_WRITE, MAP_SHARED, file_.Get(), 0);
        if (mapping_ == MAP_FAILED) return -1;
        call.text.copy(static_cast<char*>(mapping_) + offset, call.text.size());
        return 0;
      case kAppend: {
        const iovec data = {call.text.data(), call.text.size()};
        return pwritev2(file_.Get(), &data, 1, 0, RWF_APPEND);
      }
      case kPunch:
        return fallocate(file_.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, 1);
      case kSync:
        return fsync(file_.Get());
      case kDirectWrite: {
        fcntl(file_.Get(), F_SETFL, O_DIRECT);
        const absl::Cleanup clear_flag = [&] { fcntl(file_.Get(), F_SETFL, 0); };
        return pwrite(file_.Get(), call.text.data(), call.text.size(), offset);
      }
      case kNotify:
        // The bytes that the header counts beyond `text` are unreadable.
        return Kernel().WriteMessage(
            device_.Get(), std::array{iovec{call.text.data(), call.text.size()},
                                      iovec{nullptr, DecodePart<fuse_out_header>(call.text).len - call.text.size()}});
    }
    return -1;
  }

  TemporaryDirectory directory_;
  UniqueDescriptor device_{open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  UniqueDescriptor file_;
  void* mapping_ = MAP_FAILED;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<KernelDriver> CreateLinuxDriver() {
  auto driver = std::make_unique<LinuxDriver>();
  return driver->Mount() ? std::move(driver) : nullptr;
}

}  // namespace firn::sim
