#pragma once

namespace firn {

// Logs each way in which /proc hides callers from this process, with its effects. Returns whether the thread ids of
// requests name the same threads in /proc. If not, no caller may be inspected.
bool CheckCallerVisibility();

}  // namespace firn
