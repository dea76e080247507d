"""execve and an overlay's copy-up wait for released data."""

import shutil
import subprocess
import sys

from support.files import assert_same_bytes, write_file
from support.marks import requires_root
from support.processes import get_thread_states
from support.waiting import wait_until

pytestmark = requires_root

APPEND_THROUGH_OVERLAY = """
mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" merged
echo tail >>merged/file
"""
# One thread faults on a released mapping when it gets input, while the other is in execve.
FAULT_DURING_EXECVE = """
import ctypes, mmap, os, signal, sys, threading
libc = ctypes.CDLL(None)  # Its calls release the interpreter's lock.
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, os.open(sys.argv[2], os.O_RDONLY), 0)
threading.Thread(target=lambda: (os.read(0, 1), libc.strnlen(ctypes.c_void_p(address), 1)), daemon=True).start()
libc.signal(signal.SIGBUS, ctypes.cast(libc.pause, ctypes.c_void_p))
libc.execv(sys.argv[1].encode(), (ctypes.c_char_p * 2)(b"true", None))
"""
READ_MAPPING = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]"


def test_partly_released_program_runs(shared_cluster, directory):
    program = directory / "echo"
    shutil.copy("/bin/echo", program)
    header = program.read_bytes()[:4096]
    shared_cluster.archive_and_release(program)
    with program.open("r+b") as file:
        file.write(header)
    assert subprocess.check_output([program, "hello"], timeout=60) == b"hello\n"


def test_overlay_copies_a_released_file_up(shared_cluster, directory, tmp_path):
    content = write_file(directory / "file", 200_000)
    shared_cluster.archive_and_release(directory / "file")
    for name in ("upper", "work", "merged"):
        (tmp_path / name).mkdir()
    command = ["unshare", "--mount", "sh", "-ec", APPEND_THROUGH_OVERLAY, "-", directory]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=60)
    assert_same_bytes((tmp_path / "upper/file").read_bytes(), content + b"tail\n")


def test_waiting_execve_does_not_fail_the_page_faults_of_other_processes(cluster):
    program, table, other_file = (cluster.mounts[0] / name for name in ("program", "table", "other"))
    shutil.copy("/bin/true", program)
    for path in (table, other_file):
        write_file(path, 100_000)
    cluster.archive_and_release(program, table, other_file)
    with cluster.pause_archive():
        launcher = cluster.spawn(sys.executable, "-c", FAULT_DURING_EXECVE, program, table, stdin=subprocess.PIPE)
        cluster.wait_until_restoring(program)
        launcher.stdin.write(b"x")
        launcher.stdin.flush()
        cluster.wait_until_restoring(table)
        reader = cluster.spawn(sys.executable, "-c", READ_MAPPING, other_file)
        wait_until(lambda: reader.poll() is not None or get_thread_states(reader.pid) == ["t"], "the reader's fault")
    assert reader.wait(60) == 0
    launcher.kill()
    launcher.wait(60)
