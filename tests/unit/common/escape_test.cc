#include "common/escape.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(EscapeTest, KeepsPrintableText) { EXPECT_EQ(EscapeName("run 1/température.nc"), "run 1/température.nc"); }

TEST(EscapeTest, EscapesInvalidBytesAndControlCharacters) {
  EXPECT_EQ(EscapeName("a\xFF"), "a\\377");
  EXPECT_EQ(EscapeName("a\n\x1B[2J"), "a\\n\\033[2J");
  EXPECT_EQ(EscapeName("\xC2\x9B"), "\\302\\233");
}

TEST(EscapeTest, DistinguishesABackslashFromAnEscape) { EXPECT_EQ(EscapeName("a\\377"), "a\\\\377"); }

}  // namespace
}  // namespace firn
