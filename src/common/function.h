#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

namespace firn {

// A move-only callable.
template <typename Signature>
using Function = absl::AnyInvocable<Signature>;

// A callable that is only used during the call that receives it.
template <typename Signature>
using FunctionRef = absl::FunctionRef<Signature>;

}  // namespace firn
