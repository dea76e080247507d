#include "rpc/admission_queue.h"

#include <algorithm>

#include "common/limits.h"

namespace firn {
namespace {

// Applying the mutations that start within this time takes several times as long. A shorter slice makes smaller
// batches.
constexpr Duration kTimeSlice = 4ms;

// Above the cost of a request, so a connection with a backlog of its own does not delay the others.
constexpr Duration kPenaltyPerWaitingRequest = 1ms;

// While all waiting requests are held, one that is not held waits at most this long.
constexpr Duration kHoldCheckInterval = 1ms;

}  // namespace

void AdmissionQueue::Flow::RefuseExpired(TimePoint time) {
  requests_.remove_if([time](Request& request) {
    if (request.deadline >= time) return false;
    request.callback(/*is_admitted=*/false);
    return true;
  });
}

bool AdmissionQueue::TryAdmit() {
  const TimePoint now = loop_.GetNow();
  if (timer_ == 0) StartTimeSlice();
  if (!waiting_requests_.empty() || now < hold_end_ || now >= slice_end_) return false;
  ChargeRequest(now);
  return true;
}

void AdmissionQueue::Push(Flow& flow, TimePoint deadline, Duration age, Callback callback) {
  Request& request = flow.requests_.emplace_back();
  request.flow = &flow;
  request.position = std::prev(flow.requests_.end());
  request.deadline = deadline;
  // The limit keeps a request with a long timeout from starving.
  request.priority = std::min(deadline, loop_.GetNow() + kRequestTimeout) - age;
  if (!flow.has_many_clients_) request.priority += std::ssize(flow.requests_) * kPenaltyPerWaitingRequest;
  request.callback = std::move(callback);
  waiting_requests_.insert(request);
}

void AdmissionQueue::HoldLaterRequests(TimePoint deadline, TimePoint end_time) {
  hold_priority_ = deadline;
  hold_end_ = end_time;
}

bool AdmissionQueue::CanStartNextRequest() const {
  return !waiting_requests_.empty() &&
         (waiting_requests_.begin()->priority <= hold_priority_ || loop_.GetNow() >= hold_end_);
}

void AdmissionQueue::ChargeRequest(TimePoint now) {
  slice_end_ -= request_cost_;
  next_slice_time_ = std::max(next_slice_time_, now) + request_cost_;
}

void AdmissionQueue::StartTimeSlice() {
  const TimePoint now = loop_.GetNow();
  slice_end_ = now + kTimeSlice;
  ScheduleNextSlice(now);
}

void AdmissionQueue::ScheduleNextSlice(TimePoint time) {
  timer_ = loop_.StartTimer(time, [this] {
    if (loop_.GetNow() < next_slice_time_) return ScheduleNextSlice(next_slice_time_);
    timer_ = 0;
    if (!waiting_requests_.empty()) RunWaitingRequests();
  });
}

void AdmissionQueue::RunWaitingRequests() {
  StartTimeSlice();
  if (!CanStartNextRequest()) next_slice_time_ = std::min(hold_end_, loop_.GetNow() + kHoldCheckInterval);
  while (CanStartNextRequest()) {
    Request& request = *waiting_requests_.begin();
    request.callback(/*is_admitted=*/true);
    request.flow->requests_.erase(request.position);
    const TimePoint now = loop_.GetNow();
    ChargeRequest(now);
    if (now >= slice_end_) break;
  }
}

}  // namespace firn
