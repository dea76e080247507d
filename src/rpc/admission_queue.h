#pragma once

#include <list>

#include <boost/intrusive/set.hpp>

#include "common/function.h"
#include "io/event_loop.h"

namespace firn {

// Limits the time that one iteration of an event loop spends on starting requests. The rest wait here, not in their
// sockets, so the loop goes on reading: Raft messages, polls and acknowledgements pass any backlog.
//
// The earliest deadline goes first, so an operation that takes several requests waits only once. The requests of a
// connection that has many waiting count as later, and a request counts as earlier by its age. See journal/overload.md.
class AdmissionQueue {
 public:
  // Starts the request, or refuses it if `is_admitted` is false. It must not destroy a Flow.
  using Callback = Function<void(bool is_admitted)>;
  class Flow;

 private:
  struct Request : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Flow* flow = nullptr;
    std::list<Request>::iterator position;
    TimePoint deadline;
    TimePoint priority;
    Callback callback;

    bool operator<(const Request& other) const { return priority < other.priority; }
  };

 public:
  // The waiting requests of one connection. Its destruction drops them.
  class Flow {
   public:
    // A follower's connection carries the requests of many clients, so its backlog does not make them later.
    explicit Flow(bool has_many_clients = false) : has_many_clients_(has_many_clients) {}

    // Refuses the requests whose deadline is before `time`.
    void RefuseExpired(TimePoint time);

   private:
    friend class AdmissionQueue;
    bool has_many_clients_;
    std::list<Request> requests_;
  };

  explicit AdmissionQueue(EventLoop& loop) : loop_(loop) {}
  AdmissionQueue(const AdmissionQueue&) = delete;
  ~AdmissionQueue() { loop_.CancelTimer(timer_); }

  // Whether a request that has just arrived may start at once. Otherwise the caller passes it to Push.
  bool TryAdmit();
  void Push(Flow& flow, TimePoint deadline, Duration age, Callback callback);

  // Until `end_time`, starts no request that would go after one with `deadline`.
  void HoldLaterRequests(TimePoint deadline, TimePoint end_time);

  // Counts each start as taking `cost` longer than the clock shows. Virtual time stands still while a request starts,
  // so without this no simulated reactor would have a queue.
  void SetRequestCost(Duration cost) { request_cost_ = cost; }

 private:
  bool CanStartNextRequest() const;
  void ChargeRequest(TimePoint now);
  void StartTimeSlice();
  void ScheduleNextSlice(TimePoint time);
  void RunWaitingRequests();

  EventLoop& loop_;
  boost::intrusive::multiset<Request, boost::intrusive::constant_time_size<false>> waiting_requests_;
  Duration request_cost_{0};
  TimePoint slice_end_;
  TimePoint next_slice_time_;  // The earliest.
  TimePoint hold_priority_;
  TimePoint hold_end_;
  EventLoop::TimerId timer_ = 0;  // Fires after the loop's next I/O. Never 0 while a request waits.
};

}  // namespace firn
