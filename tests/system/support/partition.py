"""Network partitions and slow links between the processes of one cluster."""

import contextlib
import os
import subprocess
import sys

from support import slow_link
from support.waiting import wait_until

# Packet filters cannot match a PID, but they can match the group of the process that opened a socket.
ISOLATED_GID = 60100


def create_network_namespace(cluster):
    """Makes `cluster`, which must not be running, use a private loopback interface and packet filter."""
    holder = cluster.spawn("unshare", "--net", "sleep", "infinity")
    namespace = f"/proc/{holder.pid}/ns/net"
    wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), "a new network namespace")
    cluster.launcher = ["nsenter", f"--net={namespace}"]
    subprocess.run([*cluster.launcher, "ip", "link", "set", "lo", "up"], check=True)


def restart_isolatable(cluster, process):
    """Restarts the cluster so that `cut_off` can isolate `process`."""
    cluster.stop_all()
    cluster.start(process, group=ISOLATED_GID)
    cluster.start_all()


def start_isolatable(cluster, process_name):
    """Starts the stopped `cluster` in a network namespace, so that `cut_off` can isolate the process `process_name`."""
    create_network_namespace(cluster)
    cluster.start_all()
    restart_isolatable(cluster, cluster.get_process(process_name))


def get_port(server):
    return server.address.rpartition(":")[2]


def cut_off(cluster, process):
    """Silently drops all that `process` sends, and all that is sent to its address."""
    assert os.stat(f"/proc/{process.pid}").st_gid == ISOLATED_GID
    rules = [f"meta skgid {ISOLATED_GID} counter drop"]
    if process.address:
        rules.append(f"tcp dport {get_port(process)} counter drop")
    return drop_packets(cluster, rules)


def cut_off_from_group(cluster, server):
    """Silently drops what the processes of ISOLATED_GID send to `server`."""
    return drop_packets(cluster, [f"meta skgid {ISOLATED_GID} tcp dport {get_port(server)} counter drop"])


def slow_down_link(cluster, process, delay=0.0, bits_per_second=float("inf"), loss_rate=0.0, is_inbound=False):
    """Applies to all that `process` sends, or else to all that is sent to its address."""
    group_id = os.stat(f"/proc/{process.pid}").st_gid
    assert group_id >= ISOLATED_GID, "the process needs a group id of its own"
    match = f"tcp dport {get_port(process)}" if is_inbound else f"meta skgid {group_id}"
    return slow_down_packets(cluster, match, delay, bits_per_second, loss_rate)


@contextlib.contextmanager
def slow_down_packets(cluster, match, delay=0.0, bits_per_second=float("inf"), loss_rate=0.0):
    """The packets that the nftables expression `match` selects share one slow link."""
    command = [*cluster.launcher, sys.executable, slow_link.__file__, match, delay, bits_per_second, loss_rate]
    relay = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert relay.stdout.readline() == "ready\n"
    yield
    relay.communicate()
    assert relay.returncode == 0


@contextlib.contextmanager
def drop_packets(cluster, rules):
    chain = "chain output { type filter hook output priority 0; " + "; ".join(rules) + "; }"
    assert cluster.launcher, "the packet filter of the machine must stay untouched"
    nft = [*cluster.launcher, "nft"]
    subprocess.run([*nft, f"table inet partition {{ {chain}; }}"], check=True)
    yield
    counters = subprocess.run([*nft, "list ruleset"], check=True, capture_output=True, text=True).stdout
    assert "packets 0 " not in counters.partition("skgid")[2].splitlines()[0], "no packet was dropped"
    subprocess.run([*nft, "delete table inet partition"], check=True)
