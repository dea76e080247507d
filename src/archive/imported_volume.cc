#include "archive/imported_volume.h"

#include <boost/endian/conversion.hpp>

#include "common/checksum.h"

namespace firn {

uint64_t GetSyntheticOrigin(uint64_t volume_number) { return MixBits(volume_number) >> 32; }

std::string SyntheticCopy::ComputeContent(uint64_t begin, uint64_t length) const {
  constexpr uint64_t kWordSize = sizeof(uint64_t);
  const uint64_t seed = MixBits(MixBits(volume_number / 2 + 1) + offset - GetSyntheticOrigin(volume_number));
  const uint64_t shared_length = GetSharedLength();
  const uint64_t padding = begin % kWordSize;
  std::string content(padding + length + kWordSize, '\0');
  for (uint64_t index = 0; index < padding + length; index += kWordSize) {
    const uint64_t position = begin - padding + index;
    const uint64_t word = MixBits(position < shared_length ? position + 1 : position + seed);
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&content[index]), word);
  }
  content.resize(padding + length);
  content.erase(0, padding);
  return content;
}

}  // namespace firn
