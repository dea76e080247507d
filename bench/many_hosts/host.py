"""Runs the servers, mounts and bursts of one host of a large run, and merges the results. See docs/scale.md."""

import argparse
import sys
from pathlib import Path

from bursts import BURSTS, run_bursts
from processes import ROLES, Host, start_mounts, start_servers, stop_processes, write_config
from report import print_report
from sampler import record_samples


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--firn", type=Path, default=Path("firn"), help="the firn executable")
    parser.add_argument("--config", type=Path, default=Path("firn.toml"), help="the cluster's configuration")
    parser.add_argument("--output", type=Path, default=Path("results"), help="directory for this host's results")
    commands = parser.add_subparsers(dest="command", required=True)

    command = commands.add_parser("configure", help="write the configuration and certificates, for all hosts")
    for role in ROLES:
        command.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST:PORT")
    command.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="cluster keys, in TOML")

    command = commands.add_parser("serve", help="start this host's servers that are not running")
    command.add_argument("--host", required=True, help="as in the addresses of the configuration")
    command.add_argument("--data-directory", type=Path, required=True)
    command.add_argument("--metrics-port-offset", type=int, default=2000, help="added to each node's port")

    command = commands.add_parser("mount", help="start mounts at DIRECTORY/0, DIRECTORY/1, ...")
    command.add_argument("directory", type=Path)
    command.add_argument("--count", type=int, required=True)
    command.add_argument("--start-time", type=float, default=0, help="in Unix seconds")
    command.add_argument("--metrics-addresses", nargs="+", default=[], help="of the first mounts, as a sample")

    command = commands.add_parser("stop", help="stop this host's processes")
    command.add_argument("role", choices=("mount", *ROLES), nargs="+")

    commands.add_parser("sample", help="record this host's counters until the process is ended")

    command = commands.add_parser("burst", help="run bursts together with the other hosts")
    command.add_argument("names", choices=BURSTS, nargs="+")
    command.add_argument("--job", required=True, help="name of a new directory; the same on all hosts")
    command.add_argument("--mount", type=Path, nargs="+", required=True, help="equally many on each host")
    command.add_argument("--host-index", type=int, required=True)
    command.add_argument("--host-count", type=int, required=True)

    command = commands.add_parser("report", help="merge the output directories of all hosts into Markdown tables")
    command.add_argument("directories", type=Path, nargs="+")
    command.add_argument("--network-process", help="command name of a process whose CPU time counts as sending")
    command.add_argument("--interface", help="the network interface; default: the one with the most packets")
    return parser.parse_args()


def main() -> int:
    options = parse_arguments()
    host = Host(options.firn, options.config, options.output)
    match options.command:
        case "configure":
            write_config(options.firn, options.config, {role: getattr(options, role) for role in ROLES}, options.set)
        case "serve":
            start_servers(host, options.host, options.data_directory, options.metrics_port_offset)
        case "mount":
            start_mounts(host, options.directory, options.count, options.start_time, options.metrics_addresses)
        case "stop":
            for role in options.role:
                stop_processes(options.output, role)
        case "sample":
            record_samples(options.output)
        case "burst":
            options.output.mkdir(parents=True, exist_ok=True)
            hosts, path = (options.host_index, options.host_count), options.output / f"{options.job}.json"
            return 0 if run_bursts(options.names, options.job, options.mount, hosts, path) else 1
        case "report":
            return 0 if print_report(options.directories, options.network_process, options.interface) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
