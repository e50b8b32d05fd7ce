"""Measures a machine's speed, and derives the share of the bots that it plays."""

import os
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

MEASUREMENT_SECONDS = 3
DATAGRAM = bytes(800)

# Fixed costs do not shrink with the bots, and a fast machine's network is no faster.
MIN_WEIGHT, MAX_WEIGHT = 0.4, 1.1


def count_round_trips(cpu: int) -> float:
    os.sched_setaffinity(0, {cpu})
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        endpoint.connect(endpoint.getsockname())
        count, end = 0, time.monotonic() + MEASUREMENT_SECONDS
        while time.monotonic() < end:
            endpoint.send(DATAGRAM)
            endpoint.recv(len(DATAGRAM))
            count += 1
    return count / MEASUREMENT_SECONDS


def measure_speed() -> float:
    """Returns the loopback datagrams per second of one CPU while all are busy, which is most of a session's cost."""
    cpus = sorted(os.sched_getaffinity(0))
    with ProcessPoolExecutor(len(cpus)) as executor:
        return statistics.mean(executor.map(count_round_trips, cpus))


def compute_weights(speeds: list[float]) -> list[float]:
    median = statistics.median(speeds)
    return [round(min(MAX_WEIGHT, max(MIN_WEIGHT, speed / median)), 3) for speed in speeds]
