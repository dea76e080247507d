#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message_lite.h>
#include <google/protobuf/repeated_ptr_field.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace firn {

// Carries the state of a mount to the process that takes it over, on the same machine. A class lists that state once:
//
//   void Transfer(auto& archive) { archive(size_, names_); }
//
// The old process runs this function to write the fields, and the new one to read them into a new object. The stream
// has no names, so a change of any such list needs a new version in common/versions.cc, and must test GetVersion for as
// long as the previous one is supported. Caches, and what exists only while a request runs, are not listed. A hash in a
// field must not depend on the process. See journal/takeover.md.
class StateArchive {
 public:
  // Bounds the effect of a wrong count.
  static constexpr uint64_t kMaxReservedCount = uint64_t{1} << 26;

  StateArchive(google::protobuf::io::CodedOutputStream& output, uint32_t version)
      : output_(&output), version_(version) {}
  StateArchive(google::protobuf::io::CodedInputStream& input, uint32_t version) : input_(&input), version_(version) {}

  bool IsReading() const { return input_ != nullptr; }
  uint32_t GetVersion() const { return version_; }
  // After a failure of reading, the objects are inconsistent and must not be used or destroyed.
  bool HasFailed() const { return has_failed_; }
  void RecordFailure() { has_failed_ = true; }

  // Transfers numbers, times, strings, messages, containers, and objects that have a Transfer function.
  void operator()(auto&... fields) {
    // Detects most differences between the lists of two programs.
    if (TransferNumber(sizeof...(fields)) != sizeof...(fields)) RecordFailure();
    (TransferField(fields), ...);
  }

  // For values that the archive cannot construct. Runs `transfer_value` with each key of the writer's `map`,
  // in ascending order: that may start tasks, and the simulator must not depend on the order of a hash table.
  template <typename Map>
  void TransferEntries(Map& map, auto transfer_value) {
    std::vector<typename Map::key_type> keys;
    keys.reserve(map.size());
    for (const auto& entry : map) keys.push_back(entry.first);
    std::ranges::sort(keys);
    TransferField(keys);
    for (const auto& key : keys) {
      if (!has_failed_) transfer_value(key);
    }
  }

  // For a hash table that can be much larger than the processor's caches. The reader calls `prefetch` with a batch of
  // entries, and then `on_inserted` with each.
  template <typename Map>
  void TransferHashMap(Map& map, auto prefetch, auto on_inserted) {
    uint64_t count = TransferNumber(map.size());
    if (!IsReading()) {
      for (auto& entry : map) TransferField(entry);
      return;
    }
    map.clear();
    map.reserve(std::min(count, kMaxReservedCount));
    for (std::vector<std::pair<typename Map::key_type, typename Map::mapped_type>> batch; count > 0; batch.clear()) {
      for (; count > 0 && batch.size() < kPrefetchCount; --count) {
        TransferField(batch.emplace_back(typename Map::key_type{}, typename Map::mapped_type{}));
        map.prefetch(batch.back().first);
        prefetch(batch.back());
      }
      if (has_failed_) return;
      for (auto& [key, value] : batch) on_inserted(*map.try_emplace(std::move(key), std::move(value)).first);
    }
  }

  // Returns the writer's `number`.
  uint64_t TransferNumber(uint64_t number) {
    if (output_ != nullptr) {
      output_->WriteVarint64(number);
    } else if (has_failed_ || !input_->ReadVarint64(&number)) {
      RecordFailure();
      return 0;
    }
    return number;
  }

 private:
  static constexpr size_t kPrefetchCount = 16;

  template <typename Field>
  void TransferField(Field& field) {
    if constexpr (std::is_integral_v<Field> || std::is_enum_v<Field>) {
      const uint64_t number = TransferNumber(static_cast<uint64_t>(field));
      if (IsReading()) field = static_cast<Field>(number);
    } else if constexpr (std::is_base_of_v<google::protobuf::MessageLite, Field>) {
      TransferMessage(field);
    } else if constexpr (requires { field.Transfer(*this); }) {
      field.Transfer(*this);
    } else if constexpr (requires { field.prefetch(field.begin()->first); }) {
      TransferHashMap(field, [](const auto& /*entry*/) {}, [](const auto& /*entry*/) {});
    } else if (IsReading()) {
      ReadContainer(field);
    } else {
      TransferNumber(field.size());
      for (auto& element : field) TransferField(const_cast<std::remove_cvref_t<decltype(element)>&>(element));
    }
  }

  template <typename Container>
  void ReadContainer(Container& container) {
    container.erase(container.begin(), container.end());
    uint64_t count = TransferNumber(0);
    if constexpr (requires { container.reserve(count); }) container.reserve(std::min(count, kMaxReservedCount));
    for (; count > 0 && !has_failed_; --count) {
      if constexpr (requires { typename Container::mapped_type; }) {
        typename Container::key_type key{};
        TransferField(key);
        TransferField(container.try_emplace(container.end(), std::move(key))->second);
      } else if constexpr (requires { container.Add(); }) {
        TransferField(*container.Add());
      } else {
        typename Container::value_type element{};
        TransferField(element);
        container.insert(container.end(), std::move(element));
      }
    }
  }

  // The first is constant only as the key of a map that is being written.
  template <typename First, typename Second>
  void TransferField(std::pair<First, Second>& pair) {
    TransferField(const_cast<std::remove_const_t<First>&>(pair.first));
    TransferField(pair.second);
  }
  template <typename Value>
  void TransferField(std::optional<Value>& value) {
    if (TransferNumber(value.has_value() ? 1 : 0) == 0) return value.reset();
    if (IsReading()) value = Value{};
    if (value) TransferField(*value);
  }
  template <typename Value, size_t size>
  void TransferField(std::array<Value, size>& values) {
    if (TransferNumber(size) != size) RecordFailure();
    for (Value& value : values) TransferField(value);
  }
  void TransferField(TimePoint& time);
  void TransferField(std::string& bytes);
  void TransferField(Status& status);
  void TransferField(struct stat& status);
  void TransferMessage(google::protobuf::MessageLite& message);

  google::protobuf::io::CodedOutputStream* const output_ = nullptr;
  google::protobuf::io::CodedInputStream* const input_ = nullptr;
  const uint32_t version_;
  bool has_failed_ = false;
};

}  // namespace firn
