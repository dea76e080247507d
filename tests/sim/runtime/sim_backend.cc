#include "sim/runtime/sim_backend.h"

#include <tuple>

#include "common/limits.h"
#include "io/notifier.h"

namespace firn::sim {

class SimObjectStore::Backend final : public VolumeBackend {
 public:
  Backend(SimObjectStore& store, Disk& disk)
      : store_(store), conditions_(store.conditions_), random_(store.random_), disk_(disk) {}

  uint64_t GetFingerprint() const override { return store_.fingerprint_; }
  Result<ObjectSource*> GetSiteObjects() override { return this; }  // A test gives them names that no volume has.

  Task<Status> Put(std::string path, std::string name, ObjectKind /*kind*/) override {
    const Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(std::move(path), Disk::OpenMode::kReadOnly);
    if (!file.ok()) co_return Status(pb::IO_ERROR, file.status().message());
    Result<std::string> content = co_await (*file)->Read(0, kGiB);
    FIRN_CO_RETURN_IF_ERROR(content);
    FIRN_CO_RETURN_IF_ERROR(co_await StartCall(conditions_.latency));
    if (conditions_.is_full) co_return Status(pb::IO_ERROR, "injected lack of space");
    // The identity is written once, and is never verified by a download.
    if (!IsHidden(name))
      store_.objects_[name] = name.starts_with("owner-") ? *content : DistortTransfer(*std::move(content));
    co_return DrawError();
  }

  Task<Status> Get(std::string name, std::string path) override {
    const bool is_volume = IsVolumeObject(name);
    if (conditions_.held_names.contains(name)) std::ignore = co_await disk_.OpenFile(path, Disk::OpenMode::kCreate);
    while (conditions_.held_names.contains(name)) co_await Sleep(1s);
    if (conditions_.unreadable_names.contains(name)) co_return Status(pb::IO_ERROR, "injected media error");
    FIRN_CO_RETURN_IF_ERROR(co_await StartCall(is_volume ? conditions_.recall_latency : conditions_.latency));
    const std::string* object = FindObject(name);
    if (object == nullptr || random_.Draw(conditions_.false_absence_probability)) co_return Status(pb::NOT_FOUND, name);
    if (store_.download_observer_) store_.download_observer_(name);
    store_.volume_download_count_ += is_volume ? 1 : 0;
    std::string content = conditions_.returns_zeros ? std::string(object->size(), '\0') : DistortTransfer(*object);
    const Result<std::shared_ptr<File>> file = co_await disk_.OpenFile(std::move(path), Disk::OpenMode::kCreate);
    if (!file.ok()) co_return Status(pb::IO_ERROR, file.status().message());
    FIRN_CO_RETURN_IF_ERROR(co_await (*file)->Write(0, std::move(content)));
    co_return DrawError();
  }

  Task<Result<uint64_t>> GetSize(std::string name) override {
    FIRN_CO_RETURN_IF_ERROR(co_await StartCall(conditions_.latency));
    if (conditions_.unknown_names.contains(name)) co_return Status(pb::IO_ERROR, "injected media error");
    const std::string* object = FindObject(name);
    if (object == nullptr) co_return Status(pb::NOT_FOUND, name);
    co_return object->size();
  }

  Task<Status> List(Function<void(std::string_view name)> visitor) override {
    FIRN_CO_RETURN_IF_ERROR(co_await StartCall(conditions_.latency));
    const bool is_empty = store_.conditions_.empty_listing_count-- > 0;
    for (const auto& [name, content] : store_.objects_) {
      if (is_empty && name.find('.') != name.npos) continue;
      if (!IsHidden(name) && !random_.Draw(conditions_.false_absence_probability)) visitor(name);
    }
    co_return DrawError();
  }

  Task<Status> Remove(std::string name) override {
    FIRN_CO_RETURN_IF_ERROR(co_await StartCall(conditions_.latency));
    if (FindObject(name) != nullptr) {
      if (store_.removal_observer_) store_.removal_observer_(name);
      store_.objects_.erase(name);
    }
    co_return DrawError();
  }

 private:
  Task<Status> StartCall(Duration latency) {
    co_await Sleep(random_.GetDuration(latency / 2, latency));
    co_return DrawError();
  }

  Status DrawError() {
    const bool fails = conditions_.is_down || random_.Draw(conditions_.error_probability / 2);
    return fails ? Status(pb::IO_ERROR, "injected error of the back end") : Status();
  }

  bool IsHidden(std::string_view name) const {
    return conditions_.looks_empty || (conditions_.hides_volumes && name.ends_with(".volume"));
  }

  const std::string* FindObject(const std::string& name) const {
    const auto object = store_.objects_.find(name);
    return IsHidden(name) || object == store_.objects_.end() ? nullptr : &object->second;
  }

  std::string DistortTransfer(std::string content) {
    if (content.empty()) return content;
    if (random_.Draw(conditions_.short_transfer_probability))
      return content.substr(0, random_.GetBelow(content.size()));
    if (random_.Draw(conditions_.corrupt_transfer_probability)) {
      for (int count = 0; count < 4; ++count)
        content[random_.GetBelow(content.size())] ^= static_cast<char>(random_.GetBetween(1, 255));
    }
    return content;
  }

  SimObjectStore& store_;
  const BackendConditions& conditions_;
  Random& random_;
  Disk& disk_;
};

std::unique_ptr<VolumeBackend> SimObjectStore::Connect(Disk& disk) { return std::make_unique<Backend>(*this, disk); }

}  // namespace firn::sim
