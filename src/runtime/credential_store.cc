#include "runtime/credential_store.h"

#include <map>

#include <spdlog/spdlog.h>

#include "runtime/local_file.h"
#include "runtime/loop_thread.h"

namespace firn {
namespace {

constexpr Duration kReloadInterval = 2s;

}  // namespace

Result<std::shared_ptr<const CredentialStore>> CredentialStore::Open(const CredentialPaths& paths) {
  static std::mutex mutex;
  static std::map<CredentialPaths, std::weak_ptr<const CredentialStore>> open_stores;
  const std::lock_guard lock(mutex);
  std::erase_if(open_stores, [](const auto& entry) { return entry.second.expired(); });
  if (std::shared_ptr<const CredentialStore> store = open_stores[paths].lock()) return store;

  const std::shared_ptr<CredentialStore> store(new CredentialStore(paths));
  FIRN_RETURN_IF_ERROR(store->LoadChangedFiles());
  store->thread_ = StartThread("firn-credentials", [target = store.get()] { target->WatchFiles(); });
  open_stores[paths] = store;
  return std::shared_ptr<const CredentialStore>(store);
}

CredentialStore::~CredentialStore() {
  stop_signal_.set_value();
  if (thread_.joinable()) thread_.join();
}

std::shared_ptr<const Credentials> CredentialStore::GetCredentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

Status CredentialStore::LoadChangedFiles() {
  std::string contents;
  for (const std::filesystem::path& path : {paths_.authority_certificate, paths_.certificate, paths_.private_key}) {
    const Result<std::string> content = ReadLocalFile(path);
    contents += content.ok() ? *content : content.status().message();
  }
  const std::shared_ptr<const Credentials> previous = GetCredentials();
  if (std::exchange(file_contents_, contents) == contents && previous != nullptr) return {};

  Result<Credentials> loaded = LoadCredentials(paths_);
  if (loaded.ok() && previous != nullptr && loaded->identity != previous->identity) {
    loaded = Status(pb::INVALID_ARGUMENT, paths_.certificate.native() + " is for another cluster, role or node");
  }
  if (!loaded.ok() && previous != nullptr) {
    // Removing an authority revokes a stolen key, which must not depend on the state of this process's own pair.
    spdlog::warn("keeping the loaded key and certificate: {}", loaded.status().message());
    loaded = ReplaceAuthorities(*previous, paths_.authority_certificate);
  } else if (previous != nullptr) {
    spdlog::info("reloaded {}, with authority_count {}", paths_.certificate.native(), loaded->authorities.size());
  }
  FIRN_RETURN_IF_ERROR(loaded);
  const std::lock_guard lock(mutex_);
  credentials_ = std::make_shared<const Credentials>(*std::move(loaded));
  return {};
}

void CredentialStore::WatchFiles() {
  while (stopped_.wait_for(kReloadInterval) == std::future_status::timeout) {
    const Status status = LoadChangedFiles();
    if (!status.ok()) spdlog::warn("keeping the loaded authorities: {}", status.message());
  }
}

}  // namespace firn
