// Decodes arbitrary bytes as frames. The result must not depend on how the bytes are split, and must encode to them.
#include <string>
#include <string_view>

#include "rpc/frame.h"

namespace {

struct Decoded {
  std::string encoded_frames;
  std::string status;

  bool operator==(const Decoded&) const = default;
};

Decoded DecodeInParts(std::string_view input, size_t part_size) {
  std::string output;
  const auto visit = [&](const firn::FrameHeader& header, std::string_view payload) {
    output += firn::EncodeFrame(header, payload);
    FIRN_CHECK(!firn::DecodeError(payload).ok());
    if (const auto hello = firn::DecodeHello(payload); hello.ok()) FIRN_CHECK(firn::EncodeHello(*hello) == payload);
    return firn::Status();
  };
  firn::FrameDecoder decoder;
  firn::Status status;
  for (size_t offset = 0; status.ok() && offset < input.size(); offset += part_size) {
    status = decoder.Decode(input.substr(offset, part_size), visit);
  }
  return {output, status.ToString()};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view input(reinterpret_cast<const char*>(data + 1), size - 1);
  const Decoded whole = DecodeInParts(input, size);
  FIRN_CHECK(input.starts_with(whole.encoded_frames));
  FIRN_CHECK(DecodeInParts(input, data[0] + 1) == whole);
  return 0;
}
