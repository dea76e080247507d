// Decodes and replays arbitrary bytes as a write-ahead log segment.
#include <string>
#include <string_view>

#include "raft/log.h"
#include "raft/wal_format.h"

namespace {

void ReplaySegment(std::string_view content) {
  firn::Result<firn::raft::DecodedSegment> segment = firn::raft::DecodeSegment(content);
  if (!segment.ok() || segment->header.sequence == 0) return;
  FIRN_CHECK(segment->end_offset <= content.size());
  firn::raft::DurableState state;
  for (firn::pb::WalRecord& record : segment->records) state.Replay(std::move(record));
  FIRN_CHECK(state.log.Contains(state.log.GetLast()));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  ReplaySegment(input);

  // A mutation rarely produces a valid checksum, so the input also goes behind a valid header and into a valid frame.
  constexpr firn::raft::SegmentHeader kHeader{.sequence = 1, .salt = 0};
  std::string content = firn::raft::EncodeSegmentHeader(kHeader);
  content.append(input);
  firn::raft::AppendFrame(content, 0, kHeader.salt, input);
  ReplaySegment(content);
  return 0;
}
