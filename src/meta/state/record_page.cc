#include "meta/state/record_page.h"

#include <zstd.h>

#include "common/checksum.h"
#include "common/coding.h"
#include "common/limits.h"

namespace firn::meta {
namespace {

constexpr uint64_t kMeanRecordCount = 2048;
constexpr size_t kFullPageSize = 512 * kKiB;
constexpr int kCompressionLevel = 1;

}  // namespace

void AppendPageRecord(std::string& page, std::string_view key, std::string_view value) {
  AppendBigEndian(page, static_cast<uint16_t>(key.size()));
  AppendBigEndian(page, static_cast<uint32_t>(value.size()));
  page.append(key).append(value);
}

void ForEachPageRecord(std::string_view page, FunctionRef<void(std::string_view key, std::string_view value)> visitor) {
  while (!page.empty()) {
    const size_t key_size = ConsumeBigEndian<uint16_t>(page);
    const size_t value_size = ConsumeBigEndian<uint32_t>(page);
    FIRN_CHECK(key_size > 0 && key_size + value_size <= page.size());
    visitor(page.substr(0, key_size), page.substr(key_size, value_size));
    page.remove_prefix(key_size + value_size);
  }
}

bool IsPageEnd(std::string_view key, size_t page_size) {
  return page_size >= kFullPageSize || ComputeHash(key) % kMeanRecordCount == 0;
}

std::string HashPage(std::string_view page) {
  std::string hash;
  for (const uint64_t seed : {0, 1}) AppendBigEndian(hash, ComputeHash(page, seed));
  return hash;
}

std::string CompressPage(std::string_view page) {
  std::string compressed(ZSTD_compressBound(page.size()), '\0');
  const size_t size = ZSTD_compress(compressed.data(), compressed.size(), page.data(), page.size(), kCompressionLevel);
  FIRN_CHECK(ZSTD_isError(size) == 0, "cannot compress a page: {}", ZSTD_getErrorName(size));
  compressed.resize(size);
  return compressed;
}

Result<std::string> DecompressPage(std::string_view compressed) {
  // Both error values of this function are above the limit.
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > kMaxMessageSize) return Status(pb::CORRUPTED, "it has no valid Zstandard header");
  std::string page(size, '\0');
  if (ZSTD_decompress(page.data(), page.size(), compressed.data(), compressed.size()) == size) return page;
  return Status(pb::CORRUPTED, "it cannot be decompressed");
}

}  // namespace firn::meta
