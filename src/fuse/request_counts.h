// Counts the FUSE requests of this process, for its metrics. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace firn {

enum class RequestServer { kHandler, kCacheOnLoop, kCacheOnReader };

void CountFuseRequest(uint32_t opcode, RequestServer server = RequestServer::kHandler);

// By the names of the opcode and the RequestServer. Counts of 0 are absent.
std::map<std::pair<std::string, std::string>, uint64_t> GetFuseRequestCounts();

}  // namespace firn
