#include "runtime/loop_thread.h"

#include <pthread.h>

#include <csignal>

namespace firn {

std::thread StartThread(std::string name, Function<void()> body) {
  constexpr size_t kMaxThreadNameLength = 15;
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  // Blocking a fault signal would only bypass its handler, such as a sanitizer's.
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) sigdelset(&blocked_signals, signal);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  std::thread thread([name = std::move(name), body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
    body();
  });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

LoopThread::LoopThread(std::string name, LoopOptions options) {
  std::promise<void> promise;
  const std::future<void> started = promise.get_future();
  thread_ = StartThread(std::move(name), [this, options, promise = std::move(promise)]() mutable {
    SystemLoop loop(options);
    TaskScope tasks;
    loop_ = &loop;
    tasks_ = &tasks;
    promise.set_value();
    loop.Run();
  });
  started.wait();
}

LoopThread::~LoopThread() {
  loop_->Stop();
  thread_.join();
}

void LoopThread::Spawn(Task<> task) {
  loop_->Post([this, task = std::move(task)]() mutable { tasks_->Spawn(std::move(task)); });
}

}  // namespace firn
