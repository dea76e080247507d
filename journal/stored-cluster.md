# A stored cluster as a test of the formats

2027-01-07. Every other test reads what the same build wrote, so a change of a format passes them all.

**The first file tested too little.** It was written after a restart, on the guess that a restart flushes the stores. Its
listing showed no table in any shard or chunk index: all were empty, and a start rebuilt them from the write-ahead log and
the segments, with the new code. A change of the inode encoding would have passed. The writer now uses a short log and
fills it until every shard has flushed, and removes a segment, which makes the data nodes sync their index. It then
queues two requests and kills every process, so the file (90 KB) has both stored records and a log to replay.

**Releases failed with `EAGAIN`** in the first run of the test. The stored session of the killed mount might have files
open, so the new leaders refuse releases until it ends after 30 s. That is by design, but the manual's page on releases
did not say so. The wait is most of the test's 38 s.

The quiet time and the purge delay are 100 years, so that the stored states do not depend on the date of the test.

**The file was older than inline extents.** Their commit added a small file to the writer, but wrote no new cluster, so
no test opened a stored inline extent. A second file (2027-01-08) has them in six states, and ACLs and an imported stub.
They came without a new shard version, which is harmless only because no earlier build was ever deployed.
