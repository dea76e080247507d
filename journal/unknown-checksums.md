# Importing without checksums

## The problem

The manifest required an XXH3-64 for each file, which no existing archive has. Computing it means reading 25 PB first.

## How "unknown" is stored

A flag would have to travel beside the checksum through the stub, the claim, the read request, the catalog, the repairer
and `fsck`, and any code that copied one without the other would call a good copy corrupt. A reserved value travels by
itself. It is not 0, which manifests may hold as a placeholder and which must go on failing. Firn's own copies are
always read back against their computed checksums.

## What follows the first restore

The mover reports the checksum with the layout swap, and the same log entry records it. With two imported copies, that
says nothing about the one that was not read, and a release needs two verified copies.

| Option | Cost | Verdict |
| --- | --- | --- |
| Trust the second copy | None | After a release, the only good copy could be the first |
| Read the second copy | One more mount and read; a new kind of action, with its own retries and a state for each copy | Saves archive space, but adds a protocol |
| **Archive the file again** | Two writes, in batches | Chosen: files with one location already take this path |

So the archive grows by two copies of each such file that is ever restored. Until that archive has ended the inode has
`is_checksum_computed`, which refuses a release even if both nodes confirm their catalog entries.

A rebuild of a lost copy also reads the content, so it records the checksum too. If a restore that was claimed before
then has computed another, its attempt is repeated against the recorded one.

Scrubbing does not record checksums: two nodes would record different ones for differing copies, with nothing to decide
between them.
