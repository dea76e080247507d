#include <fcntl.h>
#include <sys/uio.h>

#include "sim/kernel/kernel_model.h"
#include "sim/kernel_checks/kernel_driver.h"
#include "sim/runtime/world.h"

namespace firn::sim {
namespace {

class ModelDriver : public KernelDriver {
 public:
  void StartCall(std::shared_ptr<Call> call) override { calls_.Spawn(RunCall(std::move(call))); }

  std::optional<std::string> ReadRequest() override {
    world_.RunFor(1ms);
    if (requests_.empty()) return std::nullopt;
    std::string request = std::move(requests_.front());
    requests_.pop_front();
    return request;
  }

  void WriteReply(const std::string& message) override { model_.GetConnection().ReceiveReply(message); }

 private:
  Task<> RunCall(std::shared_ptr<Call> call) {
    KernelThread thread;
    fuse_attr status = {};
    std::string data;
    call->error_number = co_await MakeCall(thread, *call, status, data);
    call->size = status.size + data.size();
    call->is_done = true;
  }

  Task<int> MakeCall(KernelThread& thread, const Call& call, fuse_attr& status, std::string& data) {
    using enum Call::Kind;
    switch (call.kind) {
      case kStat:
        return model_.Stat(thread, call.text, status);
      case kChmod:
        return model_.ChangeMode(thread, call.text, S_IRWXU);
      case kMknod:
        return model_.MakeNode(thread, call.text, S_IFREG, status);
      case kUnlink:
        return model_.Remove(thread, call.text, /*is_directory=*/false);
      case kRename:
        return model_.Rename(thread, call.text, call.target, /*flags=*/0);
      case kOpen:
        return model_.Open(thread, call.text, O_RDWR, file_);
      case kRead:
      case kSend:
        return model_.Read(thread, file_, call.offset, 1, /*uses_attributes=*/call.kind == kRead, data);
      case kWrite:
        return model_.Write(thread, file_, call.offset, call.text);
      case kTruncate:
        return model_.Truncate(thread, file_, call.offset);
      case kStore:
        return model_.Store(thread, file_, call.offset, call.text);
      case kAppend:
        return model_.Write(thread, file_, 0, call.text, RWF_APPEND);
      case kPunch:
        return model_.PunchHole(thread, file_, call.offset, 1);
      case kSync:
        return model_.Sync(thread, file_);
      case kDirectWrite:
        direct_file_ = file_;
        direct_file_.flags |= O_DIRECT;
        return model_.Write(thread, direct_file_, call.offset, call.text);
      default:
        return model_.WriteMessage(thread, call.text);
    }
  }

  World world_;
  std::deque<std::string> requests_;
  KernelModel model_{[this](std::string request) { requests_.push_back(std::move(request)); }};
  KernelModel::File file_;
  KernelModel::File direct_file_;
  TaskScope calls_;
};

}  // namespace

std::unique_ptr<KernelDriver> CreateModelDriver() { return std::make_unique<ModelDriver>(); }

}  // namespace firn::sim
