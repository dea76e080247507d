"""The load generator on the client library."""

import json
import subprocess

from support.cluster import format_options


class ClientLoad:
    """A running `client_load` subcommand. Keyword arguments are its options."""

    def __init__(self, cluster, subcommand, **options):
        self._report_path = cluster.scratch_directory / f"client-load-{options.get('part', 0)}.json"
        arguments = format_options(options | {"config": cluster.directory / "firn.toml", "json": self._report_path})
        command = [cluster.binary_directory / "client_load", subcommand, *arguments]
        self._process = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def wait_for_phase(self, name):
        assert self._process.stdout.readline() == f"{name}\n"

    def send_command(self, command):
        print(command, file=self._process.stdin, flush=True)

    def wait_for_report(self, expected_exit_status=0):
        output, _ = self._process.communicate()
        print(output)
        assert self._process.returncode == expected_exit_status
        return json.loads(self._report_path.read_text())


def run_phase(loads, name, command=""):
    """Runs the phase `name` in all of `loads` at once."""
    for load in loads:
        load.send_command(command)
    for load in loads:
        load.wait_for_phase(name)
