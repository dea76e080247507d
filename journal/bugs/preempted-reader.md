# A reader that joined a running bulk restore lost its drive

**Found by** a model's reading of the mover.

**How it showed.** In a simulated cluster, a restore that a reader was waiting for was preempted for a later reader, and half of its file was read twice.

**Cause.** Only the claim told the mover whether a restore has a blocked reader.

**Fix.** The response to each renewal lists the attempts that have one.

**Cost.** A later reader can wait for such a file's whole transfer, as behind any other reader. For up to 1 s, until the next renewal, the restore is still preemptible.

**Test.** `HsmClusterTest.BulkRestoreThatAReaderHasJoinedIsNotPreempted`.
