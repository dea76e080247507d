#include "cluster/response_trailer.h"

#include <google/protobuf/unknown_field_set.h>

namespace firn {

void AppendPosition(const pb::HistoryPosition& position, google::protobuf::Message& response) {
  response.GetReflection()->MutableUnknownFields(&response)->AddLengthDelimited(
      pb::ResponseTrailer::kPositionFieldNumber, position.SerializeAsString());
}

std::optional<pb::HistoryPosition> TakePosition(google::protobuf::Message& response) {
  const google::protobuf::UnknownFieldSet& fields = response.GetReflection()->GetUnknownFields(response);
  std::string bytes;
  pb::ResponseTrailer trailer;
  if (fields.empty() || !fields.SerializeToString(&bytes) || !trailer.ParseFromString(bytes) || !trailer.has_position())
    return std::nullopt;
  response.GetReflection()->MutableUnknownFields(&response)->DeleteByNumber(pb::ResponseTrailer::kPositionFieldNumber);
  return trailer.position();
}

}  // namespace firn
