#pragma once

#include <sys/ioctl.h>

#include <cstdint>
#include <string>
#include <string_view>

#include <google/protobuf/message_lite.h>

namespace firn {

inline constexpr uint32_t kControlVersion = 2;

// The largest size that an ioctl number can encode. The buffer holds one frame in each direction.
inline constexpr size_t kControlBufferSize = _IOC_SIZEMASK;
inline constexpr uint32_t kControlCommand = _IOC(_IOC_READ | _IOC_WRITE, 0xF1, 0x01, kControlBufferSize);

// What remains of the buffer for targets or output after the other fields of a request or response.
inline constexpr size_t kControlPayloadSize = kControlBufferSize - 256;

// Appends the length of `message` as 4 big-endian bytes, and then `message`.
void AppendFrame(std::string& output, const google::protobuf::MessageLite& message);

// Parses the frame at the start of `input` and removes it. Returns false if it is incomplete or malformed.
bool ConsumeFrame(std::string_view& input, google::protobuf::MessageLite& message);

}  // namespace firn
