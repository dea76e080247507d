// Makes the i386 system call whose number and three arguments are on stdin, and writes its result to stdout.
// It needs no 32-bit C library.

enum { kExit = 1, kRead = 3, kWrite = 4 };

static long make_call(long number, long first, long second, long third) {
  long result;
  __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third) : "memory");
  return result;
}

void _start(void) {
  long call[4];
  make_call(kRead, 0, (long)call, sizeof call);
  long result = make_call(call[0], call[1], call[2], call[3]);
  make_call(kWrite, 1, (long)&result, sizeof result);
  make_call(kExit, 0, 0, 0);
}
