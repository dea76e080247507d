#pragma once

#include <cstdint>

#include "proto/query.pb.h"

namespace firn {

// The sizes of sparse files can add up to more than 64 bits, so the sums of bytes saturate.
inline void AddTotals(const pb::FileTotals& part, pb::FileTotals& totals) {
  const auto add = [](uint64_t first, uint64_t second) { return first + std::min(second, UINT64_MAX - first); };
  totals.set_file_count(totals.file_count() + part.file_count());
  totals.set_bytes(add(totals.bytes(), part.bytes()));
  totals.set_resident_bytes(add(totals.resident_bytes(), part.resident_bytes()));
}

inline void AddFile(uint64_t bytes, uint64_t resident_bytes, pb::FileTotals& totals) {
  pb::FileTotals file;
  file.set_file_count(1);
  file.set_bytes(bytes);
  file.set_resident_bytes(resident_bytes);
  AddTotals(file, totals);
}

}  // namespace firn
