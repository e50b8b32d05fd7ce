"""Measures how long a machine takes for a tick's burst of work, and derives which machines play and their shares of the bots."""

import os
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

from layout import Json, Layout

TICK_SECONDS = 0.05
MEASUREMENT_SECONDS = 20
DATAGRAM = bytes(800)

# They take about a quarter of a tick, so a CPU has to wake for each burst, which a busy host delays.
DATAGRAMS_PER_BURST = 2500
TAIL_FRACTION = 0.05

# Fixed costs do not shrink with the bots, and a fast machine's network is no faster.
MIN_WEIGHT, MAX_WEIGHT = 0.4, 1.1


def time_bursts(start: float, cpu: int) -> list[float]:
    """Returns the seconds from each tick to the end of its burst."""
    os.sched_setaffinity(0, {cpu})
    durations = []
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        endpoint.connect(endpoint.getsockname())
        for tick in range(round(MEASUREMENT_SECONDS / TICK_SECONDS)):
            due = start + tick * TICK_SECONDS
            time.sleep(max(0, due - time.monotonic()))
            for _ in range(DATAGRAMS_PER_BURST):
                endpoint.send(DATAGRAM)
                endpoint.recv(len(DATAGRAM))
            durations.append(time.monotonic() - due)
    return durations


def measure_machine() -> Json:
    """Returns `speed`, the loopback datagrams per second in the median burst, and `tailMs`, by which the longest bursts exceed it on average."""
    cpus = sorted(os.sched_getaffinity(0))
    with ProcessPoolExecutor(len(cpus)) as executor:
        durations = sorted(sum(executor.map(partial(time_bursts, time.monotonic() + 1), cpus), []))
    tail = durations[-round(len(durations) * TAIL_FRACTION) :]
    median = statistics.median(durations)
    return {"speed": round(DATAGRAMS_PER_BURST / median), "tailMs": round(1000 * (statistics.fmean(tail) - median), 1)}


def select_machines(layout: Layout, tail_ms_by_host: dict[str, float], spare_fraction: float) -> Layout:
    """Leaves out `spare_fraction` of each role's machines, those that stall most."""

    def select_hosts(hosts: list[str]) -> list[str]:
        spare_hosts = sorted(hosts, key=tail_ms_by_host.__getitem__, reverse=True)[: int(len(hosts) * spare_fraction)]
        return [host for host in hosts if host not in spare_hosts]

    return replace(layout, nodes=select_hosts(layout.nodes), gateways=select_hosts(layout.gateways), bots=select_hosts(layout.bots))


def compute_weights(speeds: list[float]) -> list[float]:
    """The test measures the kernel, which is about half of a session's cost."""
    median = statistics.median(speeds)
    return [round(min(MAX_WEIGHT, max(MIN_WEIGHT, 2 / (1 + median / speed))), 3) for speed in speeds]
