#include "sim/runtime/file_content.h"

#include <algorithm>
#include <cstring>

namespace firn::sim {
namespace {

constexpr uint64_t kSectorSize = 512;

bool IsAllZeros(std::string_view data) {
  return data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
}

}  // namespace

std::string PagedBytes::Read(uint64_t offset, uint64_t length) const {
  if (offset >= size_) return {};
  std::string data(std::min(length, size_ - offset), '\0');
  for (uint64_t done = 0; done < data.size();) {
    const uint64_t page_offset = (offset + done) % kPageSize;
    const uint64_t count = std::min(kPageSize - page_offset, data.size() - done);
    if (const auto& page = pages_[(offset + done) / kPageSize]) std::memcpy(&data[done], &(*page)[page_offset], count);
    done += count;
  }
  return data;
}

void PagedBytes::Write(uint64_t offset, std::string_view data) {
  if (!data.empty() && offset + data.size() > size_) Resize(offset + data.size());
  while (!data.empty()) {
    const std::string_view part = data.substr(0, kPageSize - offset % kPageSize);
    std::shared_ptr<Page>& page = pages_[offset / kPageSize];
    if (page != nullptr || !IsAllZeros(part)) {
      if (page.use_count() != 1) page = page == nullptr ? std::make_shared<Page>() : std::make_shared<Page>(*page);
      std::memcpy(&(*page)[offset % kPageSize], part.data(), part.size());
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

void PagedBytes::Resize(uint64_t size) {
  const uint64_t page_count = (size + kPageSize - 1) / kPageSize;
  if (size < size_) Write(size, std::string(std::min(size_, page_count * kPageSize) - size, '\0'));
  pages_.resize(page_count);
  size_ = size;
}

void FileContent::Write(uint64_t offset, std::string data) {
  visible_.Write(offset, data);
  unsynced_.push_back({offset, std::move(data)});
}

void FileContent::Truncate(uint64_t size) {
  visible_.Resize(size);
  unsynced_.push_back({size, std::nullopt});
}

void FileContent::FinishSync(uint64_t change_count, bool is_successful) {
  for (; finished_change_count_ < change_count; ++finished_change_count_) {
    if (is_successful) Persist(unsynced_.front());
    unsynced_.pop_front();
  }
}

void FileContent::LosePower(UnsyncedFate fate, Random& random) {
  for (const Change& change : unsynced_) {
    if (fate == UnsyncedFate::kDropped) break;
    if (fate == UnsyncedFate::kKept || random.Draw(0.4)) {
      Persist(change);
    } else if (change.data && random.Draw(0.5)) {
      PersistSomeSectors(change, random);
    }
  }
  FinishSync(GetChangeCount(), /*is_successful=*/false);
  visible_ = durable_;
}

void FileContent::FlipBit(uint64_t offset, int bit) {
  for (PagedBytes* bytes : {&visible_, &durable_}) {
    std::string byte = bytes->Read(offset, 1);
    if (byte.empty()) continue;
    byte[0] = static_cast<char>(byte[0] ^ (1 << bit));
    bytes->Write(offset, byte);
  }
}

void FileContent::Persist(const Change& change) {
  if (change.data) {
    durable_.Write(change.offset, *change.data);
  } else {
    durable_.Resize(change.offset);
  }
}

void FileContent::PersistSomeSectors(const Change& change, Random& random) {
  std::string_view data = *change.data;
  for (uint64_t offset = change.offset; !data.empty();) {
    const std::string_view sector = data.substr(0, kSectorSize - offset % kSectorSize);
    if (random.Draw(0.6)) durable_.Write(offset, sector);
    offset += sector.size();
    data.remove_prefix(sector.size());
  }
}

}  // namespace firn::sim
