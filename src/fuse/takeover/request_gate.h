#pragma once

#include <linux/fuse.h>

#include <list>
#include <string>

#include "fuse/handlers/request.h"

namespace firn {

class StateArchive;

// While it is closed, it holds the kernel's requests unanswered, in their order. Their callers keep their kernel locks.
class RequestGate {
 public:
  // `is_needed` selects the requests that pass a closed gate.
  RequestGate(Function<void(const fuse_buf&)> serve_request, Function<bool(const fuse_in_header&)> is_needed)
      : serve_request_(std::move(serve_request)), is_needed_(std::move(is_needed)) {}

  // Returns false if the caller is to serve the request.
  bool HoldRequest(const fuse_buf& buffer) { return is_closed_ && HoldUnlessNeeded(buffer); }
  void Close();
  // For the held requests whose `is_needed` has changed.
  void ServeNeededRequests();
  // Calls `exclude_pause` if the gate was closed, and then serves all.
  void Open(FunctionRef<void(TimePoint close_time)> exclude_pause);

  // The reader holds the writer's requests, and before them the `replayable` ones.
  void Transfer(StateArchive& archive, const std::list<const Request*>& replayable);

 private:
  struct HeldRequest {
    const fuse_in_header& GetHeader() const { return *reinterpret_cast<const fuse_in_header*>(bytes.data()); }
    void Transfer(auto& archive) { archive(bytes, is_interrupted); }

    std::string bytes;
    bool is_interrupted = false;
  };

  bool HoldUnlessNeeded(const fuse_buf& buffer);
  void ServeRequest(HeldRequest request);

  Function<void(const fuse_buf&)> serve_request_;
  Function<bool(const fuse_in_header&)> is_needed_;
  bool is_closed_ = false;
  TimePoint close_time_;
  std::list<HeldRequest> requests_;
};

}  // namespace firn
