#include "meta/lease/buffer_report.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/content_change.h"
#include "io/event_loop.h"

namespace firn::meta {

// Whether the writes remove the setuid and setgid bits depends on the writer.
bool IsReportApplicable(const pb::BufferReport& report, const pb::Attributes& attributes) {
  return attributes.data_version() < report.final_data_version() && (attributes.mode() & (S_ISUID | S_ISGID)) == 0;
}

void ApplyBufferReport(const pb::BufferReport& report, pb::Attributes& attributes) {
  attributes.set_size(std::max(attributes.size(), report.min_size()));
  attributes.clear_hole_bytes();
  attributes.set_is_dirty(attributes.is_archived());
  if (report.has_base_mtime() && IsMtimeSetAfterWrites(report.base_mtime(), report.write_time(), attributes)) return;
  // A clock that has gone back must not put the result before the last committed write.
  const WallTime min_mtime = std::min(attributes.mtime(), attributes.ctime());
  ApplyWriteTime(report.write_time(), GetWallTime(), attributes);
  attributes.set_mtime(std::max(attributes.mtime(), min_mtime));
}

}  // namespace firn::meta
