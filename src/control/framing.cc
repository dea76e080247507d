#include "control/framing.h"

#include "common/coding.h"

namespace firn {

void AppendFrame(std::string& output, const google::protobuf::MessageLite& message) {
  AppendBigEndian(output, static_cast<uint32_t>(message.ByteSizeLong()));
  message.AppendToString(&output);
}

bool ConsumeFrame(std::string_view& input, google::protobuf::MessageLite& message) {
  if (input.size() < sizeof(uint32_t)) return false;
  std::string_view payload = input;
  const auto length = ConsumeBigEndian<uint32_t>(payload);
  if (payload.size() < length || !message.ParseFromArray(payload.data(), static_cast<int>(length))) return false;
  input = payload.substr(length);
  return true;
}

}  // namespace firn
