# An adopted file with one copy could give EIO

**Found by** the whole test suite, in 2 of 5 runs of `test_volumes_alone_give_back_bytes_owners_and_names_twice`. 260 runs by itself passed.

**How it showed.** Half a second after a restore with one archive node wiped, a read failed. The movers logged that they could not read the
copy, and no node logged damage. No data was lost: a later read would have succeeded.

**Cause.** A restore gives the missing copy the volume and offset of the existing one, so that its node rebuilds it. Everything else takes a
volume id as unique. When the scheduler chose the wiped node, as it does while the other's drives are busy, the mover rejected the first location
with that volume, which was the intact copy. The second attempt rejected the other, and the restore failed.

**Fix.** A restore action leaves out a location that repeats the volume of the first. The rebuilt copy joins the action when it is reported. A
placeholder with an id of its own would not have helped the inodes that 0.2.0 has adopted.

**Cost.** None.

**Test.** `test_restored_copies.py::test_read_of_an_adopted_file_waits_for_the_node_with_its_only_copy` forces the choice by stopping the other node.
