"""A further mount with --cache-file-names."""

import subprocess


def start_caching_mount(cluster):
    """Returns the process and the mount point."""
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    options = ["--config", cluster.directory / "firn.toml", "--cache-file-names", "--ready-fd", 1]
    command = [*cluster.launcher, cluster.binary_directory / "firn", "mount", mount_point, *options]
    process = cluster.spawn(*command, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"\n"
    return process, mount_point
