#!/usr/bin/env python3
"""Runs `./throng run ARGUMENTS` on Linux, and prints the servers' CPU time per avatar-tick in windows of the scenario."""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from summarize_run import CLOCK_TICKS_PER_SECOND, format_totals, list_descendants, read_proc_file

TICKS_PER_SECOND = 20
PRINTED_THREAD_COUNT = 9


def read_cpu_times(root_process_id):
    """Returns the seconds of each server role and thread name, of the machine's steal, and of the clock."""
    steal_ticks = int(Path("/proc/stat").read_text().split()[8])
    seconds = Counter(steal=steal_ticks / CLOCK_TICKS_PER_SECOND, clock=time.monotonic())
    for process_id in list_descendants(root_process_id):
        role = re.search(r"\.(Gateway|Node)Command", read_proc_file(Path(f"/proc/{process_id}/cmdline")))
        for thread in Path(f"/proc/{process_id}/task").glob("*") if role else []:
            cpu_seconds = int((read_proc_file(thread / "schedstat") or "0").split()[0]) / 1e9
            thread_name = re.sub(r"[-#\s].*", "", read_proc_file(thread / "comm"))
            seconds.update({role[1]: cpu_seconds, f"{role[1]}:{thread_name}": cpu_seconds})
    return seconds


def format_window(seconds, avatar_count):
    elapsed_seconds = seconds.pop("clock")
    steal_share = seconds.pop("steal", 0) / elapsed_seconds / os.cpu_count()
    tick_count = avatar_count * TICKS_PER_SECOND * elapsed_seconds
    costs = (f"{name}={1e6 * value / tick_count:.2f}" for name, value in seconds.most_common(PRINTED_THREAD_COUNT))
    return f"steal={steal_share:.1%} µs: {' '.join(costs)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--report", type=Path, required=True, help="the JSON report to write")
    parser.add_argument("--window", type=int, nargs=2, action="append", required=True, metavar=("FROM", "TO"))
    options, run_arguments = parser.parse_known_args()
    pending_seconds = sorted({second for window in options.window for second in window})
    samples_by_second = {}
    options.report.unlink(missing_ok=True)
    command = ["./throng", "run", *run_arguments, "--report", options.report]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        for line in run.stdout:
            progress = re.match(r"\s*(\d+) s\s+\d", line)
            while progress and pending_seconds and int(progress[1]) >= pending_seconds[0]:
                samples_by_second[pending_seconds.pop(0)] = read_cpu_times(run.pid)
    if pending_seconds or not options.report.exists():
        sys.exit(f"the run ended with status={run.returncode}, without a report or before seconds={pending_seconds}")
    report = json.loads(options.report.read_text())
    print(format_totals(report))
    for from_second, to_second in options.window:
        seconds = samples_by_second[to_second] - samples_by_second[from_second]
        print(f"{from_second}-{to_second} s", format_window(seconds, report["timeSeries"][from_second]["avatars"]))
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
