# Which shard gets a new directory

2027-01-07. A directory on another shard than its parent spreads load, but its mkdir and rmdir, and every rename into or
out of it, become transactions with two log rounds. Those renames also hold the kernel's mount-wide rename lock.

| Option | For | Against |
| --- | --- | --- |
| Always the parent's shard | No transactions | One shard holds everything |
| Hash of every directory | Even | With 8 shards, 7 of 8 mkdirs and renames between directories are transactions |
| Top levels only | Projects and users spread; the work inside them stays local | One deep subtree can outgrow a shard |

**Chosen:** directories at depth 1 to 3 go round all shards, from a random start for each client. Deeper ones stay with
their parent, except for 1 in 32, which cuts up a large subtree at a cost of 3% of deep mkdirs. Round robin instead of a
hash, because 8 top directories hashed to 8 shards leave about 3 shards empty.

The client learns depths from the lookups that lead to a directory, so placement costs no request. An unknown depth
counts as deep.

The choice is by reasoning; the alternatives have not been measured yet. `Client::CreateDirectory` takes an explicit
shard for that comparison.
