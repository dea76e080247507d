"""Shell commands give the same output and files on resident and released data as in a local directory."""

import hashlib
import os
import stat
import subprocess
from pathlib import Path

import pytest

from support.files import KIB, MIB, list_regular_files, write_file
from support.marks import KERNEL_VERSION
from support.waiting import map_in_parallel

pytestmark = pytest.mark.xdist_group("ordinary_programs")

PROGRAM_DIRECTORY = Path(__file__).parents[1] / "programs"
FILE_TIME = 1_600_000_000
COMMAND_TIMEOUT = 120
CREATE_FILES = """
seq 40000 | rev >text.txt
sqlite3 database.db 'create table numbers as select value, hex(value) as digits from generate_series(1, 9000)'
cp /bin/echo tool
ln -s first.bin tree/symlink
ln tree/first.bin tree/nested/link.bin
"""
CREATE_REPOSITORY = """
git init --quiet && git add text.txt tree && git commit --quiet -m first && git gc --quiet
git add data.bin && git commit --quiet -m second && rm -r .git/hooks
"""
# Each command has its own files, so its first access to each of them meets released data.
COMMANDS = {
    "stat": "stat data.bin >/dev/null; stat -c '%n %s %a %h %F %Y' *.* tree/*.bin; readlink tree/symlink",
    "ls": "ls -R; ls -l *.* tree/*.bin; du --apparent-size -b *.*; du . >/dev/null; df . >/dev/null",
    "cat": "cat text.txt; cat data.bin tool >joined; cat database.db >>joined; cat tree/first.bin | md5sum",
    "cp": "cp data.bin copy.bin; cp -a tree copied; cp text.txt database.db; stat -c %Y copied/first.bin",
    "cp_to_local_disk": 'cp -r . "$TMPDIR/copy"; diff -r . "$TMPDIR/copy"',
    "mv": 'mv data.bin tree; mv text.txt database.db; mv tree "$TMPDIR"; mv "$TMPDIR/tree" moved',
    "rm_and_ln": "ln data.bin link; ln -s link symlink; rm data.bin; rm -r tree; cmp link symlink; cksum symlink",
    "install": "install -m 750 tool installed; ./installed copied; ./tool original; mkdir -p a/b; rmdir -p a/b",
    "dd": "dd if=data.bin of=copy skip=700 count=900 status=none; dd if=tool of=text.txt conv=notrunc status=none",
    "head_and_tail": "head text.txt; tail -c 70000 data.bin | md5sum; tail database.db | md5sum; od -j 9000 -N 9 tool",
    "text_tools": "sort text.txt | uniq | tail; tac data.bin | md5sum; wc database.db; wc -c tool; split -b 9000 tool",
    "checksums": "sha256sum data.bin; cksum text.txt; base64 tool | md5sum; cmp -l database.db tree/first.bin | wc",
    "truncate": "truncate -s 700000 data.bin; truncate -s +5000 text.txt; : >tool; echo line | tee -a database.db",
    "touch": "chmod -R g+w .; touch -r data.bin new; touch text.txt; find . -type f -newer new; shred -zu tool",
    "grep_and_sed": "grep -rc 123 . | sort; sed -i s/1/x/ text.txt; awk 'END {print NR}' text.txt",
    "find": r"find . -type f -size +100k -exec md5sum {} + | sort; find tree -name '*.bin' -delete; find . | sort",
    "tar": "tar --sort=name -Scf packed.tar *.* tree; mkdir out; tar -xf packed.tar -C out; rm packed.tar; gzip tool",
    "rsync": "rsync -aH tree/ copied; rsync --no-whole-file data.bin text.txt; rsync -c --inplace tool database.db",
    "git": """
        git status --short; git log --stat --format=%H; git fsck; git clone --quiet --no-hardlinks . "$TMPDIR/clone"
        echo line >>text.txt; git commit --quiet -am third; git checkout --quiet HEAD~2; git gc --quiet
        git log --all --format=%H; rm -r .git""",
    "sqlite": """sqlite3 database.db 'select sum(value) from numbers; delete from numbers where value % 3 = 0' vacuum \
        'pragma integrity_check'""",
    "sqlite_wal": """sqlite3 database.db 'pragma journal_mode=wal' 'pragma mmap_size=9999999' \
        'update numbers set value = -value' 'select sum(value) from numbers' 'pragma integrity_check'""",
    "python": f"/usr/bin/python3 {PROGRAM_DIRECTORY}/copy_files.py",
    "node": f"node {PROGRAM_DIRECTORY}/copy_files.js",
    "java": "java CopyFiles",
    "go": "copy_files_go",
    "rust": "copy_files_rust",
}


def run_shell(script, directory, environment):
    """Returns the output of `script`, every command of which must succeed."""
    command = ["bash", "-ec", script]
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, timeout=COMMAND_TIMEOUT)
    assert result.returncode == 0, f"exit status {result.returncode} in {directory}: {result.stderr[-2000:]}"
    return result.stdout.splitlines(), result.stderr


def describe_entry(path):
    status = path.lstat()
    if stat.S_ISREG(status.st_mode):
        return status.st_mode, status.st_nlink, status.st_size, hashlib.sha256(path.read_bytes()).hexdigest()
    return status.st_mode, path.is_symlink() and os.readlink(path)


def describe_tree(directory):
    return {str(path.relative_to(directory)): describe_entry(path) for path in directory.rglob("*")}


def rewrite_start(source, destination):
    """Makes the first third of the released file `destination` resident, with the same content and times."""
    status = source.stat()
    with open(os.open(destination, os.O_WRONLY), "wb") as file:
        file.write(source.read_bytes()[: status.st_size // 3])
    os.utime(destination, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """Has the compiled programs on its PATH."""
    output_directory = tmp_path_factory.mktemp("programs")
    variables = os.environ | {
        "PATH": f"{output_directory}:{os.environ['PATH']}",
        "CLASSPATH": str(output_directory),
        "GOCACHE": str(output_directory / "go-cache"),
        "GIT_CONFIG_GLOBAL": os.devnull,
        "LC_ALL": "C",
    }
    for role in ("AUTHOR", "COMMITTER"):
        variables |= {f"GIT_{role}_{key}": "test" for key in ("NAME", "EMAIL")} | {f"GIT_{role}_DATE": f"{FILE_TIME} Z"}
    builds = [
        f"go build -o copy_files_go {PROGRAM_DIRECTORY}/copy_files.go",
        f"rustc -o copy_files_rust {PROGRAM_DIRECTORY}/copy_files.rs",
        f"javac -d . {PROGRAM_DIRECTORY}/CopyFiles.java",
    ]
    map_in_parallel(lambda build: run_shell(build, output_directory, variables), builds)
    return variables


@pytest.fixture(scope="module")
def input_directory(tmp_path_factory, environment):
    """Has a local subdirectory for each command."""
    template = tmp_path_factory.mktemp("template")
    (template / "tree/nested").mkdir(parents=True)
    for name, size in {"data.bin": MIB + 123, "tree/first.bin": 150 * KIB, "tree/nested/small": 100}.items():
        write_file(template / name, size)
    run_shell(CREATE_FILES, template, environment)
    for path in list_regular_files(template):
        os.utime(path, (FILE_TIME, FILE_TIME))
    root = tmp_path_factory.mktemp("input")
    for name in COMMANDS:
        subprocess.run(["cp", "-a", template, root / name], check=True)
    run_shell(CREATE_REPOSITORY, root / "git", environment)
    return root


@pytest.fixture(scope="module", params=["resident", "released", "partly_released"])
def residency(request, shared_cluster, input_directory):
    """The name of a copy of `input_directory` in that state, which the second mount has not used yet."""
    root = shared_cluster.mounts[0] / request.param
    root.mkdir()
    map_in_parallel(lambda path: subprocess.run(["cp", "-a", path, root], check=True), input_directory.iterdir())
    if request.param == "resident":
        return request.param
    shared_cluster.archive_and_release(root)
    if request.param == "partly_released":
        sources = [path for path in list_regular_files(input_directory) if os.access(path, os.W_OK)]
        map_in_parallel(lambda path: rewrite_start(path, root / path.relative_to(input_directory)), sources)
    assert all(state["released"] for state in shared_cluster.list_states(*root.glob("*/data*")))
    return request.param


@pytest.mark.parametrize("name", COMMANDS)
def test_command_gives_same_result_as_in_local_directory(
    shared_cluster, input_directory, residency, environment, tmp_path, name
):
    def run_command(directory, label):
        (tmp_path / label).mkdir()
        return run_shell(COMMANDS[name], directory, environment | {"TMPDIR": str(tmp_path / label)})

    if name in ("python", "java") and residency != "resident" and KERNEL_VERSION < (6, 6):
        # MAP_SHARED of a released file fails with ENODEV there. The programs' other files stay released.
        shared_cluster.run_firn("hsm", "restore", "--wait", shared_cluster.mounts[0] / residency / name / "text.txt")
    local_directory = tmp_path / name
    subprocess.run(["cp", "-a", input_directory / name, local_directory], check=True)
    expected_output = run_command(local_directory, "local")
    assert run_command(shared_cluster.mounts[1] / residency / name, "mounted") == expected_output
    assert describe_tree(shared_cluster.mounts[0] / residency / name) == describe_tree(local_directory)
