"""lseek(2) to the end on a read-only mount, after another mount's truncation."""

import os
import subprocess

import pytest

from support.marks import requires_root


@requires_root
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("mount_mode", ["rw", "ro"])
def test_seek_to_the_end_follows_a_truncation(cluster, mount_mode):
    writer_path, reader_path = (mount / "file" for mount in cluster.mounts)
    subprocess.run(["mount", "--internal-only", "-o", f"remount,{mount_mode}", cluster.mounts[1]], check=True)
    writer_path.write_bytes(b"a" * 10_000)
    with open(reader_path, "rb", buffering=0) as earlier_reader:
        earlier_reader.read()
        writer_path.write_bytes(b"b" * 100)
        with open(reader_path, "rb", buffering=0) as reader:
            assert os.fstat(reader.fileno()).st_size == 100
            assert reader.seek(0, os.SEEK_END) == 100
