#include "runtime/system_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

namespace firn {
namespace {

constexpr Duration kDefaultPollDuration = 500us;
constexpr size_t kMaxEventCount = 512;

// Posted callbacks that keep posting others delay idle callbacks, timers and I/O by at most this, plus one round.
constexpr Duration kCallbackTimeSlice = 500us;
// A longer round is interrupted. Thousands of requests can resume at once, after a failover or a lease's expiry, and
// must not keep the loop from its Raft heartbeats.
constexpr Duration kMaxRoundDuration = 5ms;
constexpr size_t kCallbacksPerClockReading = 16;

thread_local SystemLoop* thread_loop = nullptr;

UniqueDescriptor CheckDescriptor(int descriptor, std::string_view call) {
  FIRN_CHECK(descriptor >= 0, "{}", MakeErrnoStatus(errno, call).message());
  return UniqueDescriptor(descriptor);
}

void RunCallback(auto&& callback) {
  DiscardClockReading();
  callback();
  DiscardClockReading();
}

std::mt19937_64 CreateRandomGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

Duration LoopOptions::GetDefaultPollDuration() {
  const char* text = std::getenv("FIRN_POLL_MICROSECONDS");
  return text == nullptr ? kDefaultPollDuration : std::chrono::microseconds(std::strtoul(text, nullptr, 10));
}

LoopInbox::LoopInbox() : wakeup_event_(CheckDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void LoopInbox::Post(Function<void()> callback) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  callbacks_.push_back(std::move(callback));
  has_callbacks_ = true;
  lock.unlock();
  // The loop sets is_loop_sleeping_ and then reads has_callbacks_, so at least one side sees the other.
  if (is_loop_sleeping_ && is_loop_sleeping_.exchange(false)) eventfd_write(wakeup_event_.Get(), 1);
}

SystemLoop::SystemLoop(LoopOptions options)
    : keeps_clock_reading_(options.keeps_clock_reading),
      poller_(options.max_poll_duration),
      epoll_(CheckDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      alarm_(CheckDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")),
      random_(CreateRandomGenerator()) {
  FIRN_CHECK(thread_loop == nullptr, "this thread already has a SystemLoop");
  thread_loop = this;
  SetCurrent(this);
  // Edge-triggered, so neither needs a read.
  ControlEpoll(EPOLL_CTL_ADD, alarm_.Get(), EPOLLIN | EPOLLET);
  ControlEpoll(EPOLL_CTL_ADD, inbox_->wakeup_event_.Get(), EPOLLIN | EPOLLET);
}

SystemLoop::~SystemLoop() {
  {
    const std::lock_guard lock(inbox_->mutex_);
    inbox_->is_closed_ = true;
  }
  CollectInbox();
  // The destructor of a dropped callback may post another or cancel a timer.
  while (HasQueuedCallbacks() || timers_.GetSize() > 0) {
    std::exchange(running_, {});
    std::exchange(posted_, {});
    std::exchange(posted_when_idle_, {});
    while (timers_.GetSize() > 0) timers_.TakeNext();
  }
  DiscardClockReading();
  thread_loop = nullptr;
  SetCurrent(nullptr);
}

SystemLoop& SystemLoop::GetCurrent() {
  FIRN_CHECK(thread_loop != nullptr, "this thread has no SystemLoop");
  return *thread_loop;
}

void SystemLoop::Run() {
  std::array<epoll_event, kMaxEventCount> events;
  for (RunQueuedCallbacks(); !is_stopping_; RunQueuedCallbacks()) {
    // I/O goes before timers, so that after a pause of the process an answer that has arrived beats its timeout.
    const int event_count = HasQueuedCallbacks() ? ReadEvents(events, 0) : WaitForWork(events);
    for (const epoll_event& event : std::span(events).first(event_count)) {
      const auto index = static_cast<size_t>(event.data.fd);
      if (index < watches_.size() && watches_[index] != nullptr) RunCallback(watches_[index]->callback_);
    }
    RunExpiredTimers();
  }
  is_stopping_ = false;
}

void SystemLoop::Stop() {
  Post([this] { is_stopping_ = true; });
}

void SystemLoop::Post(Function<void()> callback) {
  if (thread_loop != this) {
    // The callback may destroy the loop before LoopInbox::Post has returned.
    std::shared_ptr(inbox_)->Post(std::move(callback));
    return;
  }
  CollectInbox();
  posted_.push_back(std::move(callback));
}

void SystemLoop::PostWhenIdle(Function<void()> callback) { posted_when_idle_.push_back(std::move(callback)); }

EventLoop::TimerId SystemLoop::StartTimer(TimePoint deadline, Function<void()> callback) {
  return timers_.Start(deadline, std::move(callback));
}

void SystemLoop::CancelTimer(TimerId id) { timers_.Cancel(id); }

TimePoint SystemLoop::GetNow() {
  const TimePoint now = ReadMonotonicClock();
  if (keeps_clock_reading_) KeepClockReading(now);
  return now;
}

WallTime SystemLoop::GetWallTime() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

uint64_t SystemLoop::GetRandom() { return random_(); }

bool SystemLoop::HasQueuedCallbacks() const {
  return !running_.empty() || !posted_.empty() || !posted_when_idle_.empty() || inbox_->has_callbacks_;
}

void SystemLoop::RunQueuedCallbacks() {
  if (!HasQueuedCallbacks()) return;
  const TimePoint slice_end = ReadMonotonicClock() + kCallbackTimeSlice;
  bool is_slice_over = false;
  while (!is_slice_over && HasQueuedCallbacks()) {
    CollectInbox();
    RunPostedCallbacks();
    is_slice_over = ReadMonotonicClock() >= slice_end;
    if (posted_.empty() || is_slice_over) RunIdleCallbacks();
  }
}

void SystemLoop::RunPostedCallbacks() {
  if (running_.empty()) running_.swap(posted_);
  const TimePoint round_end = ReadMonotonicClock() + kMaxRoundDuration;
  while (running_index_ < running_.size()) {
    RunCallback(std::exchange(running_[running_index_++], nullptr));
    if (running_index_ % kCallbacksPerClockReading == 0 && ReadMonotonicClock() >= round_end) return;
  }
  running_.clear();
  running_index_ = 0;
}

void SystemLoop::RunIdleCallbacks() {
  running_when_idle_.swap(posted_when_idle_);
  for (Function<void()>& callback : running_when_idle_) RunCallback(std::exchange(callback, nullptr));
  running_when_idle_.clear();
}

void SystemLoop::CollectInbox() {
  if (!inbox_->has_callbacks_) return;
  const std::lock_guard lock(inbox_->mutex_);
  std::ranges::move(inbox_->callbacks_, std::back_inserter(posted_));
  inbox_->callbacks_.clear();
  inbox_->has_callbacks_ = false;
}

void SystemLoop::RunExpiredTimers() {
  const TimePoint now = ReadMonotonicClock();
  // The count bounds the loop if a callback starts a timer that has already expired.
  for (size_t count = timers_.GetSize(); count > 0 && timers_.GetNextDeadline() <= now; --count)
    RunCallback(timers_.TakeNext());
}

int SystemLoop::WaitForWork(std::span<epoll_event> events) {
  int event_count = 0;
  poller_.Wait(
      [&] {
        event_count = ReadEvents(events, 0);
        return event_count > 0 || inbox_->has_callbacks_ || timers_.GetNextDeadline() <= ReadMonotonicClock();
      },
      [&] { event_count = SleepUntilWoken(events); });
  return event_count;
}

int SystemLoop::SleepUntilWoken(std::span<epoll_event> events) {
  const TimePoint now = ReadMonotonicClock();
  const TimePoint deadline = timers_.GetNextDeadline();
  if (deadline <= now) return ReadEvents(events, 0);

  // An alarm that is too early stays: one spurious wakeup is cheaper than a system call for each cancelled timer.
  if (alarm_deadline_ <= now) alarm_deadline_ = kNoDeadline;
  if (deadline < alarm_deadline_) {
    alarm_deadline_ = deadline;
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    FIRN_CHECK(timerfd_settime(alarm_.Get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  inbox_->is_loop_sleeping_ = true;
  const int event_count = ReadEvents(events, inbox_->has_callbacks_ ? 0 : -1);
  inbox_->is_loop_sleeping_ = false;
  return event_count;
}

int SystemLoop::ReadEvents(std::span<epoll_event> events, int timeout_milliseconds) {
  int count = epoll_wait(epoll_.Get(), events.data(), static_cast<int>(events.size()), timeout_milliseconds);
  // SIGSTOP and SIGCONT interrupt the wait, and the events that arrived in between must precede the timers.
  if (count < 0 && errno == EINTR) count = ReadEvents(events, 0);
  FIRN_CHECK(count >= 0, "{}", MakeErrnoStatus(errno, "epoll_wait").message());
  return count;
}

void SystemLoop::ControlEpoll(int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  FIRN_CHECK(epoll_ctl(epoll_.Get(), operation, descriptor, &event) == 0, "{}",
             MakeErrnoStatus(errno, fmt::format("epoll_ctl on descriptor {}", descriptor)).message());
}

DescriptorWatch::DescriptorWatch(int descriptor, Function<void()> callback)
    : descriptor_(descriptor), events_(EPOLLIN), callback_(std::move(callback)) {
  loop_.ControlEpoll(EPOLL_CTL_ADD, descriptor_, events_);
  loop_.watches_.resize(std::max<size_t>(loop_.watches_.size(), descriptor_ + 1));
  loop_.watches_[descriptor_] = this;
}

DescriptorWatch::~DescriptorWatch() {
  loop_.watches_[descriptor_] = nullptr;
  loop_.ControlEpoll(EPOLL_CTL_DEL, descriptor_, 0);
}

void DescriptorWatch::SetInterest(bool is_readable, bool is_writable) {
  const uint32_t events = (is_readable ? uint32_t{EPOLLIN} : 0) | (is_writable ? uint32_t{EPOLLOUT} : 0);
  if (std::exchange(events_, events) != events) loop_.ControlEpoll(EPOLL_CTL_MOD, descriptor_, events);
}

}  // namespace firn
