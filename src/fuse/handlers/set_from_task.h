#pragma once

#include "io/future.h"

namespace firn {

template <typename T>
Task<> SetFromTask(Task<T> task, Future<T> result) {
  result.Set(co_await task);
}

}  // namespace firn
