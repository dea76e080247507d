"""Processes that get no CPU may cost time, but never a right answer."""

import os
import random
import time

import pytest

from support.campaign import Campaign
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.processes import starve_processes
from support.waiting import map_in_parallel

LOAD_SECONDS = 8


@pytest.mark.cluster_options(archive_volume_size="2MiB")
def test_main_job_gets_right_answers(cluster):
    dataset = {"files": 200, "bytes": 8 * MIB, "directories": 20}
    campaign = Campaign(cluster, cluster.mounts, rate=50, duration=f"{LOAD_SECONDS}s", restore=True, **dataset)
    cluster.restart_all(archive_bandwidth=campaign.compute_bandwidth(LOAD_SECONDS // 2))
    with starve_processes(process.pid for process in cluster.list_processes()):
        campaign.start_load()
        assert campaign.wait_for_report()["failed_calls"] == []
    cluster.assert_fsck_passes()


def test_each_mount_sees_the_finished_changes_of_the_other(cluster):
    def change_and_check_file(seed):
        generator, name = random.Random(seed), f"{seed}-0"
        content = write_file(cluster.mounts[0] / name, KIB)
        while time.monotonic() < end_time:
            writer, reader = generator.sample(cluster.mounts, 2)
            change = generator.choice(["rewrite", "truncate", "rename"])
            if change == "rewrite":
                content = write_file(writer / name, generator.randrange(200 * KIB), generator.random())
            elif change == "truncate":
                content = content[: len(content) // 2]
                os.truncate(writer / name, len(content))
            else:
                old_name, name = name, f"{seed}-{generator.getrandbits(64)}"
                os.rename(writer / old_name, writer / name)
                assert not (reader / old_name).exists()
            assert (reader / name).stat().st_size == len(content), change
            assert_same_bytes((reader / name).read_bytes(), content, change)

    end_time = time.monotonic() + LOAD_SECONDS
    with starve_processes(process.pid for process in cluster.list_processes()):
        map_in_parallel(change_and_check_file, [random.getrandbits(32) for _ in range(8)])
    cluster.assert_fsck_passes()
