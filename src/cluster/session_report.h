#pragma once

#include "proto/common.pb.h"
#include "proto/session_report.pb.h"
#include "rpc/method.h"

namespace firn::methods {

// A shard that does not serve answers this too.
inline constexpr Method<pb::SessionReport, pb::Empty> kReportSession{258, "ReportSession", kClientRole};

}  // namespace firn::methods
