# Open: a split directory's parent and link count can be of different moments of one call

**Found by** the simulator, in `firn_sim --split --seed 8003114` of ef1fbf86: 1 of 750 seeds.

**How it showed.** A lookup that lasted 10 s returned a link count of 4. During the call the count fell to 3, and the directory was moved 70 ms later. The checker
wants the mode, the link count and the parent to hold at one instant, and found none.

**Cause** (from the trace and reading; the trace does not print the returned parent). `PartitionReader::MergeAttributes` accepts a sum if no partition has changed its version since an earlier
collection. A move changes no version. So one partition was read before the first change, and the directory's own inode after the move. Each value held during the call, and `stat` does not return the parent.
The code is that of 0.4.0.

**Proposed fix.** Compare the parent together with the versions. It was not made, because the seed passes in later builds, and no test shows the fault yet.
