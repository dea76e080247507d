#pragma once

#include <concepts>
#include <cstring>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace firn {

// Big-endian integers sort as their bytes do, so keys and all fixed-size headers use them.
template <std::unsigned_integral T>
void AppendBigEndian(std::string& output, T value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Reads a T from the start of `input` and advances `input` past it. The caller has checked the length.
template <std::unsigned_integral T>
T ConsumeBigEndian(std::string_view& input) {
  FIRN_CHECK(input.size() >= sizeof(T));
  T value;
  std::memcpy(&value, input.data(), sizeof(value));
  input.remove_prefix(sizeof(value));
  return boost::endian::big_to_native(value);
}

// Parses bytes that this process stored and that a checksum has already covered.
template <typename Message>
Message ParseStored(std::string_view bytes) {
  Message message;
  FIRN_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), "invalid stored {}",
             message.GetTypeName());
  return message;
}

}  // namespace firn
