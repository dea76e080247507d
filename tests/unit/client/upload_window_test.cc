#include "client/upload_window.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace firn {
namespace {

class UploadWindowTest : public testing::Test {
 protected:
  UploadWindowTest() { window.Add(initial_size); }

  sim::World world;
  UploadWindow window;
  const uint64_t initial_size = window.GetSize();
};

TEST_F(UploadWindowTest, OneUploadThatGetsMostOfASlowLinkDoesNotGrowIt) {
  window.RecordUpload(kMaxChunkSize, 1s, window.TakeSnapshot());
  EXPECT_EQ(window.GetSize(), initial_size);
}

TEST_F(UploadWindowTest, UploadOnAFastLinkGrowsIt) {
  window.RecordUpload(kMaxChunkSize, 20ms, window.TakeSnapshot());
  EXPECT_EQ(window.GetSize(), initial_size + 2 * kMaxChunkSize);
}

}  // namespace
}  // namespace firn
