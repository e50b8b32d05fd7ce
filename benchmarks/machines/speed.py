"""Measures a machine's speed and steal under a load like a run's, and derives which machines play and their shares of the bots."""

import multiprocessing
import os
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

from layout import Json, Layout
from sampler import TICKS_PER_SECOND, read_totals

TICK_SECONDS = 0.05
MEASUREMENT_SECONDS = 15
DATAGRAM = bytes(800)

# They take about half of a tick, as a run's work does.
DATAGRAMS_PER_BURST = 4000

# Fixed costs do not shrink with the bots, and a fast machine's network is no faster.
MIN_WEIGHT, MAX_WEIGHT = 0.4, 1.1


def time_bursts(start: float, cpu: int) -> list[float]:
    """Returns the seconds that each burst took. A late burst skips the ticks that it has missed."""
    os.sched_setaffinity(0, {cpu})
    durations = []
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        endpoint.connect(endpoint.getsockname())
        while time.monotonic() < start + MEASUREMENT_SECONDS:
            time.sleep((start - time.monotonic()) % TICK_SECONDS)
            burst_start = time.monotonic()
            for _ in range(DATAGRAMS_PER_BURST):
                endpoint.send(DATAGRAM)
                endpoint.recv(len(DATAGRAM))
            durations.append(time.monotonic() - burst_start)
    return durations


def measure_machine() -> Json:
    """Returns `speed`, the loopback datagrams per second in the median burst, and `stolenCpus`, the mean CPU count that the host took."""
    cpus = sorted(os.sched_getaffinity(0))
    start, start_steal = time.monotonic(), read_totals()["cpu.steal"]
    with ProcessPoolExecutor(len(cpus), multiprocessing.get_context("spawn")) as executor:
        durations = sum(executor.map(partial(time_bursts, start), cpus), [])
    stolen_cpus = (read_totals()["cpu.steal"] - start_steal) / TICKS_PER_SECOND / (time.monotonic() - start)
    return {"speed": round(DATAGRAMS_PER_BURST / statistics.median(durations)), "stolenCpus": round(stolen_cpus, 3)}


def select_machines(layout: Layout, stolen_cpus_by_host: dict[str, float], spare_fraction: float) -> Layout:
    """Leaves out `spare_fraction` of each role's machines, those with the most steal."""

    def select_hosts(hosts: list[str]) -> list[str]:
        spare_hosts = sorted(hosts, key=stolen_cpus_by_host.__getitem__, reverse=True)[: int(len(hosts) * spare_fraction)]
        return [host for host in hosts if host not in spare_hosts]

    return replace(layout, nodes=select_hosts(layout.nodes), gateways=select_hosts(layout.gateways), bots=select_hosts(layout.bots))


def compute_weights(speeds: list[float]) -> list[float]:
    """The test measures the kernel, which is about half of a session's cost."""
    median = statistics.median(speeds)
    return [round(min(MAX_WEIGHT, max(MIN_WEIGHT, 2 / (1 + median / speed))), 3) for speed in speeds]
