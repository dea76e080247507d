"""Records the counters of one host each second. All values only grow, and times are in seconds."""

import collections
import contextlib
import gzip
import json
import os
import re
import time
import urllib.request
from pathlib import Path

from processes import read_process_records

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
RPC_PATTERN = re.compile(r'^firn_rpc_duration_seconds_(count|sum)\{.*method="(\w+)".*side="(\w+)".*\} (\S+)', re.M)
FUSE_PATTERN = re.compile(r'^firn_fuse_requests_total\{opcode="(\w+)".*\} (\S+)', re.M)

Counters = collections.defaultdict[str, float]


def add_machine_counters(counters: Counters) -> None:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters.update({f"cpu/{name}": int(count) * TICK_SECONDS for name, count in zip(CPU_FIELDS, ticks, strict=False)})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        counters[f"bytes/{name}"] = int(fields[0]) + int(fields[8])
        counters[f"packets/{name}"] = int(fields[1]) + int(fields[9])
    for line in Path("/proc/diskstats").read_text().splitlines():
        fields = line.split()
        if busy_ms := int(fields[12]):
            counters[f"disk/{fields[2]}"] = busy_ms / 1000


def read_cpu_times(directory: str) -> dict[int, tuple[str, float]]:
    """Returns the command name and CPU time of each process or thread in `directory`, by its id."""
    times = {}
    for identifier in filter(str.isdigit, os.listdir(directory)):
        with contextlib.suppress(OSError), open(f"{directory}/{identifier}/stat") as file:
            name, _, rest = file.read().partition("(")[2].rpartition(")")
            times[int(identifier)] = (name, sum(map(int, rest.split()[11:13])) * TICK_SECONDS)
    return times


def read_metrics(address: str) -> Counters:
    counters: Counters = collections.defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{address}/metrics", timeout=3).read().decode()
    for kind, method, side, value in RPC_PATTERN.findall(text):
        counters[f"{side}_{kind}/{method}"] += float(value)
    for opcode, value in FUSE_PATTERN.findall(text):
        counters[f"fuse/{opcode}"] += float(value)
    return counters


class Sampler:
    """Adds up the increases of each process, so that no counter falls when one exits."""

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self._totals: Counters = collections.defaultdict(float)
        self._last_values: dict[tuple[int, str], float] = {}

    def read_sample(self) -> dict[str, float]:
        self._totals["time"] = time.time()
        add_machine_counters(self._totals)
        records = read_process_records(self._output_directory)
        roles = {pid: name.rpartition("-")[0] for name, (pid, _) in records.items()}
        for pid, (command, seconds) in read_cpu_times("/proc").items():
            owner = "sampler" if pid == os.getpid() else roles.get(pid, command.partition("/")[0])
            self._add_increase(pid, "", f"process/{owner}", seconds)
        for name, (pid, metrics_address) in records.items():
            with contextlib.suppress(OSError):
                if roles[pid] == "meta":
                    for thread, (command, seconds) in read_cpu_times(f"/proc/{pid}/task").items():
                        self._add_increase(thread, "thread", f"thread/{name} {command} {thread}", seconds)
                for key, value in read_metrics(metrics_address).items() if metrics_address else ():
                    self._add_increase(pid, key, f"{roles[pid]}_{key}", value)
        return {name: round(value, 3) for name, value in self._totals.items() if value}

    def _add_increase(self, identifier: int, source: str, name: str, value: float) -> None:
        self._totals[name] += max(0, value - self._last_values.get((identifier, source), 0))
        self._last_values[identifier, source] = value


def record_samples(output_directory: Path) -> None:
    """Runs until the process is ended."""
    output_directory.mkdir(parents=True, exist_ok=True)
    sampler = Sampler(output_directory)
    with gzip.open(output_directory / f"samples-{time.time():.0f}.jsonl.gz", "wt") as file:
        while True:
            print(json.dumps(sampler.read_sample()), file=file, flush=True)
            time.sleep(1 - time.time() % 1)
