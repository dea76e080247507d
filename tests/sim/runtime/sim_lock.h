#pragma once

#include <algorithm>
#include <list>
#include <memory>

#include "io/notifier.h"
#include "io/task.h"

namespace firn::sim {

// A first-in first-out reader-writer lock. As in Linux, a reader at the head of the queue admits all queued readers.
class SimLock {
  struct Request {
    bool is_shared = false;
    bool is_granted = false;
    Notifier granted;
  };

 public:
  // Releases the lock, or leaves its queue.
  using Guard = std::shared_ptr<void>;

  Task<Guard> Acquire(bool is_shared = false) {
    const auto request = requests_.emplace(requests_.end());
    request->is_shared = is_shared;
    Guard guard(this, [request](SimLock* lock) {
      lock->requests_.erase(request);
      lock->GrantRequests();
    });
    GrantRequests();
    if (!request->is_granted) co_await request->granted.Wait();
    co_return guard;
  }

  bool IsFree() const { return requests_.empty(); }
  bool AdmitsReader() const { return std::ranges::all_of(requests_, &Request::is_shared); }

 private:
  void GrantRequests() {
    if (requests_.empty()) return;
    const bool was_free = std::ranges::none_of(requests_, &Request::is_granted);
    const bool is_shared = requests_.front().is_shared;
    for (Request& request : requests_) {
      if (is_shared && !request.is_shared) {
        if (!was_free) return;
        continue;
      }
      if (!is_shared && !was_free) return;
      if (!std::exchange(request.is_granted, true)) request.granted.NotifyAll();
      if (!is_shared) return;
    }
  }

  std::list<Request> requests_;
};

}  // namespace firn::sim
