"""Delays, drops and rate-limits the packets of one process. Not every kernel has netem.

As a program, inside the cluster's network namespace, it routes those packets through a TUN device of its own until its
standard input closes. Its arguments are an nftables match, the delay in seconds, the bits per second and the loss rate.
"""

import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from pathlib import Path

DEVICE = "slow0"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_SIZE = 65535
# As the queue of a switch: a packet that would wait longer for the link is dropped.
MAX_QUEUE_SECONDS = 0.5


def run_commands(*commands):
    for command in commands:
        subprocess.run(command, shell=True, check=True)


def create_device():
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN_WITHOUT_HEADER))
    for name, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
        for device in ("all", DEVICE):
            Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
    run_commands(
        f"ip link set {DEVICE} mtu {MAX_PACKET_SIZE} txqueuelen 10000 up",
        f"ip route add 127.0.0.0/8 dev {DEVICE} table 100",
        "ip rule add preference 2 lookup local && ip rule delete preference 0",
        "ip rule add preference 1 fwmark 1 lookup 100",
    )
    return descriptor


def relay_packets(descriptor, delay, bits_per_second, loss_rate):
    """Returns the number of packets that were read."""
    queue = collections.deque()
    link_free_time = packet_count = 0
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        readable, _, _ = select.select([descriptor, sys.stdin], [], [], timeout)
        now = time.monotonic()
        if sys.stdin in readable:
            return packet_count
        if readable:
            packet = os.read(descriptor, MAX_PACKET_SIZE)
            packet_count += 1
            if random.random() >= loss_rate and link_free_time < now + MAX_QUEUE_SECONDS:
                link_free_time = max(link_free_time, now) + 8 * len(packet) / bits_per_second
                queue.append((link_free_time + delay, packet))
        while queue and queue[0][0] <= now:
            os.write(descriptor, queue.popleft()[1])


def main():
    assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), "needs its own namespace"
    descriptor = create_device()
    chain = f"chain output {{ type route hook output priority 0; {sys.argv[1]} meta mark set 1; }}"
    run_commands(f"nft 'table ip slow_link {{ {chain}; }}'")
    print("ready", flush=True)
    packet_count = relay_packets(descriptor, *map(float, sys.argv[2:]))
    run_commands(
        "nft delete table ip slow_link",
        "ip rule add preference 0 lookup local && ip rule delete preference 2 && ip rule delete preference 1",
    )
    assert packet_count > 0, "no packet was slowed"


if __name__ == "__main__":
    main()
