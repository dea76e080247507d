#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "runtime/openssl.h"

namespace firn {

// The current credentials of a process. A thread loads the files again when they change, so that a certificate or an
// authority is replaced without a restart. Invalid files are logged and ignored, but valid authorities take effect
// even without a valid pair. Any thread may use the store.
class CredentialStore {
 public:
  // All users of `paths` in a process share one store.
  static Result<std::shared_ptr<const CredentialStore>> Open(const CredentialPaths& paths);
  ~CredentialStore();

  std::shared_ptr<const Credentials> GetCredentials() const;

 private:
  explicit CredentialStore(CredentialPaths paths) : paths_(std::move(paths)) {}

  Status LoadChangedFiles();
  void WatchFiles();

  const CredentialPaths paths_;
  std::string file_contents_;  // At the latest attempt to load them.
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> credentials_;
  std::promise<void> stop_signal_;
  const std::future<void> stopped_ = stop_signal_.get_future();
  std::thread thread_;
};

}  // namespace firn
