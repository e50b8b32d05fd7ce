#!/usr/bin/env python3
"""Runs `throng run`, takes CPU time from its servers for a part of the scenario, and prints what happened in each 5 s.

The servers move to one CPU. With --fraction they are also stopped in every 20 ms, so that they get that fraction of the CPU time
that they used in the preceding 5 s. It needs Linux.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PERIOD_SECONDS = 0.02
MEASUREMENT_SECONDS = 5
ROLE_CLASSES = {"gateways": [b"GatewayCommand"], "nodes": [b"NodeCommand"], "all": [b"GatewayCommand", b"NodeCommand"]}
SERIES_NAMES = ["avatars", "refusedGroups", "p99Ms", "maxInputDelayMs", "staleFraction", "serverCpuSeconds", "botLagP99Ms", "violations"]


def list_descendants(pid):
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def find_servers(root_pid, role):
    return [
        pid
        for pid in list_descendants(root_pid)
        if any(name in Path(f"/proc/{pid}/cmdline").read_bytes() for name in ROLE_CLASSES[role])
    ]


def sum_cpu_seconds(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def list_threads(pids):
    return [int(path.name) for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()]


def set_affinities(cpus_by_thread):
    for thread_id, cpus in cpus_by_thread.items():
        try:
            os.sched_setaffinity(thread_id, cpus)
        except ProcessLookupError:
            pass


def send_signal(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def limit_servers(root_pid, start_time, options):
    sleep_until(start_time + options.start - MEASUREMENT_SECONDS)
    pids = find_servers(root_pid, options.role)
    initial_seconds = sum_cpu_seconds(pids)
    sleep_until(start_time + options.start)
    needed_cpus = (sum_cpu_seconds(pids) - initial_seconds) / MEASUREMENT_SECONDS
    running_fraction = min(1, options.fraction * needed_cpus / len(options.cpus)) if options.fraction else 1
    process_cpus = os.sched_getaffinity(pids[0])
    previous_cpus = {thread_id: os.sched_getaffinity(thread_id) for thread_id in list_threads(pids)}
    set_affinities(dict.fromkeys(previous_cpus, options.cpus))
    initial_seconds = sum_cpu_seconds(pids)
    while running_fraction < 1 and time.monotonic() < start_time + options.end:
        time.sleep(PERIOD_SECONDS * running_fraction)
        send_signal(pids, signal.SIGSTOP)
        time.sleep(PERIOD_SECONDS * (1 - running_fraction))
        send_signal(pids, signal.SIGCONT)
    sleep_until(start_time + options.end)
    set_affinities(dict.fromkeys(list_threads(pids), process_cpus) | previous_cpus)
    used_cpus = (sum_cpu_seconds(pids) - initial_seconds) / (options.end - options.start)
    print(f"limit: {len(pids)} servers had used {needed_cpus:.2f} CPUs, and then got {used_cpus:.2f}", flush=True)


def print_report(report):
    print(*["second"] + SERIES_NAMES, sep="\t")
    series = report["timeSeries"]
    for index in range(0, len(series), 5):
        rows = series[index : index + 5]
        print(index, *[f"{max(row.get(name, 0) for row in rows):.5g}" for name in SERIES_NAMES], sep="\t")
    print({name: report[name] for name in ["verdict", "violations", "peakAvatars", "refusedGroups", "splits"]})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=ROLE_CLASSES, required=True)
    parser.add_argument("--cpus", type=lambda text: {int(cpu) for cpu in text.split(",")}, required=True)
    parser.add_argument("--start", type=float, required=True, help="the scenario's second at which the limit starts")
    parser.add_argument("--end", type=float, required=True)
    parser.add_argument("--fraction", type=float)
    parser.add_argument("command", nargs="+", help="the `throng run` command, after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        run = subprocess.Popen(
            options.command + ["--report", report_path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        limiter = None
        for line in run.stdout:
            print(line, end="", flush=True)
            progress = re.match(r"\s*(\d+) ?s\b", line)
            if progress and limiter is None:
                limiter = threading.Thread(
                    target=limit_servers, args=(run.pid, time.monotonic() - int(progress[1]), options)
                )
                limiter.start()
        if report_path.exists():
            print_report(json.loads(report_path.read_text()))
        return run.wait()


if __name__ == "__main__":
    sys.exit(main())
