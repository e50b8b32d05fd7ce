#!/usr/bin/env python3
"""Runs `throng run`, takes CPU time from its servers for a part of the scenario, and prints what happened in each 5 s.

The servers move to the given CPUs. With --fraction, a real-time process on each of those takes a part of every period, as a virtual
machine's host does, so that they get that fraction of the CPU time that they used in the preceding 5 s. It needs Linux and CAP_SYS_NICE.
"""

import argparse
import json
import multiprocessing
import os
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

MEASUREMENT_SECONDS = 5
ROLE_CLASSES = {"gateways": [b"GatewayCommand"], "nodes": [b"NodeCommand"], "all": [b"GatewayCommand", b"NodeCommand"]}
SERIES_NAMES = ["avatars", "refusedGroups", "p99Ms", "maxInputDelayMs", "staleFraction", "serverCpuSeconds", "botLagP99Ms", "violations"]

COUNTER_PATTERN = re.compile(os.environ.get("COUNTERS", r"(?i)resets|resumes|redirects|pings|accepted|fallback|election"))


def list_descendants(pid):
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def find_servers(root_pid, role):
    return [
        pid
        for pid in list_descendants(root_pid)
        if any(name in Path(f"/proc/{pid}/cmdline").read_bytes() for name in ROLE_CLASSES[role])
    ]


def list_threads(pids):
    return [int(path.name) for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()]


def sum_thread_seconds(pids):
    """Returns the CPU time by thread name, without the names' numbers."""
    totals = Counter()
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = re.sub(r"[-#\d]+$", "", (path / "comm").read_text().strip())
            totals[name] += int((path / "schedstat").read_text().split()[0]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            pass
    return totals


def fetch_counters(console):
    """Sums the servers' counters. The local cluster's certificate is self-signed."""
    request = urllib.request.Request(console[1] + "/api/cluster", headers={"Authorization": "Bearer " + console[2]})
    context = ssl.create_default_context()
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    with urllib.request.urlopen(request, context=context) as response:
        cluster = json.load(response)
    totals = Counter()
    for server in cluster["nodes"] + cluster["gateways"]:
        totals.update({name: value for name, value in server["counters"].items() if COUNTER_PATTERN.search(name)})
    return totals


def format_rates(seconds_by_name, duration):
    return ", ".join(f"{name} {seconds / duration:.2f}" for name, seconds in seconds_by_name.most_common(7))


def set_affinities(cpus_by_thread):
    for thread_id, cpus in cpus_by_thread.items():
        try:
            os.sched_setaffinity(thread_id, cpus)
        except ProcessLookupError:
            pass


def occupy_cpu(cpu, occupied_fraction, period_seconds, end_time):
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while (now := time.monotonic()) < end_time:
        phase = now % period_seconds
        if phase >= period_seconds * occupied_fraction:
            time.sleep(period_seconds - phase)


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def limit_servers(root_pid, console, start_time, options):
    sleep_until(start_time + options.start - MEASUREMENT_SECONDS)
    pids = find_servers(root_pid, options.role)
    initial_seconds = sum_thread_seconds(pids)
    initial_counters = fetch_counters(console)
    sleep_until(start_time + options.start)
    needed_seconds = sum_thread_seconds(pids) - initial_seconds
    needed_cpus = needed_seconds.total() / MEASUREMENT_SECONDS
    running_fraction = min(1, options.fraction * needed_cpus / len(options.cpus)) if options.fraction else 1
    process_cpus = os.sched_getaffinity(pids[0])
    previous_cpus = {thread_id: os.sched_getaffinity(thread_id) for thread_id in list_threads(pids)}
    set_affinities(dict.fromkeys(previous_cpus, options.cpus))
    for pid in set(find_servers(root_pid, "all")) - set(pids):
        set_affinities(dict.fromkeys(list_threads([pid]), os.sched_getaffinity(pid) - options.cpus or options.cpus))
    initial_seconds = sum_thread_seconds(pids)
    for cpu in options.cpus if running_fraction < 1 else []:
        arguments = (cpu, 1 - running_fraction, options.period, start_time + options.end)
        multiprocessing.Process(target=occupy_cpu, args=arguments, daemon=True).start()
    sleep_until(start_time + options.end)
    set_affinities(dict.fromkeys(list_threads(pids), process_cpus) | previous_cpus)
    used_seconds = sum_thread_seconds(pids) - initial_seconds
    duration = options.end - options.start
    print(f"CPUs before: {needed_cpus:.2f} ({format_rates(needed_seconds, MEASUREMENT_SECONDS)})")
    print(f"CPUs under the limit: {used_seconds.total() / duration:.2f} ({format_rates(used_seconds, duration)})")
    time.sleep(MEASUREMENT_SECONDS)
    print("Counters that grew:", dict(fetch_counters(console) - initial_counters), flush=True)


def print_report(report):
    print(*["second"] + SERIES_NAMES, sep="\t")
    series = report["timeSeries"]
    for index in range(0, len(series), 5):
        rows = series[index : index + 5]
        print(index, *[f"{max(row.get(name, 0) for row in rows):.5g}" for name in SERIES_NAMES], sep="\t")
    print({name: report[name] for name in ["verdict", "violations", "peakAvatars", "refusedGroups", "splits"]})
    for kind in report["findingKinds"]:
        print(kind["promise"], kind["pattern"], kind["countsBySecond"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=ROLE_CLASSES, required=True)
    parser.add_argument("--cpus", type=lambda text: {int(cpu) for cpu in text.split(",")}, required=True)
    parser.add_argument("--start", type=float, required=True, help="the scenario's second at which the limit starts")
    parser.add_argument("--end", type=float, required=True)
    parser.add_argument("--fraction", type=float)
    parser.add_argument("--period", type=float, default=0.02, help="the seconds from the start of one stall to the next")
    parser.add_argument("command", nargs="+", help="the `throng run` command, after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        run = subprocess.Popen(
            options.command + ["--report", report_path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        limiter = console = None
        for line in run.stdout:
            print(line, end="", flush=True)
            console = console or re.match(r"Console: (.*)/console.html#token=(\w+)", line)
            progress = re.match(r"\s*(\d+) ?s\b", line)
            if progress and limiter is None:
                limiter = threading.Thread(
                    target=limit_servers, args=(run.pid, console, time.monotonic() - int(progress[1]), options)
                )
                limiter.start()
        if report_path.exists():
            print_report(json.loads(report_path.read_text()))
        return run.wait()


if __name__ == "__main__":
    sys.exit(main())
