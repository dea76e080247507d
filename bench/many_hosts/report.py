"""Prints where the time of a run went, as Markdown tables."""

import collections
import statistics
from collections.abc import Iterable
from pathlib import Path

from results import HostResults, Latencies, Phase, merge_phases

OPERATIONS = ("stat", "create", "rename", "unlink", "all", "start_delay")
COORDINATION_PHASES = ("start", "handover", "before load", "before restore")
SHARES = ("computing", "sending", "disk", "stolen", "waiting")

Counters = dict[str, float]


def print_table(title: str, header: Iterable[str], rows: list[list[str]]) -> None:
    columns = list(header)
    if rows:
        print(f"\n## {title}\n")
        for row in (columns, ["---"] * len(columns), *rows):
            print("|", " | ".join(row), "|")


def format_number(value: float) -> str:
    return f"{value:,.{2 if value < 1 else 1 if value < 100 else 0}f}"


def select_counters(counters: Counters, kind: str) -> Counters:
    return {name.partition("/")[2]: value for name, value in counters.items() if name.startswith(f"{kind}/")}


def add_counters(all_counters: Iterable[Counters]) -> Counters:
    total: Counters = collections.defaultdict(float)
    for counters in all_counters:
        for name, value in counters.items():
            total[name] += value
    return total


def format_parts(parts: Counters, factor: float) -> str:
    """Returns the sum of `parts`, and those that are at least 2% of it."""
    total = sum(parts.values())
    large_parts = sorted((part for part in parts.items() if part[1] > total / 50), key=lambda part: -part[1])
    listing = ", ".join(f"{name} {format_number(value * factor)}" for name, value in large_parts)
    return f"{format_number(total * factor)}: {listing}" if parts else ""


class Report:
    def __init__(self, hosts: list[HostResults], network_process: str | None, interface: str | None) -> None:
        self._hosts, self._network_process, self._interface = hosts, network_process, interface
        self._phases = [phase for phase in merge_phases(hosts) if phase.name not in COORDINATION_PHASES]

    def _compute_shares(self, counters: Counters) -> list[float]:
        """Returns the percentages of the cores' time, in the order of SHARES."""
        cpu = collections.defaultdict(float, select_counters(counters, "cpu"))
        total = sum(cpu.values()) or 1
        sending = cpu["irq"] + cpu["softirq"] + counters.get(f"process/{self._network_process}", 0)
        others = [sending, cpu["iowait"], cpu["steal"], cpu["idle"]]
        return [100 * max(0, seconds) / total for seconds in (total - sum(others), *others)]

    def _count_packets(self, counters: Counters) -> float:
        packets = select_counters(counters, "packets")
        return packets.get(self._interface, 0) if self._interface else max(packets.values(), default=0)

    def _describe_host(self, host: HostResults, phase: Phase) -> str:
        shares = self._compute_shares(host.compute_increases(phase.start_time, phase.end_times[host]))
        return f"{host.name}: {100 - shares[2] - shares[3] - shares[4]:.0f}% busy, {shares[3]:.0f}% stolen"

    def print_phases(self) -> None:
        rows = []
        for phase in self._phases:
            durations = [format_number(phase.get_end_time(share) - phase.start_time) for share in (0.5, 0.9, 1)]
            hosts = sorted(phase.end_times, key=phase.end_times.__getitem__)
            descriptions = [self._describe_host(host, phase) for host in (hosts[len(hosts) // 2], hosts[-1])]
            rows.append([phase.name, *durations, *descriptions, str(len(phase.errors))])
        header = ("Phase", "50%", "90%", "Last", "Median host", "Last host", "Errors")
        print_table("Seconds until the client hosts had finished", header, rows)

    def print_latencies(self) -> None:
        rows = []
        for phase in filter(lambda phase: phase.steps, self._phases):
            steps = list(phase.steps.values())
            latencies = [Latencies([step[name] for step in steps]) for name in OPERATIONS]
            rows.append(
                [
                    phase.name + ("" if steps[0]["is_during_restore"] else ", no restore"),
                    "yes" if steps[0]["is_held"] else "no",
                    f"{sum(step['achieved_rate'] for step in steps):,.0f}",
                    *(" / ".join(format_number(item.get_quantile(q)) for q in (0.5, 0.99)) for item in latencies),
                    format_number(max(step["slowest_call_ms"] for step in steps)),
                    f"{sum(step['dropped_count'] for step in steps):,}",
                ]
            )
        header = ("Step", "Held", "Served/s", *OPERATIONS, "Slowest call", "Dropped")
        print_table("Latency in ms from the scheduled arrival, p50 / p99", header, rows)

    def print_shares(self) -> None:
        rows = []
        for phase in self._phases:
            # A phase of one host ends at once on the others.
            end_time = phase.get_end_time(0.9 if phase.get_end_time(0.9) > phase.start_time + 0.5 else 1)
            duration = end_time - phase.start_time
            for role in sorted({host.role for host in self._hosts}):
                hosts = [host for host in self._hosts if host.role == role]
                increases = [item for host in hosts if (item := host.compute_increases(phase.start_time, end_time))]
                if not increases:
                    continue
                packet_rates = [self._count_packets(counters) / duration for counters in increases]
                row = [phase.name, role, *(f"{share:.0f}" for share in self._compute_shares(add_counters(increases)))]
                row.append(f"{statistics.median(packet_rates):,.0f} / {max(packet_rates):,.0f}")
                network_times = [counters.get(f"process/{self._network_process}", 0) for counters in increases]
                row.append(f"{100 * max(network_times) / duration:.0f}")
                for kind in ("thread", "disk"):
                    times = [seconds for counters in increases for seconds in select_counters(counters, kind).values()]
                    row.append(f"{100 * max(times) / duration:.0f}" if times else "")
                rows.append(row)
        header = ("Phase", "Hosts", *SHARES, "Packets/s, median / most", "Busiest network process", "thread", "disk")
        print_table("Percent of the cores' time, until 90% of the client hosts had finished", header, rows)

    def print_costs(self) -> None:
        """The mounts' own counters are scaled up from those that serve metrics."""
        rows = []
        sampled_count = sum(host.sampled_mount_count for host in self._hosts)
        for phase in self._phases:
            increases = {host: host.compute_increases(phase.start_time, phase.get_end_time(1)) for host in self._hosts}
            total = add_counters(increases.values())
            latencies = Latencies([step["all"] for step in phase.steps.values()]) if phase.steps else None
            factor = 1 / max(latencies.count if latencies else phase.mount_count, 1)
            mount_factor = factor * phase.mount_count / max(sampled_count, 1)
            client_packets = sum(
                self._count_packets(counters) for host, counters in increases.items() if host.mount_count
            )
            counts = select_counters(total, "meta_server_count")
            lines = {
                "FUSE requests": format_parts(select_counters(total, "mount_fuse"), mount_factor),
                "Metadata RPCs": format_parts(counts, factor),
                "Storage RPCs": format_parts(select_counters(total, "data_server_count"), factor),
                "Packets of client hosts": format_number(client_packets * factor),
                "CPU us": format_parts(select_counters(total, "process"), factor * 1e6),
                "Mean ms of an RPC, at the mount / in the server": ", ".join(
                    f"{method} {format_number(1000 * total[f'mount_caller_sum/{method}'] / count)} / "
                    f"{format_number(1000 * total[f'meta_server_sum/{method}'] / counts[method])}"
                    for method, count in select_counters(total, "mount_caller_count").items()
                    if count >= 1 and counts.get(method, 0) > sum(counts.values()) / 50
                ),
                "Mean latency in ms": format_number(latencies.get_mean()) if latencies else "",
            }
            rows += [[phase.name, name, text] for name, text in lines.items() if text and total]
        print_table("Costs for each operation of a step, or else for each mount", ("Phase", "Counter", "Value"), rows)

    def print_findings(self) -> bool:
        """Returns whether every host passed."""
        runs = collections.defaultdict(list)
        for host in self._hosts:
            for name, document in host.documents.items():
                if "passed" in document:
                    runs[name].append(document)
        rows = []
        errors = [error for phase in self._phases for error in phase.errors]
        for name, documents in sorted(runs.items()):
            restore = next((document["restore"] for document in documents if "restore" in document), None)
            counts = (
                documents[0]["held_rate"],
                sum(document["verification"]["file_count"] for document in documents),
                sum(document["wrong_answer_count"] for document in documents),
                sum(failure["count"] for document in documents for failure in document["failed_calls"]),
            )
            times = f"{restore['duration_seconds']:.1f} / {restore['limit_seconds']:.1f}" if restore else ""
            rows.append([name, *(f"{count:,.0f}" for count in counts), times])
            errors += [example for document in documents for example in document["wrong_answer_examples"]]
            if not all(document["passed"] for document in documents):
                errors.append(f"{name} failed on a host")
            if len(documents) != documents[0]["options"]["host_count"]:
                errors.append(f"{name} has results of only {len(documents)} hosts")
        header = ("Run", "Held/s", "Verified files", "Wrong answers", "Failed calls", "Restore s / limit")
        print_table("Results", header, rows)
        print("", *errors[:20], "FAILED" if errors else "PASSED", sep="\n")
        return not errors


def print_report(directories: list[Path], network_process: str | None, interface: str | None) -> bool:
    """Returns whether every host passed."""
    report = Report([HostResults(directory) for directory in directories], network_process, interface)
    report.print_phases()
    report.print_latencies()
    report.print_shares()
    report.print_costs()
    return report.print_findings()
