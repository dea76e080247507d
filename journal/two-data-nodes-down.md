# Writes while two data nodes are down

## The problem

A chunk's nonce selects its three nodes, and a write needs two of them. With 2 of 6 nodes down, a fifth of all chunks had no
majority. A mount gave such an upload up after 8 s and drew another nonce, so in a fault trial 8 of 40 small writes took 8 to 16 s,
and 1 of 4 writes of 64 MiB failed with `ETIMEDOUT`. A restore has consecutive nonces, so a large one could not finish at all.

## Options

| Option | Result |
| --- | --- |
| Fail fast, and draw another nonce | My first plan, as it leaves the readers alone. It helps only mounts. A restore's nonces are `first_nonce + index`, and the state machine inverts that. An offset for each run of chunks needs a command version, and splits the runs at every fifth chunk. A copy chunk's nonce is a hash. Rejected without building it. |
| A new placement in the map, without the two nodes | It needs 5 s to notice them, and starts the rebuild that `replacement_delay` and a maintenance window exist to avoid. Rejected. |
| Substitutes: the next two nodes in the chunk's rendezvous order | Chosen. All three kinds of writer get it from `ReplicaWriter`, nothing stored changes, and the migrator already deletes a misplaced copy once its proper nodes have one. |

## What it changes elsewhere

- Any two of five nodes may now hold a chunk, so it is absent only if four deny it, and lost only if all do. A read with an outdated layout
  would then have waited for its deadline whenever two of those five are down. It now returns after one round in which three have
  denied the chunk, and the mount fetches the layout again.
- Two substitutes can share a rack with the last replica. Counting two copies would have acknowledged a write in one domain, which
  three replicas in three racks never did. Such a write waits, as before.
- Silence counts only once another replica has answered, and for twice that replica's latency. Otherwise a narrow link would get five copies
  of each chunk instead of three.
- The migrator had never run on a cluster whose placement had not changed. It now makes one pass at each start if there are over three nodes.
  It would also have scanned a substitute's index half of the time for the whole outage, so it waits until a silent node answers.

## Result

`substitute_test.cc`, in virtual time with 4 to 6 nodes: 60 writes in a row take under 2 s together, with two nodes crashed or paused.
`test_two_data_nodes_down.py` runs the main job and a restore of 48 MiB that way, with no call over 5 s.
