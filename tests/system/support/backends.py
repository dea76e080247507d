"""Archive back ends for a cluster, with faults. Each has `options` for `firn cluster up`."""

import contextlib
import re
from pathlib import Path

from support.s3 import S3Backend

EXAMPLE_SCRIPT = Path(__file__).parents[3] / "deploy/archive-directory.sh"
WRAPPER = """#!/bin/sh
export FIRN_ARCHIVE_DIRECTORY={directory}/objects FIRN_IMPORT_DIRECTORY={directory}/site
echo "$*" >>{directory}/calls || exit 1
[ ! -e {directory}/down ] || {{ echo "the library is offline" >&2; exit 1; }}
[ ! -e {directory}/hook ] || . {directory}/hook
while [ "$1" = get ] && [ -e "{directory}/held-$2" ]; do sleep 0.1; done
case "$1 $2" in
  stat*.volume) [ ! -e {directory}/slow-stat ] || sleep 0.7 ;;
  get*.volume) [ ! -e {directory}/abort-get ] || {{ echo x >"${{3%/*}}/.${{3##*/}}.part"; exit 1; }} ;;
  list*) [ ! -e {directory}/short-list ] || {{ {script} list | grep -v '\\.'; exit; }} ;;
esac
exec {script} "$@"
"""


def list_volume_objects(backend, node_name):
    """Without the identity object of the volumes, which has their suffix."""
    return [name for name in backend.list_objects(node_name) if re.fullmatch(r"[0-9a-f]+\.volume", name)]


def write_script(path, text):
    path.write_text(text)
    path.chmod(0o755)
    return path


class CommandBackend:
    """The example script, behind a wrapper that records its calls and can fail or hold them."""

    def __init__(self, directory):
        self.directory = directory
        (directory / "objects").mkdir(parents=True)
        (directory / "site").mkdir()
        self.script = write_script(directory / "archive.sh", WRAPPER.format(directory=directory, script=EXAMPLE_SCRIPT))
        self.options = {"archive_command": self.script}

    def list_objects(self, node_name):
        return sorted(path.name for path in (self.directory / "objects" / node_name).glob("[!.]*"))

    def remove_object(self, node_name, name):
        (self.directory / "objects" / node_name / name).unlink()

    def put_site_object(self, key, content):
        path = self.directory / "site" / key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)

    def remove_site_object(self, key):
        (self.directory / "site" / key).unlink()

    def count_site_objects(self):
        return sum(path.is_file() for path in (self.directory / "site").rglob("*"))

    def count_volume_downloads(self):
        calls = map(str.split, (self.directory / "calls").read_text().splitlines())
        return sum(call[0] == "get" and call[1].endswith(".volume") for call in calls)

    def set_hook(self, shell_code):
        """Each later call runs `shell_code` first, with the call's arguments. It may exit."""
        write_script(self.directory / "hook.new", shell_code).rename(self.directory / "hook")

    @contextlib.contextmanager
    def _create_flags(self, *names):
        for name in names:
            (self.directory / name).touch()
        yield
        for name in names:
            (self.directory / name).unlink()

    def fail_all_calls(self):
        return self._create_flags("down")

    def delay_volume_stats(self):
        return self._create_flags("slow-stat")

    def abort_downloads_after_a_temporary_file(self):
        return self._create_flags("abort-get")

    def list_only_the_identity(self):
        return self._create_flags("short-list")

    def hold_downloads(self, *names):
        return self._create_flags(*(f"held-{name}" for name in names))


@contextlib.contextmanager
def attach_backend(cluster, kind):
    """Gives the stopped `cluster` a back end (command, or an S3Backend), to which it uploads each volume at once."""
    directory = cluster.scratch_directory / kind
    program_directory = cluster.binary_directory.with_name("s3-servers") / "bin"
    with contextlib.ExitStack() as stack:
        if kind == "command":
            backend = CommandBackend(directory)
        else:
            backend = stack.enter_context(contextlib.closing(S3Backend(directory, kind, program_directory)))
            backend.create_buckets()
        cluster.options = {"archive_seal_delay": "0s"} | cluster.options | backend.options
        yield backend


def set_backend_keys(cluster, **values):
    """Adds keys to each [nodes.archive] of the stopped `cluster`."""
    path = cluster.directory / "firn.toml"
    lines = "".join(f"{key} = {value}\n" for key, value in values.items())
    path.write_text(path.read_text().replace("[nodes.archive]\n", f"[nodes.archive]\n{lines}"))
