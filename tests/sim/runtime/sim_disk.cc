#include "sim/runtime/sim_disk.h"

#include <algorithm>
#include <utility>

namespace firn::sim {
namespace {

std::string NormalizePath(std::string path) {
  while (path.starts_with("./")) path.erase(0, 2);
  while (path.ends_with('/')) path.pop_back();
  return path.empty() ? "." : path;
}

std::string GetParent(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? "." : path.substr(0, slash);
}

template <typename Names>
void ApplyNames(const Names& changes, Names& names) {
  for (const auto& [path, content] : changes) {
    if (content == nullptr) {
      names.erase(path);
    } else {
      names[path] = content;
    }
  }
}

Status MakeNotFound(const std::string& path) { return {pb::NOT_FOUND, fmt::format("{} does not exist", path)}; }

}  // namespace

class SimDisk::SimFile final : public File {
 public:
  SimFile(SimDisk& disk, std::shared_ptr<FileContent> content) : disk_(disk), content_(std::move(content)) {}

  Task<Result<std::string>> Read(uint64_t offset, uint64_t length) override {
    return disk_.RunAfter<Result<std::string>>(GetLatency(), [file = *this, offset, length]() -> Result<std::string> {
      FIRN_RETURN_IF_ERROR(file.disk_.DrawError(file.disk_.conditions_.read_error_probability, "read"));
      return file.content_->GetVisible().Read(offset, length);
    });
  }

  Task<Result<std::string>> ReadFromMedium(uint64_t offset, uint64_t length) override {
    if (disk_.conditions_.is_medium_unreadable) co_return disk_.DrawError(1, "read");
    co_return co_await Read(offset, length);
  }

  Task<Status> Write(uint64_t offset, std::string data) override {
    return disk_.RunAfter<Status>(GetLatency(), [file = *this, offset, data = std::move(data)]() mutable {
      return file.WriteNow(offset, std::move(data));
    });
  }

  Task<Status> Sync() override { return SyncFile(*this); }

  Task<Status> WriteAndSync(uint64_t offset, std::string data) override {
    return WriteAndSyncFile(*this, offset, std::move(data));
  }

  Task<Status> Truncate(uint64_t size) override {
    return disk_.RunAfter<Status>(GetLatency(), [file = *this, size] {
      FIRN_RETURN_IF_ERROR(file.disk_.CheckSpace(*file.content_, size));
      file.content_->Truncate(size);
      return Status();
    });
  }

  Task<Result<uint64_t>> GetSize() override {
    return disk_.RunAfter<Result<uint64_t>>(GetLatency(),
                                            [content = content_] { return content->GetVisible().GetSize(); });
  }

 private:
  Duration GetLatency() const { return disk_.conditions_.latency; }

  Status WriteNow(uint64_t offset, std::string data) const {
    FIRN_RETURN_IF_ERROR(disk_.CheckSpace(*content_, offset + data.size()));
    Status status = disk_.DrawError(disk_.conditions_.write_error_probability, "write");
    if (!status.ok()) data.resize(disk_.random_.GetBetween(0, data.size()));
    content_->Write(offset, std::move(data));
    return status;
  }

  // A sync covers only the writes that had completed when it began.
  static Task<Status> SyncFile(SimFile file) {
    const uint64_t change_count = file.content_->GetChangeCount();
    co_return co_await file.disk_.RunAfter<Status>(file.disk_.conditions_.sync_latency, [file, change_count] {
      Status status = file.disk_.DrawSyncError();
      file.content_->FinishSync(change_count, status.ok());
      return status;
    });
  }

  static Task<Status> WriteAndSyncFile(SimFile file, uint64_t offset, std::string data) {
    FIRN_CO_RETURN_IF_ERROR(co_await file.Write(offset, std::move(data)));
    co_return co_await SyncFile(file);
  }

  SimDisk& disk_;
  std::shared_ptr<FileContent> content_;
};

class SimDisk::SimStore final : public KeyValueStore {
 public:
  SimStore(SimDisk& disk, const std::string& path) : disk_(disk), path_(path), store_(disk.stores_[path]) {}

  std::optional<std::string> Get(std::string_view key) const override { return store_.Get(key); }
  void Scan(std::string_view begin, std::string_view end, Visitor visitor) const override {
    store_.Scan(begin, end, visitor);
  }
  std::unique_ptr<KeyValueReader> CreateSnapshot() override { return store_.CreateSnapshot(); }

  void Write(const WriteBatch& batch) override {
    const Status status = disk_.DrawError(disk_.conditions_.write_error_probability, "store write");
    if (!status.ok()) AbortProcess(status.ToString());
    store_.Write(batch);
    if (disk_.store_observer_) disk_.store_observer_(path_, batch);
  }

  Task<Status> Sync() override {
    const uint64_t batch_count = store_.GetBatchCount();
    const uint64_t removal_count = disk_.store_removal_counts_[path_];
    co_return co_await disk_.RunAfter<Status>(
        disk_.conditions_.sync_latency, [&disk = disk_, &store = store_, path = path_, removal_count, batch_count] {
          Status status = disk.DrawSyncError();
          // The sync outlives a cancelled caller, which may remove the store.
          const bool is_removed = disk.store_removal_counts_[path] != removal_count;
          if (status.ok() && !is_removed) store.MarkSynced(batch_count);
          return status;
        });
  }

 private:
  SimDisk& disk_;
  std::string path_;
  MemoryStore& store_;
};

Task<Result<std::shared_ptr<File>>> SimDisk::OpenFile(std::string path, OpenMode mode) {
  using OpenResult = Result<std::shared_ptr<File>>;
  return RunAfter<OpenResult>(conditions_.latency, [this, path = NormalizePath(std::move(path)), mode]() -> OpenResult {
    if (directories_.contains(path)) return Status(pb::IS_DIRECTORY, fmt::format("{} is a directory", path));
    if (!names_.contains(path)) {
      if (mode != OpenMode::kCreate) return MakeNotFound(path);
      FIRN_RETURN_IF_ERROR(CheckDirectory(GetParent(path)));
      ChangeNames({{path, std::make_shared<FileContent>()}});
    }
    return std::shared_ptr<File>(std::make_shared<SimFile>(*this, names_[path]));
  });
}

Task<Status> SimDisk::RemoveFile(std::string path) {
  return RunAfter<Status>(conditions_.latency, [this, path = NormalizePath(std::move(path))] {
    if (!names_.contains(path)) return MakeNotFound(path);
    if (removal_observer_) removal_observer_(path);
    ChangeNames({{path, nullptr}});
    return Status();
  });
}

Task<Status> SimDisk::RenameFile(std::string source_path, std::string target_path) {
  return RunAfter<Status>(conditions_.latency, [this, source = NormalizePath(std::move(source_path)),
                                                target = NormalizePath(std::move(target_path))] {
    if (!names_.contains(source)) return MakeNotFound(source);
    FIRN_RETURN_IF_ERROR(CheckDirectory(GetParent(target)));
    if (source != target) ChangeNames({{source, nullptr}, {target, names_[source]}});
    return Status();
  });
}

Task<Status> SimDisk::CreateDirectory(std::string path) {
  return RunAfter<Status>(conditions_.sync_latency, [this, path = NormalizePath(std::move(path))] {
    AddDirectories(path);
    return Status();
  });
}

Task<Result<std::vector<std::string>>> SimDisk::ListDirectory(std::string path) {
  using ListResult = Result<std::vector<std::string>>;
  return RunAfter<ListResult>(conditions_.latency, [this, path = NormalizePath(std::move(path))]() -> ListResult {
    FIRN_RETURN_IF_ERROR(CheckDirectory(path));
    std::vector<std::string> children;
    const auto add_if_child = [&](const std::string& candidate) {
      if (candidate != "." && GetParent(candidate) == path)
        children.push_back(candidate.substr(candidate.rfind('/') + 1));
    };
    for (const std::string& directory : directories_) add_if_child(directory);
    for (const auto& [file, content] : names_) add_if_child(file);
    std::ranges::sort(children);
    return children;
  });
}

Task<Status> SimDisk::SyncDirectory(std::string path) {
  path = NormalizePath(std::move(path));
  co_return co_await RunAfter<Status>(conditions_.sync_latency, [this, path, last_sequence = name_change_count_] {
    FIRN_RETURN_IF_ERROR(CheckDirectory(path));
    FIRN_RETURN_IF_ERROR(DrawSyncError());
    std::erase_if(unsynced_name_changes_, [&](const NameChange& change) {
      const auto is_child = [&path](const auto& name) { return GetParent(name.first) == path; };
      if (change.sequence > last_sequence || std::ranges::none_of(change.names, is_child)) return false;
      ApplyNames(change.names, durable_names_);
      return true;
    });
    return Status();
  });
}

Task<Result<DiskSpace>> SimDisk::GetSpace() {
  return RunAfter<Result<DiskSpace>>(conditions_.latency, [this] {
    const uint64_t capacity = conditions_.capacity_bytes;
    return DiskSpace{.total_bytes = capacity, .available_bytes = capacity - std::min(capacity, GetUsedBytes())};
  });
}

Task<Result<std::unique_ptr<KeyValueStore>>> SimDisk::OpenStore(std::string path, StoreOptions /*options*/) {
  return RunAfter<Result<std::unique_ptr<KeyValueStore>>>(
      conditions_.sync_latency, [this, path = NormalizePath(std::move(path))] {
        AddDirectories(path);
        return std::unique_ptr<KeyValueStore>(std::make_unique<SimStore>(*this, path));
      });
}

Task<Status> SimDisk::RemoveStore(std::string path) {
  return RunAfter<Status>(conditions_.sync_latency, [this, path = NormalizePath(std::move(path))] {
    stores_.erase(path);
    ++store_removal_counts_[path];
    return Status();
  });
}

std::vector<std::string> SimDisk::ListAllFiles() const {
  std::vector<std::string> paths;
  paths.reserve(names_.size());
  for (const auto& [path, content] : names_) paths.push_back(path);
  return paths;
}

FileContent* SimDisk::FindFile(const std::string& path) {
  const auto name = names_.find(path);
  return name == names_.end() ? nullptr : name->second.get();
}

MemoryStore* SimDisk::FindStore(const std::string& path) {
  const auto store = stores_.find(path);
  return store == stores_.end() ? nullptr : &store->second;
}

uint64_t SimDisk::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, content] : names_) used_bytes += content->GetVisible().GetSize();
  return used_bytes;
}

void SimDisk::FlipBit(const std::string& path, uint64_t offset, int bit) {
  FileContent* content = FindFile(path);
  FIRN_CHECK(content != nullptr && offset < content->GetVisible().GetSize(), "{} has no offset {}", path, offset);
  content->FlipBit(offset, bit);
  has_flipped_bit_ = has_ever_flipped_bit_ = true;
}

DiskImage SimDisk::TakeImage() const {
  DiskImage image{.directories = directories_, .stores = stores_};
  for (auto& [path, store] : image.stores) store.DropUnsyncedBatches();
  for (const auto& [path, content] : durable_names_) {
    image.files.emplace(path, *content).first->second.LosePower(UnsyncedFate::kDropped, random_);
  }
  return image;
}

void SimDisk::DropUnsyncedBatches(UnsyncedFate fate) {
  for (auto& [path, store] : stores_) {
    const uint64_t limit = fate == UnsyncedFate::kDropped ? 0 : store.GetUnsyncedBatchCount();
    store.DropUnsyncedBatches(fate == UnsyncedFate::kRandom ? random_.GetBetween(0, limit) : limit);
  }
  has_returned_error_ = false;
}

void SimDisk::LosePower(UnsyncedFate fate) {
  DropUnsyncedBatches(fate);
  for (const NameChange& change : std::exchange(unsynced_name_changes_, {})) {
    if (fate == UnsyncedFate::kKept || (fate == UnsyncedFate::kRandom && random_.Draw(0.5))) {
      ApplyNames(change.names, durable_names_);
    }
  }
  names_ = durable_names_;
  for (const auto& [path, content] : names_) content->LosePower(fate, random_);
}

void SimDisk::RestoreImage(DiskImage image) {
  directories_ = std::move(image.directories);
  stores_ = std::move(image.stores);
  names_.clear();
  for (auto& [path, content] : image.files) names_[path] = std::make_shared<FileContent>(std::move(content));
  durable_names_ = names_;
  unsynced_name_changes_.clear();
}

Status SimDisk::DrawError(double probability, std::string_view operation) {
  if (!random_.Draw(probability)) return {};
  has_returned_error_ = true;
  return {pb::IO_ERROR, fmt::format("injected {} error", operation)};
}

Status SimDisk::DrawSyncError() {
  ++sync_count_;
  return DrawError(conditions_.sync_error_probability, "sync");
}

Status SimDisk::CheckSpace(const FileContent& content, uint64_t new_size) {
  const uint64_t size = content.GetVisible().GetSize();
  if (new_size <= size || GetUsedBytes() + (new_size - size) <= conditions_.capacity_bytes) return {};
  has_returned_error_ = true;
  return {pb::NO_SPACE, fmt::format("the disk's {} bytes are full", conditions_.capacity_bytes)};
}

Status SimDisk::CheckDirectory(const std::string& path) const {
  return directories_.contains(path) ? Status() : MakeNotFound(path);
}

void SimDisk::AddDirectories(std::string path) {
  while (directories_.insert(path).second) path = GetParent(path);
}

void SimDisk::ChangeNames(Names names) {
  ApplyNames(names, names_);
  unsynced_name_changes_.push_back({++name_change_count_, std::move(names)});
}

}  // namespace firn::sim
