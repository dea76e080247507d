#include "runtime/write_buffer.h"

#include <random>

#include <gtest/gtest.h>

namespace firn {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

class WriteBufferTest : public testing::Test {
 protected:
  // Includes the empty key, keys of one byte, and the lowest and highest table.
  std::string DrawKey() {
    constexpr std::array kBytes{'\0', 'a', 'b', 'c', '\xff'};
    std::string key(random_() % 5, '\0');
    for (char& byte : key) byte = kBytes[random_() % kBytes.size()];
    return key;
  }

  void WriteRandomKey() {
    const bool is_put = random_() % 3 != 0;
    const WriteBatch::Operation operation{is_put ? WriteBatch::Kind::kPut : WriteBatch::Kind::kDelete, DrawKey(),
                                          std::to_string(random_())};
    const WriteBuffer::Value& expected = expected_[operation.key] =
        is_put ? WriteBuffer::Value(operation.value) : std::nullopt;
    EXPECT_EQ(buffer_.Apply(operation), expected);
  }

  // Scans a random range, and `depth` further ranges from inside the visitor.
  void CheckRandomScan(int depth) {
    const std::string begin = DrawKey();
    const std::string end = DrawKey();
    Entries expected;
    for (const auto& [key, value] : expected_) {
      if (value && key >= begin && (end.empty() || key < end)) expected.emplace_back(key, *value);
    }
    Entries actual;
    const auto visit = [&](std::string_view key, std::string_view value) {
      if (actual.empty() && depth > 0) CheckRandomScan(depth - 1);
      actual.emplace_back(key, value);
      return true;
    };
    buffer_.Scan(begin, end, visit, [](KeyValueReader::Visitor /*visitor*/) {});
    EXPECT_EQ(actual, expected);
  }

  std::mt19937_64 random_{1};
  WriteBuffer buffer_;
  Overlay expected_;
};

TEST_F(WriteBufferTest, NestedScansMatchAnOrderedMap) {
  for (int round = 0; round < 2000; ++round) {
    if (round % 40 == 0) {
      buffer_ = WriteBuffer();
      expected_.clear();
    }
    for (int index = 0; index < 10; ++index) WriteRandomKey();
    CheckRandomScan(/*depth=*/2);
  }
}

TEST_F(WriteBufferTest, BatchHasTheLastChangeOfEachKeyInOrder) {
  for (int index = 0; index < 1000; ++index) WriteRandomKey();
  const WriteBuffer moved = std::move(buffer_);
  const WriteBatch batch = moved.MakeBatch();
  ASSERT_EQ(batch.operations.size(), expected_.size());
  auto operation = batch.operations.begin();
  for (const auto& [key, value] : expected_) {
    EXPECT_EQ(*moved.Find(key), value);
    EXPECT_EQ(operation->key, key);
    EXPECT_EQ(operation->kind, value ? WriteBatch::Kind::kPut : WriteBatch::Kind::kDelete);
    EXPECT_EQ(operation->value, value.value_or(""));
    ++operation;
  }
  EXPECT_EQ(moved.Find("unwritten"), nullptr);
}

}  // namespace
}  // namespace firn
