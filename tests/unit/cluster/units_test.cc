#include "cluster/units.h"

#include <gmock/gmock.h>

#include "common/limits.h"

namespace firn {
namespace {

TEST(UnitsTest, ParsesDurations) {
  const std::vector<std::pair<std::string, Duration>> cases = {
      {"0", 0s}, {"250ms", 250ms}, {"1.5s", 1500ms}, {"0.1s", 100ms}, {"2m", 2min}, {" 3 H\r", 3h}, {"7d", 168h}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(*ParseDuration(text), expected) << text;
}

TEST(UnitsTest, ParsesSizes) {
  const std::vector<std::pair<std::string, uint64_t>> cases = {{"17", 17},
                                                               {"1.5KiB", 1536},
                                                               {"400 mib", 400 * kMiB},
                                                               {"30PiB", 30ULL << 50},
                                                               {"9007199254740993B", (1ULL << 53) + 1}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(*ParseSize(text), expected) << text;
}

TEST(UnitsTest, ErrorQuotesTheText) {
  for (const std::string text : {"", "s", "5", "-1s", "1.2.3s", "1e3s", "nans", "2 weeks", "1h30m", "999999d"}) {
    EXPECT_THAT(ParseDuration(text).status().message(), testing::HasSubstr('"' + text + '"'));
  }
  for (const std::string text : {"", "MiB", "-1", "400MB", "8192PiB"}) {
    EXPECT_THAT(ParseSize(text).status().message(), testing::HasSubstr('"' + text + '"'));
  }
}

TEST(UnitsTest, FormatsExactly) {
  for (const char* text : {"0s", "1ns", "1500ms", "90s", "2m", "25h", "7d"})
    EXPECT_EQ(FormatDuration(*ParseDuration(text)), text);
  for (const char* text : {"0B", "1025B", "1536KiB", "400MiB", "30PiB"}) EXPECT_EQ(FormatSize(*ParseSize(text)), text);
  EXPECT_EQ(FormatApproximateSize(1023), "1023 B");
  EXPECT_EQ(FormatApproximateSize(1536 * kMiB), "1.5 GiB");
}

}  // namespace
}  // namespace firn
