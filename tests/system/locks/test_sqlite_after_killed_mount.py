"""An SQLite database in WAL mode survives the death of the mount that uses it."""

import subprocess
import sys
import time

import pytest

DATABASE_COUNT = 24
SESSION_TIMEOUT = 30
UPDATE_FOREVER = """
import sqlite3, sys, time
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript('''
    create table progress(step); insert into progress values(0); create table results(value);
    pragma journal_mode=wal; pragma synchronous=''' + sys.argv[2])
while True:
    connection.execute("update progress set step = step + 1")
    print(flush=True)
    time.sleep(0.02)
"""
INSERT_WHEN_UNLOCKED = """
import sqlite3, sys
while True:
    connection = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60)
    try:
        connection.execute("insert into results values(1)")
        break
    except sqlite3.OperationalError as error:
        if "lock" not in str(error):
            raise
    finally:
        connection.close()
"""
# The state of a connection that has opened the database at the same moment as one on another mount.
HOLD_CONNECTION_LOCK = """
import fcntl, os, sys
CONNECTION_LOCK_OFFSET = 128
for path in sys.argv[1:]:
    os.open(path + "-wal", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(os.open(path + "-shm", os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH, 1, CONNECTION_LOCK_OFFSET)
print(flush=True)
sys.stdin.read()
"""
CREATE_DATABASES = """
import sqlite3, sys
for path in sys.argv[1:]:
    connection = sqlite3.connect(path)
    connection.executescript("create table results(value); pragma journal_mode=wal")
    connection.close()
"""
INSERT_FOREVER = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
while True:
    connection.execute("insert into results values(randomblob(3000))")
    connection.execute("select count(*) from results").fetchall()
    print(flush=True)
"""
CHECK_INTEGRITY = """
import sqlite3, sys
try:
    print(sqlite3.connect(sys.argv[1], timeout=0).execute("pragma integrity_check").fetchone()[0])
except sqlite3.Error as error:
    print("locked" if "lock" in str(error) else error)
"""
CHECK_DATABASE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
try:
    for query in ("select count(*) from results", "select count(*) from progress", "pragma integrity_check"):
        print(connection.execute(query).fetchone()[0], end=" ")
except sqlite3.Error as error:
    print(error)
"""


@pytest.mark.parametrize("synchronous", ["full", "normal"])
def test_waiting_connection_keeps_the_database_intact(cluster, synchronous):
    """A connection that saw the dead mount's lock as shared, and then got its own, would trust the mapped index."""
    names = [f"database-{index}" for index in range(DATABASE_COUNT)]
    mount = cluster.get_process("mount-0")
    writers = [
        cluster.spawn(
            sys.executable, "-c", UPDATE_FOREVER, cluster.mounts[0] / name, synchronous, stdout=subprocess.PIPE
        )
        for name in names
    ]
    for writer in writers:
        assert writer.stdout.read(10) == b"\n" * 10
    cluster.kill(mount)
    successors = []
    for name in names:
        successors.append(cluster.spawn(sys.executable, "-c", INSERT_WHEN_UNLOCKED, cluster.mounts[1] / name))
        time.sleep(0.2)
    exit_statuses = [successor.wait(timeout=90) for successor in successors]
    results = [
        subprocess.check_output([sys.executable, "-c", CHECK_DATABASE, cluster.mounts[1] / name], text=True)
        for name in names
    ]
    assert results == ["1 1 ok "] * DATABASE_COUNT
    assert exit_statuses == [0] * DATABASE_COUNT


def test_connection_that_outlives_the_mount_does_not_keep_its_index_in_use(cluster):
    """The dead mount may have written back the index's header without its hash table."""
    first_paths, paths = ([mount / f"database-{index}" for index in range(DATABASE_COUNT)] for mount in cluster.mounts)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

    def check_databases():
        checks = [cluster.spawn(sys.executable, "-c", CHECK_INTEGRITY, path, text=True, **pipes) for path in paths]
        return {check.communicate(timeout=60)[0].strip() for check in checks}

    subprocess.run([sys.executable, "-c", CREATE_DATABASES, *paths], check=True)
    survivor = cluster.spawn(sys.executable, "-c", HOLD_CONNECTION_LOCK, *paths, **pipes)
    survivor.stdout.readline()
    writers = [cluster.spawn(sys.executable, "-c", INSERT_FOREVER, path, **pipes) for path in first_paths]
    for writer in writers:
        assert writer.stdout.read(5) == b"\n" * 5
    cluster.kill(cluster.get_process("mount-0"))
    time.sleep(SESSION_TIMEOUT + 2)
    assert check_databases() <= {"ok", "locked"}
    survivor.communicate()
    assert check_databases() == {"ok"}
