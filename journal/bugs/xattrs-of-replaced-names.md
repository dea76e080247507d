# `listxattr` and `getxattr` by path gave `ESTALE`

**Found by** the test suite, for a FIFO that another mount kept replacing. Directories and symbolic links had the same fault.

**Cause.** The kernel repeats a call once, and no handle can keep such an inode between the repeat's lookup and its request.

**Fix.** That lookup reads the extended attributes. If the inode is then removed, the call is answered from them, and so takes effect at the lookup.

A removed directory also answered `ENODATA` for an attribute that its own mount had just set, because only replies with a status recorded that it has any.

**Left.** A call through a descriptor has no lookup, and still gives `ESTALE`.
For `ESTALE` by path during stalls see `retry-not-recognized.md`.

**Cost.** In such a repeat, one read for each component of the path that has extended attributes.

**Test.** `test_replaced_names.py`, now with all calls on all types.
