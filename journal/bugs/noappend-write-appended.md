# A write with RWF_NOAPPEND was appended

**Found by** an independent model-written test of the mount, without any fault.

**Symptom.** After another mount's append, a write with `RWF_NOAPPEND` at a size that the kernel had had went to the end of the file.

**Cause.** Any write at such an offset through an `O_APPEND` descriptor counted as an append without an inspection. So did every write by io_uring, AIO or an untraceable caller, at any offset.

**Fix.** Only a sole writer at the end of the file is not inspected, because both readings agree there. For io_uring and AIO the mount searches the submissions. Without such evidence, a write that cannot be at the
kernel's size replaces no data, and fails with `ESTALE` instead.

**Left.** An untraceable caller's write at a possible size of the kernel is the same request as an append, and is appended.

**Cost.** Each append beside another writer reads its caller's system call. Such an append waits for its commit anyway.

**Test.** `test_no_append_flag.py`.
