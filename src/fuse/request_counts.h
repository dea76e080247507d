// Counts the FUSE requests of this process, for its metrics. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace firn {

void CountFuseRequest(uint32_t opcode);

// By the opcode's name. Opcodes that never arrived are absent.
std::map<std::string, uint64_t> GetFuseRequestCounts();

}  // namespace firn
