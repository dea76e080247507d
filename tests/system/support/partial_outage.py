"""Outages of some shards, while that of the root serves. They need six metadata nodes."""

import time

ROOT_SHARD = 1


def create_directory_on_shard(mount, path, shard):
    while True:
        candidate = mount / str(time.monotonic_ns())
        candidate.mkdir()
        if candidate.stat().st_ino >> 48 == shard:
            return candidate.rename(path)


def choose_dead_shard(cluster):
    """Returns a shard, and a majority of its nodes without any of the root's shard."""
    voters = {
        shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in cluster.get_status()["shards"]
    }
    dead_shard = min(voters, key=lambda shard: len(voters[shard] & voters[ROOT_SHARD]))
    victims = [cluster.get_process(name) for name in sorted(voters[dead_shard] - voters[ROOT_SHARD])[:2]]
    assert len(victims) == 2
    return dead_shard, victims
