#pragma once

#include <optional>

#include <google/protobuf/message.h>

#include "proto/history.pb.h"

// Carries a shard's position in a response of any type, as an unknown field. The client then witnesses what its request
// has changed, whichever method has done that.
namespace firn {

void AppendPosition(const pb::HistoryPosition& position, google::protobuf::Message& response);
// Also removes it from `response`, which the caller may store.
std::optional<pb::HistoryPosition> TakePosition(google::protobuf::Message& response);

}  // namespace firn
