#include "archive/spool/volume_index.h"

#include "common/checksum.h"
#include "common/coding.h"
#include "common/limits.h"

namespace firn {
namespace {

constexpr std::string_view kMagic = "FIDX";
constexpr uint32_t kIndexFormatVersion = 1;
constexpr uint64_t kPageHeaderSize = 12;  // Magic, version and the message's size.
constexpr uint64_t kPageTrailerSize = 8;
constexpr uint64_t kMaxPageSize = 16 * kMiB;

Status MakeCorruption(VolumeId volume, uint64_t offset) {
  return {pb::CORRUPTED, fmt::format("the index of volume {:#x} is damaged at offset {}", volume, offset)};
}

}  // namespace

Task<Status> VolumeIndexWriter::AddCopies(const std::vector<CatalogEntry>& copies) {
  pb::VolumeIndexPage page;
  for (const auto& [id, record] : copies) {
    pb::VolumeIndexPage::Copy& copy = *page.add_copies();
    *copy.mutable_id() = id.ToProto();
    *copy.mutable_record() = record;
  }
  co_return co_await AppendPage(page);
}

Task<Status> VolumeIndexWriter::Finish(const pb::StoredVolume& volume) {
  pb::VolumeIndexPage page;
  *page.mutable_volume() = volume;
  co_return co_await AppendPage(page);
}

// Each checksum has the previous one as its seed, so that no page can be missing.
Task<Status> VolumeIndexWriter::AppendPage(const pb::VolumeIndexPage& page) {
  FIRN_CHECK(page.ByteSizeLong() <= kMaxPageSize);
  std::string bytes(kMagic);
  AppendBigEndian(bytes, kIndexFormatVersion);
  AppendBigEndian(bytes, static_cast<uint32_t>(page.ByteSizeLong()));
  page.AppendToString(&bytes);
  checksum_ = ComputeHash(bytes, checksum_);
  AppendBigEndian(bytes, checksum_);
  const uint64_t offset = std::exchange(size_, size_ + bytes.size());
  return file_->Write(offset, std::move(bytes));
}

Task<Result<pb::StoredVolume>> ReadVolumeIndex(Disk& disk, std::string path, VolumeId volume,
                                               Function<void(std::vector<CatalogEntry>)> visitor) {
  const Result<std::shared_ptr<File>> file = co_await disk.OpenFile(std::move(path), Disk::OpenMode::kReadOnly);
  FIRN_CO_RETURN_IF_ERROR(file);
  for (uint64_t offset = 0, checksum = 0;;) {
    const Result<std::string> header = co_await (*file)->Read(offset, kPageHeaderSize);
    FIRN_CO_RETURN_IF_ERROR(header);
    if (header->size() < kPageHeaderSize || !header->starts_with(kMagic)) co_return MakeCorruption(volume, offset);
    std::string_view fields = std::string_view(*header).substr(kMagic.size());
    const auto version = ConsumeBigEndian<uint32_t>(fields);
    const auto message_size = ConsumeBigEndian<uint32_t>(fields);
    if (message_size > kMaxPageSize) co_return MakeCorruption(volume, offset);

    const uint64_t covered_size = kPageHeaderSize + message_size;
    const Result<std::string> bytes = co_await (*file)->Read(offset, covered_size + kPageTrailerSize);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    if (bytes->size() < covered_size + kPageTrailerSize) co_return MakeCorruption(volume, offset);
    std::string_view trailer = std::string_view(*bytes).substr(covered_size);
    checksum = ComputeHash(std::string_view(*bytes).substr(0, covered_size), checksum);
    if (ConsumeBigEndian<uint64_t>(trailer) != checksum) co_return MakeCorruption(volume, offset);
    if (version != kIndexFormatVersion) {
      co_return Status(pb::NOT_SUPPORTED,
                       fmt::format("the index of volume {:#x} has format version {}, but this build reads only {}",
                                   volume, version, kIndexFormatVersion));
    }
    pb::VolumeIndexPage page;
    if (!page.ParseFromArray(bytes->data() + kPageHeaderSize, static_cast<int>(message_size)))
      co_return MakeCorruption(volume, offset);

    std::vector<CatalogEntry> copies;
    for (const pb::VolumeIndexPage::Copy& copy : page.copies()) {
      if (copy.record().volume() != volume) co_return MakeCorruption(volume, offset);
      copies.push_back({ObjectId::FromProto(copy.id()), copy.record()});
    }
    if (page.has_volume()) co_return page.volume();
    visitor(std::move(copies));
    offset += bytes->size();
  }
}

}  // namespace firn
