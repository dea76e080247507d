"""Disk faults: at run time through tests/support/disk_faults.cc, and by editing the files of a stopped process."""

import contextlib
import errno
from pathlib import Path


class DiskFaults:
    """Makes `cluster`, which must not be running, preload the fault injection library."""

    def __init__(self, cluster):
        library = cluster.binary_directory / "libfirn_disk_faults.so"
        assert library.exists(), f"{library} is missing; run `scripts/build all`"
        self._control_path = cluster.scratch_directory / "disk_faults"
        cluster.launcher = [
            "env",
            f"LD_PRELOAD={library}",
            f"FIRN_DISK_FAULT_FILE={self._control_path}",
            "ASAN_OPTIONS=verify_asan_link_order=0",
        ]

    def inject(self, fault, value, *processes):
        return self.inject_at(fault, value, [process.data_dir for process in processes])

    def fail_segment_syncs(self, process):
        """The index of the data node stays writable, so its process goes on."""
        return self.inject_at("fail_sync", errno.EIO, [Path(process.data_dir) / "segments"])

    def delay_replies(self, milliseconds):
        """Stalls each mount between making a reply and writing it to the kernel."""
        return self.inject_at("slow_reply", milliseconds, ["/dev/fuse"])

    @contextlib.contextmanager
    def inject_at(self, fault, value, paths):
        staging_path = self._control_path.with_suffix(".new")
        staging_path.write_text("".join(f"{fault} {value} {path}\n" for path in paths))
        staging_path.rename(self._control_path)
        try:
            yield
        finally:
            self._control_path.unlink()


def find_stored_copies(process, content):
    """Returns the path and offset of the first intact copy of `content` in each file of the data directory."""
    copies = []
    for path in Path(process.data_dir).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if (offset := path.read_bytes().find(content)) >= 0:
                copies.append((path, offset))
    return copies


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def corrupt_stored_copies(process, content):
    copies = find_stored_copies(process, content)
    assert copies, f"{process.name} does not store the content"
    for path, offset in copies:
        flip_bit(path, offset + len(content) // 2)
