"""System calls and `firn` commands on one mount, each recorded with its arguments, outcome and times."""

import contextlib
import ctypes
import dataclasses
import errno
import json
import os
import stat
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from audit import content
from audit.history import HistoryWriter

# Exists only inside the file system, so that a mount point without a mount is never mistaken for it.
ROOT_NAME = "audit"
RENAME_NOREPLACE = 1
COMMAND_TIMEOUT = 180
UNPRIVILEGED_UID = 65534
# The kernel caches a dentry only if every user may search its parent.
DIRECTORY_MODE = 0o755
# Older handles may belong to a mount that has been killed and restarted meanwhile.
MAX_HANDLE_IDLE_TIME = 2
XATTR_NAME = "user.audit"
DEAD_MOUNT_ERRNOS = (errno.ENOTCONN, errno.ECONNABORTED)
OUTAGE_ERRNOS = (errno.EAGAIN, errno.ETIMEDOUT)
_LIBC = ctypes.CDLL(None, use_errno=True)

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Handle:
    descriptor: int
    inode: int
    is_directory: bool = False


def get_cached_identity(descriptor: int) -> tuple[int, bool]:
    """Returns the inode number, and whether it is a directory, without a request that could fail."""
    at_empty_path, at_statx_dont_sync, statx_type, statx_ino = 0x1000, 0x4000, 0x1, 0x100
    buffer = ctypes.create_string_buffer(256)
    raise_if_failed(_LIBC.statx(descriptor, b"", at_empty_path | at_statx_dont_sync, statx_type | statx_ino, buffer))
    return int.from_bytes(buffer.raw[32:40], "little"), stat.S_ISDIR(int.from_bytes(buffer.raw[28:30], "little"))


def find_inode(get_path: Callable[[], str | int]) -> int | None:
    try:
        status = os.stat(get_path())
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            return None
        raise
    return status.st_ino if status.st_nlink else None


def raise_if_failed(return_value: int) -> None:
    if return_value != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class Client:
    """A method records its call, and raises OSError if the call fails. Handles are valid until `enter_group` ends.

    Every call names one component relative to an open directory, because the kernel does not resolve a path atomically.
    """

    def __init__(self, mount: Path, executable: Path, writer: HistoryWriter, purge_delay: float) -> None:
        os.umask(0o022)  # Leaves DIRECTORY_MODE unchanged.
        self._mount = mount
        self._executable = executable
        self._writer = writer
        self.purge_delay = purge_delay
        self._group = ""
        self._descriptors: list[int] = []
        self._root: Handle | None = None
        self._permanent_directories: dict[tuple[int, str], Handle] = {}
        self._last_use_time = 0.0
        # The same process's client of another mount.
        self.peer: Client | None = None

    @contextlib.contextmanager
    def enter_group(self, group: str) -> Iterator[Handle]:
        """Yields the root directory. Raises OSError while the mount is down."""
        self._group = group
        if time.monotonic() > self._last_use_time + MAX_HANDLE_IDLE_TIME:
            self._discard_root()
        try:
            if self._root is None:
                descriptor = os.open(self._mount / ROOT_NAME, os.O_PATH)
                self._root = Handle(descriptor, *get_cached_identity(descriptor))
            yield self._root
        except OSError as error:
            if error.errno in DEAD_MOUNT_ERRNOS:
                self._discard_root()
            if self._root is None or error.errno in OUTAGE_ERRNOS:
                time.sleep(0.2)
            raise
        finally:
            self._last_use_time = time.monotonic()
            while self._descriptors:
                with contextlib.suppress(OSError):
                    os.close(self._descriptors.pop())

    def _discard_root(self) -> None:
        handles = (self._root, *self._permanent_directories.values())
        self._descriptors += [handle.descriptor for handle in handles if handle]
        self._permanent_directories.clear()
        self._root = None

    def retry_during_faults(self, group: str, step: Callable[[Handle], object]) -> None:
        """Calls `step` with the root directory until it succeeds, or fails with an error that reports no fault."""
        while True:
            try:
                with self.enter_group(group) as root:
                    step(root)
                return
            except OSError as error:
                if self._root and error.errno not in OUTAGE_ERRNOS:
                    return

    def record_call(self, operation: str, function: Callable[[], T], **arguments: Any) -> T:
        call_id = self._writer.write_start(operation, arguments, self._group, str(self._mount))
        try:
            result = function()
        except OSError as error:
            self._writer.write_end(call_id, error=errno.errorcode[error.errno or 0])
            raise
        self._writer.write_end(call_id, [result.inode, result.is_directory] if isinstance(result, Handle) else result)
        return result

    def _open(self, operation: str, parent: Handle, name: str, flags: int) -> Handle:
        def open_handle() -> Handle:
            self._descriptors.append(os.open(name, flags, 0o644, dir_fd=parent.descriptor))
            return Handle(self._descriptors[-1], *get_cached_identity(self._descriptors[-1]))

        return self.record_call(operation, open_handle, parent=parent.inode, name=name)

    def look_up(self, parent: Handle, name: str) -> Handle:
        return self._open("lookup", parent, name, os.O_PATH)

    def open_file(self, parent: Handle, name: str, flags: int = os.O_RDONLY) -> Handle:
        return self._open("open", parent, name, flags)

    def create_file(self, parent: Handle, name: str) -> Handle:
        return self._open("create", parent, name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    def open_or_create_file(self, parent: Handle, name: str, flags: int) -> Handle:
        return self._open("open_or_create", parent, name, flags | os.O_CREAT)

    @contextlib.contextmanager
    def enter_directory(self, parent: Handle, name: str) -> Iterator[Handle]:
        """Changes the working directory for the duration of a with block."""

        def call_chdir() -> Handle:
            os.chdir(f"/proc/self/fd/{parent.descriptor}/{name}")
            self._descriptors.append(os.open("/proc/self/cwd", os.O_PATH))
            return Handle(self._descriptors[-1], *get_cached_identity(self._descriptors[-1]))

        with contextlib.chdir("/"):
            yield self.record_call("chdir", call_chdir, parent=parent.inode, name=name)

    def wait_until_working_path_is_current(self, directory: Handle) -> None:
        """Returns once getcwd gives a path of `directory`, which is the working directory, or that has been removed."""

        def poll_path() -> str | None:
            deadline = time.monotonic() + COMMAND_TIMEOUT / 2
            while time.monotonic() < deadline:
                if find_inode(lambda: directory.descriptor) is None:
                    return None
                if find_inode(os.getcwd) == directory.inode:
                    return os.readlink("/proc/self/cwd")
                time.sleep(0.01)
            raise OSError(errno.ETIME, "getcwd stays outdated")

        self.record_call("getcwd", poll_path, inode=directory.inode)

    def make_directory(self, parent: Handle, name: str) -> None:
        def call_mkdir() -> None:
            os.mkdir(name, DIRECTORY_MODE, dir_fd=parent.descriptor)

        self.record_call("mkdir", call_mkdir, parent=parent.inode, name=name)

    def open_or_make_directory(self, parent: Handle, name: str) -> Handle:
        with contextlib.suppress(FileNotFoundError):
            return self.look_up(parent, name)
        with contextlib.suppress(FileExistsError):
            self.make_directory(parent, name)
        return self.look_up(parent, name)

    def open_permanent_directory(self, parent: Handle, name: str) -> Handle:
        """Makes a directory that is never moved or removed, unless it exists. The handle outlives `enter_group`."""

        def open_handle() -> Handle:
            with contextlib.suppress(FileExistsError):
                os.mkdir(name, DIRECTORY_MODE, dir_fd=parent.descriptor)
            descriptor = os.open(name, os.O_PATH, dir_fd=parent.descriptor)
            return Handle(descriptor, *get_cached_identity(descriptor))

        key = (parent.inode, name)
        if key not in self._permanent_directories:
            self._permanent_directories[key] = self.record_call("open_permanent", open_handle)
        return self._permanent_directories[key]

    def remove_directory(self, parent: Handle, name: str) -> None:
        self.record_call("rmdir", lambda: os.rmdir(name, dir_fd=parent.descriptor), parent=parent.inode, name=name)

    def unlink_file(self, parent: Handle, name: str) -> None:
        self.record_call("unlink", lambda: os.unlink(name, dir_fd=parent.descriptor), parent=parent.inode, name=name)

    def link_file(self, file: Handle, parent: Handle, name: str) -> None:
        def call_link() -> None:
            os.link(f"/proc/self/fd/{file.descriptor}", name, dst_dir_fd=parent.descriptor, follow_symlinks=True)

        self.record_call("link", call_link, inode=file.inode, parent=parent.inode, name=name)

    def rename_entry(self, parent: Handle, name: str, new_parent: Handle, new_name: str, may_replace: bool) -> None:
        def call_rename() -> None:
            flags = 0 if may_replace else RENAME_NOREPLACE
            raise_if_failed(
                _LIBC.renameat2(parent.descriptor, name.encode(), new_parent.descriptor, new_name.encode(), flags)
            )

        target = {"new_parent": new_parent.inode, "new_name": new_name, "may_replace": may_replace}
        self.record_call("rename", call_rename, parent=parent.inode, name=name, **target)

    def stat_entry(self, parent: Handle, name: str) -> None:
        def call_stat() -> list[int]:
            status = os.stat(name, dir_fd=parent.descriptor)
            return [status.st_ino, stat.S_ISDIR(status.st_mode), status.st_nlink, status.st_size]

        self.record_call("stat", call_stat, parent=parent.inode, name=name)

    def stat_size(self, parent: Handle, name: str) -> None:
        file = self.look_up(parent, name)
        self.record_call("read_size", lambda: os.fstat(file.descriptor).st_size, inode=file.inode)

    def change_mode(self, directory: Handle, mode: int) -> None:
        path = f"/proc/self/fd/{directory.descriptor}"
        self.record_call("chmod", lambda: os.chmod(path, mode), inode=directory.inode, mode=mode)

    def read_mode(self, directory: Handle) -> None:
        self.record_call("fstat", lambda: stat.S_IMODE(os.fstat(directory.descriptor).st_mode), inode=directory.inode)

    def set_xattr(self, directory: Handle, value: str) -> None:
        path = f"/proc/self/fd/{directory.descriptor}"
        self.record_call("setxattr", lambda: os.setxattr(path, XATTR_NAME, value.encode()), value=value)

    def read_xattr(self, directory: Handle) -> None:
        """Records an absent attribute as the empty string."""

        def call_getxattr() -> str:
            try:
                return os.getxattr(f"/proc/self/fd/{directory.descriptor}", XATTR_NAME).decode()
            except OSError as error:
                if error.errno != errno.ENODATA:
                    raise
                return ""

        self.record_call("getxattr", call_getxattr)

    def search_without_privilege(self, directory: Handle, name: str) -> None:
        """Looks up the existing `name` as a user who does not own `directory`. Needs root."""

        def call_open() -> None:
            _LIBC.setfsuid(UNPRIVILEGED_UID)
            try:
                os.close(os.open(name, os.O_PATH, dir_fd=directory.descriptor))
            finally:
                _LIBC.setfsuid(0)

        self.record_call("search", call_open, inode=directory.inode)

    def list_directory(self, directory: Handle) -> list[tuple[str, int]]:
        def call_readdir() -> list[tuple[str, int]]:
            with os.scandir(f"/proc/self/fd/{directory.descriptor}") as entries:
                return [(entry.name, entry.inode()) for entry in entries]

        return self.record_call("readdir", call_readdir, parent=directory.inode)

    def write_and_commit(self, operation: str, file: Handle, data: bytes, use_fsync: bool, **arguments: Any) -> None:
        """Writes at the file position. The call ends with fsync, or else with close.

        With the argument `sets_times`, it sets the times before that, as tar does, and with `commit_delay` it waits
        for that many seconds. The result is the time at which the last `write` returned.
        """

        def call_write() -> float:
            written_size = os.write(file.descriptor, data)
            while written_size < len(data):
                written_size += os.write(file.descriptor, data[written_size:])
            write_end = time.time()
            time.sleep(arguments.get("commit_delay", 0))
            if arguments.get("sets_times"):
                os.utime(file.descriptor, (1, 1))
            if use_fsync:
                os.fsync(file.descriptor)
            else:
                self._descriptors.remove(file.descriptor)
                os.close(file.descriptor)
            return write_end

        self.record_call(operation, call_write, inode=file.inode, **arguments)

    def read_file(
        self, operation: str, parent: Handle, name: str, decode: Callable[[bytes], Any], pauses: Sequence[float] = ()
    ) -> None:
        """Reads the whole file, and again through the same descriptor after each of `pauses`, which are in seconds."""
        open_time = time.time()
        file = self.open_file(parent, name)

        def call_read() -> Any:
            return decode(b"".join(iter(lambda: os.read(file.descriptor, 1 << 20), b"")))

        for pause in (0, *pauses):
            time.sleep(pause)
            os.lseek(file.descriptor, 0, os.SEEK_SET)
            self.record_call(operation, call_read, inode=file.inode, open_time=open_time)
        self._descriptors.remove(file.descriptor)
        os.close(file.descriptor)

    def read_immutable_file(self, parent: Handle, name: str) -> None:
        self.read_file("read_whole", parent, name, lambda data: [len(data), content.compute_digest(data)])

    def run_firn(self, *command: str) -> dict[str, Any]:
        """Runs in the root directory. Returns the exit `status`, the `output` as JSON lines, and the `errors`."""
        assert self._root
        directory = f"/proc/{os.getpid()}/fd/{self._root.descriptor}"

        def run_command() -> dict[str, Any]:
            options: dict[str, Any] = {"capture_output": True, "text": True, "timeout": COMMAND_TIMEOUT}
            try:
                result = subprocess.run([self._executable, *command], cwd=directory, **options)
            except subprocess.TimeoutExpired:
                return {"status": None, "output": [], "errors": [f"no exit within {COMMAND_TIMEOUT} s"]}
            lines = [result.stdout] if command[0] in ("status", "fsck") else result.stdout.splitlines()
            output = [json.loads(line) for line in lines if line and "--json" in command]
            return {"status": result.returncode, "output": output, "errors": result.stderr.splitlines()}

        return self.record_call("firn", run_command, command=command)
