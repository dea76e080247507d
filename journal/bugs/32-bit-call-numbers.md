# A 32-bit program's `lseek` gave a former end of the file

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** After another mount's truncation, `lseek` with `SEEK_END` gave the old size, and `ftruncate` to that size gave `ESTALE`.

**Cause.** `/proc/TID/syscall` has i386 numbers for such a program, and the mount compared them with those of x86-64.

**Fix.** For the four numbers of these calls, the mount reads the caller's auxiliary vector, and translates them if it has 32-bit entries. It also restarts such an `lseek`.
No other attempt was made.

**Still open,** from reading. Other calls, and 32-bit programs on ARM64, are not translated.

**Cost.** One more file in `/proc` when the mount inspects a caller in `readv`, `fchown` or `listxattr`, which have the same numbers.

**Test.** `test_32_bit_callers.py`.
