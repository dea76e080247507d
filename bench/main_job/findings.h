#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace firn::campaign {

// Every answer that was not the expected one. The Add methods are thread-safe; read the fields once the load has ended.
class Findings {
 public:
  // An answer that contradicts an acknowledged call.
  void AddWrongAnswer(std::string description) {
    constexpr size_t kMaxExampleCount = 20;
    const std::lock_guard lock(mutex_);
    ++wrong_answer_count;
    if (wrong_answer_examples.size() < kMaxExampleCount) wrong_answer_examples.push_back(std::move(description));
  }

  // A stat that contradicts an acknowledged call, on a file system that is allowed to cache.
  void AddStaleAnswer() {
    const std::lock_guard lock(mutex_);
    ++stale_answer_count;
  }

  // An error that makes no claim about the namespace, such as ETIMEDOUT.
  void AddFailedCall(size_t mount_index, int error_number) {
    const std::lock_guard lock(mutex_);
    ++failed_call_counts[{mount_index, error_number}];
  }

  uint64_t wrong_answer_count = 0;
  std::vector<std::string> wrong_answer_examples;
  uint64_t stale_answer_count = 0;
  std::map<std::pair<size_t, int>, uint64_t> failed_call_counts;  // By mount index and errno.

 private:
  std::mutex mutex_;
};

}  // namespace firn::campaign
