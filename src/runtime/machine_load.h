#pragma once

#include "common/time.h"

// Decides from the number of runnable threads on the whole machine whether a thread may poll. The pollers of all
// processes count, so together they leave cores idle for the threads that are woken. See journal/short-commit.md.
namespace firn {

// Opens /proc/loadavg, unless it is open. Without that file no thread polls.
void OpenMachineLoad();

// Lets the calling thread poll until 120% as many threads are runnable as there are cores, instead of 50%. For one that
// many callers wait for. The count includes the callers that it has just woken; see journal/main-job-tail.md.
void RaisePollingLimit();

// A busy thread has the raised limit too, because each wakeup that it saves costs little polling.
bool IsLoadBelowPollingLimit(TimePoint now, bool is_thread_busy);

}  // namespace firn
