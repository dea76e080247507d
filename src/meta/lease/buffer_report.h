#pragma once

#include "proto/meta.pb.h"

// How a pb::BufferReport completes the committed attributes of its file.
namespace firn::meta {

// False if the buffer may be committed already, or if its effect depends on more than `report` says.
bool IsReportApplicable(const pb::BufferReport& report, const pb::Attributes& attributes);

// Has the effect of the buffer's commit.
void ApplyBufferReport(const pb::BufferReport& report, pb::Attributes& attributes);

}  // namespace firn::meta
