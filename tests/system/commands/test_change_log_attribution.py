"""A record of the change log has the user, the path and the order of its change."""

import itertools
import os
import threading

from support.commands import read_json_lines
from support.files import append_bytes
from support.marks import reproduces_open_bug, requires_root
from support.user_load import fork_as_user
from support.users import OTHER_USER, OWNER
from support.waiting import start_call


def register_consumer(cluster):
    cluster.run_firn("changelog", "register", "audit", cluster.mounts[0])


def read_records(cluster):
    return read_json_lines(cluster, "changelog", "read", "audit", cluster.mounts[0])


@requires_root
@reproduces_open_bug("a buffered write is attributed to another user of the mount who writes to the file afterwards")
def test_change_log_names_each_user_who_wrote_to_a_file(cluster):
    (path := cluster.mounts[0] / "file").write_bytes(bytes(100))
    path.chmod(0o666)
    register_consumer(cluster)

    with fork_as_user(OWNER, lambda: os.write(os.open(path, os.O_WRONLY), b"first")) as wait_for_result:
        wait_for_result()
        OTHER_USER.call(append_bytes, path, b"second")

    assert (cluster.mounts[1] / "file").read_bytes() == b"first" + bytes(95) + b"second"
    assert {record["uid"] for record in read_records(cluster) if record["type"] == "write"} == {
        OWNER.uid,
        OTHER_USER.uid,
    }


@reproduces_open_bug("a record gets the path of a later hard link that is removed while the consumer reads")
def test_change_log_gives_no_later_link_as_the_path(cluster):
    def link_and_unlink(index, is_done):
        directory = cluster.mounts[index % 2] / "run"
        for count in itertools.takewhile(lambda _: not is_done.is_set(), range(1000)):
            os.link(directory / "result", directory / f"lock.{index}.{count}")
            os.unlink(directory / f"lock.{index}.{count}")

    (path := cluster.mounts[0] / "run/result").parent.mkdir()
    path.touch()
    for _ in range(200):
        register_consumer(cluster)
        path.chmod(0o640)
        is_done = threading.Event()
        linkers = [start_call(link_and_unlink, index, is_done) for index in range(8)]
        records = read_records(cluster)
        is_done.set()
        for linker in linkers:
            linker.result()

        assert [record["path"] for record in records if record["type"] == "setattr"] == [str(path)]
        cluster.run_firn("changelog", "deregister", "audit", cluster.mounts[0])


@reproduces_open_bug("a buffered write is logged after a later rename of its file, and with the new path")
def test_change_log_has_a_write_before_a_later_rename(cluster):
    old_path, new_path = cluster.mounts[0] / "log", cluster.mounts[0] / "log.1"
    old_path.write_bytes(b"old")
    register_consumer(cluster)

    with old_path.open("r+b", buffering=0) as file:
        file.write(b"new")
        old_path.rename(new_path)

    changes = [(record["type"], record["path"]) for record in read_records(cluster)]
    assert changes == [("write", str(old_path)), ("rename", str(new_path))]
