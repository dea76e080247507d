#include "fuse/takeover/request_gate.h"

#include "client/state_archive.h"

namespace firn {

void RequestGate::Close() {
  is_closed_ = true;
  close_time_ = GetNow();
}

bool RequestGate::HoldUnlessNeeded(const fuse_buf& buffer) {
  const auto& header = *static_cast<const fuse_in_header*>(buffer.mem);
  if (header.opcode == FUSE_INTERRUPT) {
    const uint64_t unique = reinterpret_cast<const fuse_interrupt_in*>(&header + 1)->unique;
    const auto request = std::ranges::find(requests_, unique, [](const auto& held) { return held.GetHeader().unique; });
    if (request == requests_.end()) return false;
    request->is_interrupted = true;
    return true;
  }
  if (is_needed_(header)) return false;
  requests_.push_back({.bytes = std::string(static_cast<const char*>(buffer.mem), buffer.size)});
  return true;
}

// The kernel sends one INTERRUPT for a request, however many signals arrive.
void RequestGate::ServeRequest(HeldRequest request) {
  const uint64_t unique = request.GetHeader().unique;
  serve_request_({.size = request.bytes.size(), .mem = request.bytes.data()});
  if (!request.is_interrupted) return;
  struct {
    fuse_in_header header;
    fuse_interrupt_in body;
  } interrupt = {.header = {.len = sizeof interrupt, .opcode = FUSE_INTERRUPT, .unique = unique | 1}, .body = {unique}};
  serve_request_({.size = sizeof interrupt, .mem = &interrupt});
}

void RequestGate::ServeNeededRequests() {
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (is_needed_(request->GetHeader())) {
      ServeRequest(std::move(*request));
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
}

void RequestGate::Open(FunctionRef<void(TimePoint close_time)> exclude_pause) {
  if (!std::exchange(is_closed_, false)) return;
  exclude_pause(close_time_);
  for (HeldRequest& request : std::exchange(requests_, {})) ServeRequest(std::move(request));
}

void RequestGate::Transfer(StateArchive& archive, const std::list<const Request*>& replayable) {
  std::list<HeldRequest> waiting_requests;
  for (const Request* request : replayable)
    waiting_requests.push_back({.bytes = request->GetRawRequest(), .is_interrupted = request->IsInterrupted()});
  archive(is_closed_, close_time_, waiting_requests, requests_);
  if (archive.IsReading()) requests_.splice(requests_.begin(), waiting_requests);
}

}  // namespace firn
