# Objects with one copy got no second, and `safe-to-stop` accepted their holder

**Found by** a model's independent test of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the drain of a cluster's first archive node, replacing one disk lost released files | A takeover replaced the only location, and only the next inventory comparison added the second | Each pass of the evacuation checks the objects with one location, so their repairs are queued before the drain ends |
| An archive that ran while the second node was added had one copy | Its assignment had one node, and it completed after the new node's comparison | The scheduler aborts such an assignment, and the shard repeats an archive with one location. The first node also compares its inventory again |
| `safe-to-stop` accepted the holder of such a copy, or of a moved import | `SoleCopyTracker` knew only imports, and heard of no takeover | It covers all objects, and `CopyRepairer` tells it of each that it checks |
| The refusal lasted for minutes after an import had its second copy | A running pause between comparisons was not shortened | It now is |

**Left.** fsck does not report an object with one location.

**Cost.** The archives that run when the second node is added start again. The first node is refused for up to a minute, or ten times the duration of a
comparison, after its last copy is duplicated.

**Test.** `test_second_archive_copies.py`. The last row has none, because it needs nodes that have run for minutes.
