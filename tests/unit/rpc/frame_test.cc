#include "rpc/frame.h"

#include <vector>

#include <gmock/gmock.h>

namespace firn {
namespace {

using namespace std::string_literals;
using Frames = std::vector<std::pair<FrameHeader, std::string>>;

Status IgnoreFrame(const FrameHeader& /*header*/, std::string_view /*payload*/) { return {}; }

TEST(FrameTest, HeaderHasTheDocumentedLayout) {
  EXPECT_EQ(EncodeFrame({FrameKind::kRequest, 0x0102, 0x03040506, 0x0708, 0x0102}, "ab"),
            "\0\0\0\2"s + "\2" + "\1\2" + "\3\4\5\6" + "\0\0\0\0\0\0\7\10"s + "\0\0\1\2"s + "ab");
}

TEST(FrameTest, DecodesForEverySplitOfTheStream) {
  const Frames expected = {{{FrameKind::kRequest, 1, 2, 3, kMaxFrameTimeoutMs, 200}, "first"},
                           {{FrameKind::kKeepalive}, ""},
                           {{FrameKind::kResponse, 0, 0, ~uint64_t{0}}, std::string(70, '\0')},
                           {{FrameKind::kOneWay, 9, 8}, ""}};
  std::string stream;
  for (const auto& [header, payload] : expected) stream += EncodeFrame(header, payload);
  for (size_t part_size = 1; part_size <= stream.size(); ++part_size) {
    FrameDecoder decoder;
    Frames frames;
    const auto collect = [&](const FrameHeader& header, std::string_view payload) {
      frames.emplace_back(header, payload);
      return Status();
    };
    for (size_t offset = 0; offset < stream.size(); offset += part_size) {
      ASSERT_TRUE(decoder.Decode(stream.substr(offset, part_size), collect).ok());
    }
    ASSERT_EQ(frames, expected) << part_size;
  }
}

TEST(FrameTest, RefusesABadHeaderBeforeItsPayloadArrives) {
  std::string header(kFrameHeaderSize, '\0');
  EXPECT_EQ(FrameDecoder().Decode(header, IgnoreFrame).ToString(), "CORRUPTED: unknown frame kind 0");
  EncodeFrameHeader({}, kMaxMessageSize, header.data());
  EXPECT_TRUE(FrameDecoder().Decode(header, IgnoreFrame).ok());
  EncodeFrameHeader({}, kMaxMessageSize + 1, header.data());
  EXPECT_EQ(FrameDecoder().Decode(header, IgnoreFrame).code(), pb::CORRUPTED);
}

TEST(FrameTest, ErrorOfTheVisitorStopsDecoding) {
  int frame_count = 0;
  const auto refuse = [&](const FrameHeader&, std::string_view) { return ++frame_count, Status(pb::BUSY); };
  EXPECT_EQ(FrameDecoder().Decode(EncodeFrame({}, "a") + EncodeFrame({}, "b"), refuse).code(), pb::BUSY);
  EXPECT_EQ(frame_count, 1);
}

TEST(FrameTest, ErrorPayloadNeverDecodesAsSuccess) {
  EXPECT_EQ(DecodeError("").code(), pb::CORRUPTED);
  EXPECT_EQ(DecodeError(EncodeError(Status())).code(), pb::IO_ERROR);
  EXPECT_EQ(DecodeError(std::string(12, '\xff')).code(), pb::IO_ERROR);
}

}  // namespace
}  // namespace firn
