# Back-end faults that the first spool mishandled

**Problem.** The spool was built on one rule: no error of a back end counts as a loss. A reading by someone who had not written it
looked for the opposite mistake, an error or a silence that counts as *health* or as *completeness*. Each case below but the last was predicted
from the code. All but the fourth were reproduced on real processes, and all have a test that fails without its fix.

| Fault | What happened | Fix |
| --- | --- | --- |
| Metadata and both catalogs are lost, and the `get` of an index fails | `firn backup restore` succeeded with 0 adopted and 0 lost, without the file | A node refuses to list its copies while a volume is unscanned |
| The same, with a listing that omits the volume | The same, and the node never looked again | A node whose catalog may be old lists twice, and each later listing adds unknown volumes |
| Both catalogs are rolled back to before a repack, when the source was still spooled | Each node preferred the source, which was gone, found the target empty and **erased it** | An indexed copy yields only to one whose volume exists |
| `stat` fails for one volume | Each pass ended there, so the loss of another volume went unnoticed | The pass goes on, and reports the error at its end |
| `get` always fails for one volume, and `stat` works | The copy counted for releases and was never rebuilt, and `firn volume retire --wait` did not end within 100 s. By reading, the scrubber would have stopped there for good | The volume becomes unreadable, as a local one does |
| Both objects are lost, and each call takes 0.15 s | The proof takes 4 calls, over the 0.5 s that a release waits. So the release used the previous listing, and dropped the last data | The first unexpected answer withholds confirmations |
| A file is deleted during its recall | The partial download stayed in the spool until a restart | A guard removes it |
| Slow recalls of more volumes than the disk holds | Their reservations took all space, so archives waited for the tapes | Recalls leave a quarter of the disk |
| `firn cluster add archive` | The new node lost its back end on the way through the cluster map, so a drain moved the archive to its local disk | Its table keeps the settings |

## Choices

- **Refuse the inventory if one node is incomplete, or only if all are?** One. The other node may be the one that lacks the copy, for
  example after the loss of its spool. The cost is that an object that never downloads stops a restore until an operator moves it away.
- **When is a volume unreadable?** Counting failures alone would rebuild each requested volume during any outage. So the identity
  object must download correctly after each failure. A site whose small objects are on disk while its drives are down still passes that
  test. It then pays for a rebuild of the requested volumes, whose other copies the restores have recalled anyway, and loses nothing.
  A failed `RestoreObject` does not count, since its usual causes are permissions and capacity.

## Five faults that were first left as limits

Each has a test in `test_archive_backends.py`, whose result without the fix is in the second column.

| Fault | Without the fix | Fix, and the options that lost |
| --- | --- | --- |
| A `list` that always omits volumes, and a lost catalog | The restore adopted 0 of 1 files, and reported nothing | A ledger that `stat` alone can find: numbered objects, each naming a block of 32 ids. One inventory object would need overwriting, which a site's `put` does not promise, and a `get` at each start. An entry for each volume would add 7 calls to the 13 of an upload, and one for each run of 4,096 ids would cost that many `stat` calls for each earlier start. The cost now is one entry for 32 volumes, and 32 `stat` calls at a start, and one for each catalogued volume that is not stored. The first version lacked those: a volume whose index could not be read before a restart was then behind the ledger's recorded end, and was lost to the node |
| A `stat` of over 0.5 s | The release succeeded after both objects had been removed | The shard repeats its request for up to 6 s and says how long it has waited, so the node keeps no state for it. Only a `stat` that began since then counts, with 100 ms of tolerance in a repeat: without that, the simulator showed a repeat that travelled longer than the first request discarding its answer. One of over 4 s counts for the release during which it ends, because otherwise such a site could never release, and a new one would be as old when it ended |
| Downloads that wait for tapes have reserved the disk | A volume that was online took over 60 s | A new recall preempts the youngest overdue download whose file is still empty. Reservations that lapse were rejected: 256 downloads could arrive at once and fill the disk under the catalog. A `prepare` call would help only the sites that write one. Preempting for any waiter would restart every slow download several times, so only a recall that has never run may do it |
| A lost index | It stayed lost, so a lost catalog cost a recall | It is written again from the catalog, which has the headers |
| A rolled-back spool, and an object without an index | An object of 204,990 bytes was overwritten by 102,495 | The object is recalled, and its bytes beyond the catalogued copies are appended to the file. Replacing the file would trade verified copies for an upload that was never verified |

## Four faults of the cache and of site objects

A second independent reading predicted them, and each failed its new test on real processes before the fix.

| Fault | Without the fix | Fix, and the options that lost |
| --- | --- | --- |
| Six bytes of a recalled volume change on the node's disk | The copy counted as bad although the back end had it intact. With one archive node, the read gave `EIO` | The first mismatch evicts the file, and only one in its replacement counts. Hashing the whole cached file would decide exactly, but costs a volume's read for each report and needs the replacement anyway |
| A migration ends with an absent object | All possible witnesses had left the catalog, so the reader waited without end. Each migration with a lost object ends in this state | The catalog keeps the last restored object as a witness. A node that has never seen any object still waits, because nothing tells its store from a bare mount point |
| A site object vanishes before its first restore | `firn fsck` passed | It asks for each size, 256 at a time, and changes nothing on the node. A pass on the node would have delayed its check of the volumes and `safe-to-stop` by hours. A sample would have left the answer wrong |
| A `get` writes to a temporary name, and fails or is preempted | That file stayed in the spool until a restart | The cleanup also removes the names that contain the download's. A preemption still loses such a download's progress, but its safe time doubles each time |

## What held

Three rollbacks of both nodes' disks, back and forth between two states, over 65 files and with a `list` that showed no volume; a release right after the restore of a
site object that was then removed, with one node and with two locations; appends, truncations and chains of hard links on such stubs.

A kill of the node after each of the 14 calls that follow an archive, with and without its catalog; absent, altered, short and long
objects; files of a third of the spool each; and 57 variants of the credentials file and the configuration, of which none was misread.
