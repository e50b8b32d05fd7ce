#!/usr/bin/env python3
"""Runs `./throng run ARGUMENTS` without TLS on Linux, then prints where the nodes' time went in each phase of the scenario."""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from summarize_run import CLOCK_TICKS_PER_SECOND, format_table, format_totals, list_descendants, read_proc_file

SAMPLE_INTERVAL_SECONDS = 1
PORTS_PER_SERVER = 8
GATEWAY_ID_OFFSET = 1000

# A node has finished a phase once its load stays this close, as a share of its capacity, to its load at the phase's end.
SETTLED_LOAD_FRACTION = 0.05

THREAD_KIND_PATTERNS = {
    "world": "world",
    "gateway": "gateway|session|handshake",
    "log": "throng-wal|throng-check",
    "compiler": "C[12] Compiler",
    "collector": "Z[A-Z]",
}
PATH_STAGES = ("botLag", "input", "transit", "tickWait", "commit", "fsync", "stream", "build", "send", "botRead")


def read_thread_times(process_id):
    """Returns the kind, and the seconds on a CPU, in the kernel and in the run queue, by thread identifier."""
    times_by_thread_id = {}
    for thread_directory in Path(f"/proc/{process_id}/task").glob("*"):
        match = re.fullmatch(r"\d+ \((.*)\) (.*)", read_proc_file(thread_directory / "stat").strip())
        schedule_fields = read_proc_file(thread_directory / "schedstat").split()
        if match and schedule_fields:
            kind = next((kind for kind, pattern in THREAD_KIND_PATTERNS.items() if re.match(pattern, match[1])), "other")
            times_by_thread_id[thread_directory.name] = (
                kind,
                int(schedule_fields[0]) / 1e9,
                int(match[2].split()[12]) / CLOCK_TICKS_PER_SECOND,
                int(schedule_fields[1]) / 1e9,
            )
    return times_by_thread_id


def fetch_node_status(cluster_directory, node_id):
    """Returns None while the node does not answer."""
    base_port = json.loads((cluster_directory / "cluster.json").read_text())["basePort"]
    try:
        token = (cluster_directory / "credentials" / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{base_port + PORTS_PER_SERVER * (node_id - 1) + 1}/api/status",
            headers={"Authorization": f"Bearer {token}"},
        )
        with urllib.request.urlopen(request, timeout=SAMPLE_INTERVAL_SECONDS) as response:
            world = json.load(response)["world"]
    except OSError:
        return None
    return {"ready": world["ready"], "load": world["load"], "capacity": world["node"]["capacity"], **world["counters"]}


def take_sample(root_process_id, output_directory, executor):
    sample = {"time": time.time(), "threads": {}}
    node_ids = []
    cluster_directory = None
    for process_id in list_descendants(root_process_id):
        command = read_proc_file(Path(f"/proc/{process_id}/cmdline"))
        server_match = re.search(r"--node-id=(\d+).*--credentials=([^\0]*/cluster)/credentials", command)
        if server_match and Path(server_match[2]).parent.parent == output_directory:
            cluster_directory = Path(server_match[2])
            sample["threads"].update(read_thread_times(process_id))
            node_ids += [int(server_match[1])] if int(server_match[1]) <= GATEWAY_ID_OFFSET else []
    statuses = executor.map(lambda node_id: fetch_node_status(cluster_directory, node_id), node_ids)
    sample["statuses"] = {node_id: status for node_id, status in zip(node_ids, statuses) if status}
    sample["cpus"] = [
        [int(ticks) / CLOCK_TICKS_PER_SECOND for ticks in line.split()[1:9]]
        for line in read_proc_file(Path("/proc/stat")).splitlines()
        if re.match(r"cpu\d", line)
    ]
    return sample


def record_run(run_arguments, output_directory):
    """Returns the samples, and the time of the scenario's start, which is taken from the first line of progress."""
    recording = {"samples": [], "startTime": math.inf}

    def copy_progress(lines):
        for line in lines:
            if match := re.match(r" +(\d+) s ", line):
                recording["startTime"] = min(recording["startTime"], time.time() - int(match[1]))
            sys.stderr.write(line)

    command = ["./throng", "run", *run_arguments, "--output-directory", output_directory]
    command += ["--report", output_directory / "report.json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run, ThreadPoolExecutor(32) as executor:
        copier = threading.Thread(target=copy_progress, args=[run.stdout])
        copier.start()
        while run.poll() is None:
            sample = take_sample(run.pid, output_directory, executor)
            recording["samples"] += [sample] if sample["threads"] else []
            time.sleep(max(0, sample["time"] + SAMPLE_INTERVAL_SECONDS - time.time()))
        copier.join()
    return recording


def format_completion(seconds_by_node_id):
    ordered = sorted(seconds_by_node_id.items(), key=lambda item: item[1])
    half, most, last = (ordered[math.ceil(share * len(ordered)) - 1][1] for share in (0.5, 0.9, 1))
    return f"half {half:.0f} s, 90% {most:.0f} s, last {last:.0f} s (node {ordered[-1][0]})", most


def find_settled_seconds(samples, start_time):
    settled_seconds = {}
    for node_id in {node_id for sample in samples for node_id in sample["statuses"]}:
        series = [(sample["time"], sample["statuses"][node_id]) for sample in samples if node_id in sample["statuses"]]
        final = series[-1][1]
        tolerance = SETTLED_LOAD_FRACTION * final["capacity"]
        unsettled_times = [moment for moment, status in series if abs(status["load"] - final["load"]) > tolerance]
        settled_seconds[node_id] = max(unsettled_times, default=series[0][0]) - start_time
    return settled_seconds


def format_cpu_use(first, last, server_cpu_count):
    duration = last["time"] - first["time"]
    running, kernel, queued = Counter(), Counter(), Counter()
    for thread_id, (kind, *times) in last["threads"].items():
        earlier_times = first["threads"].get(thread_id, (kind, 0, 0, 0))[1:]
        for totals, later, earlier in zip((running, kernel, queued), times, earlier_times):
            totals[kind] += (later - earlier) / duration
    idle, disk_wait, steal = (
        sum(later[column] - earlier[column] for earlier, later in zip(first["cpus"][:server_cpu_count], last["cpus"]))
        / duration
        for column in (3, 4, 7)
    )
    rows = [["CPUs", *running]] + [
        [name, *(f"{totals[kind]:.2f}" for kind in running)]
        for name, totals in (("running", running), ("in the kernel", kernel), ("in the run queue", queued))
    ]
    return f"{format_table(rows)}\nof {server_cpu_count} CPUs: idle {idle:.2f}, disk wait {disk_wait:.2f}, steal {steal:.2f}"


def format_requests(report, start_second, end_second):
    seconds = [row for row in report["timeSeries"] if start_second <= row["second"] < end_second and row["p50Ms"]]
    windows = [window for window in report["stages"]["windows"] if start_second <= window["startSecond"] < end_second]
    stage_means = []
    for name in PATH_STAGES:
        figures = [window["stages"][name] for window in windows if name in window["stages"]]
        count = sum(figure["count"] for figure in figures)
        stage_means.append(f"{name} {sum(figure['meanMs'] * figure['count'] for figure in figures) / max(1, count):.1f}")
    return (
        f"the median second: p50 {statistics.median(row['p50Ms'] for row in seconds):.0f} ms,"
        f" p99 {statistics.median(row['p99Ms'] for row in seconds):.0f} ms;"
        f" the worst second: p99 {max(row['p99Ms'] for row in seconds):.0f} ms\nmean ms: {', '.join(stage_means)}"
    )


def format_start(samples, server_cpu_count):
    ready_seconds = {}
    for sample in samples:
        for node_id, status in sample["statuses"].items():
            if status["ready"]:
                ready_seconds.setdefault(node_id, sample["time"] - samples[0]["time"])
    completion, most_seconds = format_completion(ready_seconds)
    last = next(sample for sample in samples if sample["time"] - samples[0]["time"] >= most_seconds)
    return f"start: {completion}\n{format_cpu_use(samples[0], last, server_cpu_count)}"


def format_phase(recording, report, start_second, end_second):
    start_time = recording["startTime"]
    samples = [sample for sample in recording["samples"] if start_second <= sample["time"] - start_time < end_second]
    completion, most_seconds = format_completion(find_settled_seconds(samples, start_time))
    last = next(sample for sample in samples[1:] if sample["time"] - start_time >= most_seconds)
    return "\n".join(
        [
            f"{start_second} to {end_second} s: {completion}",
            format_cpu_use(samples[0], last, int(report["serverCores"])),
            format_requests(report, start_second, end_second),
        ]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__ + " The servers must have the first CPUs.", allow_abbrev=False)
    parser.add_argument("--output-directory", type=Path, required=True, help="receives the report and the samples")
    parser.add_argument("--phases", type=int, nargs="+", required=True, help="the seconds between phases: 0 40 260 420")
    parser.add_argument("--no-run", action="store_true", help="summarize the existing --output-directory")
    options, run_arguments = parser.parse_known_args()
    output_directory = options.output_directory.resolve()
    recording_path = output_directory / "samples.json"
    if not options.no_run:
        os.makedirs(output_directory)
        recording_path.write_text(json.dumps(record_run(run_arguments, output_directory)))
    recording = json.loads(recording_path.read_text())
    report = json.loads((output_directory / "report.json").read_text())
    sections = [format_start(recording["samples"], int(report["serverCores"]))]
    sections += [format_phase(recording, report, *bounds) for bounds in zip(options.phases, options.phases[1:])]
    print("\n\n".join([*sections, format_totals(report)]))


if __name__ == "__main__":
    main()
