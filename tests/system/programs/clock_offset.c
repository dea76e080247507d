// A preloaded library that adds OFFSET_NANOSECONDS to the wall time that its process reads.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kNanosecondsPerSecond = 1000000000 };

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  time->tv_nsec += OFFSET_NANOSECONDS;
  time->tv_sec += time->tv_nsec / kNanosecondsPerSecond;
  time->tv_nsec %= kNanosecondsPerSecond;
  return 0;
}
