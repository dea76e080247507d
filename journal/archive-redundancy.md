# Full redundancy for archive objects

**Problem.** A retirement or drain moved an import's only copy into one spool and reported success. A recovery, or a
cluster that had grown from one failure domain, left both copies in one domain. `fsck` passed in each case, because
"enough copies" was decided separately at each site, mostly by the object's id.

**Rule.** `FindRedundancyFault` is the one definition: two locations, in two domains if the nodes in use have two. It
exempts an object only while all its locations are imported ones. Repairs, retirements and `fsck` all call it.

The options below were compared on paper.

## The order of the two copies

| Option | Result |
| --- | --- |
| Move, and then add the second copy | Rejected. Between the two, the metadata has forgotten the tape or the key, and one empty disk loses the file. The retirement would also need stored state to know what it still waits for. |
| Archive the file again, as a first restore does | Rejected. It needs space on the fast tier, and does not work for deleted files that an undelete can recover. |
| Add the second copy, and then move | Chosen. The imported location stays until another node has a copy, so the condition for the end is the old one: no object names the volume or node. The tape is still read once, because the move reads from the new copy. |

A retiring node asks the others for that copy with a flag of `ConfirmCopies`. A program of 0.4.0 ignores it, so the
retirement waits for its upgrade. A takeover replaces a location only if its own copy is confirmed, and the remaining
one too unless the replaced one is no better.

## Finding the objects that lack it

A shard's digest counts the objects with one location, but cannot tell an imported location from an own one, nor which
holders share objects.

| Option | Result |
| --- | --- |
| Further counters in the digests | Rejected. They would have to be recomputed on each shard, and would not help below the new feature level. |
| Read each suspect range in the inventory comparison | Rejected. After an import with single locations that is the whole namespace, and the node would count as catching up for hours after each start. |
| Read those ranges in the background | Chosen. It reads at most 5,000 records a second on average for each node, and only in clusters with single imported copies or with several nodes in one domain. |

## Two copies in one domain

A report alone would leave the operator without a remedy, since `firn hsm archive` skips a clean file. So a node of
another domain takes over one copy, as in a drain. The replaced copy stays on its node until the object is purged,
because only a purge record may destroy one.
