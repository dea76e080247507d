#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "common/time.h"

namespace firn::sim {

// Seeded random numbers. The standard distributions differ between libraries, so a seed would not reproduce with them.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t GetNext() { return engine_(); }
  uint64_t GetBelow(uint64_t limit) { return GetNext() % limit; }
  uint64_t GetBetween(uint64_t minimum, uint64_t maximum) { return minimum + GetBelow(maximum - minimum + 1); }
  Duration GetDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(GetBelow((maximum - minimum).count() + 1));
  }

  // True with `probability`.
  bool Draw(double probability) { return probability > 0 && (GetNext() >> 11) * 0x1p-53 < probability; }

  template <typename Container>
  auto& Choose(Container& values) {
    return *std::next(values.begin(), GetBelow(values.size()));
  }
  template <typename T>
  T ChooseOneOf(std::initializer_list<T> values) {
    return Choose(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace firn::sim
