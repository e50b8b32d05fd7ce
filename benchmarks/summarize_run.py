#!/usr/bin/env python3
"""Runs `./throng run ARGUMENTS` on Linux, then prints a summary of the report and the CPU use of each kind of thread."""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 5
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MIN_PRINTED_CPU_SHARE = 0.01
MIN_NAMED_P99_MS = 5
SERIES_BUCKET_SECONDS = 10
SERIES_KEYS = ("avatars", "regions", "p50Ms", "p99Ms", "maxTickMs", "serverCpuSeconds", "lateInputs", "maxRecoveryMs")


def list_descendants(process_id):
    descendants = []
    for children_file in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in read_proc_file(children_file).split():
            descendants += [child_id, *list_descendants(child_id)]
    return descendants


def read_proc_file(path):
    """Returns an empty string if the process or thread has exited."""
    try:
        return path.read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


class ThreadSampler:
    """Accumulates CPU time by (process role, thread name without digits). A thread's last interval is not counted."""

    def __init__(self):
        self.previous_by_thread_id = {}
        self.cpu_seconds = defaultdict(float)
        self.system_seconds = defaultdict(float)
        self.peak_utilization = defaultdict(float)

    def sample_threads(self, root_process_id):
        for process_id in list_descendants(root_process_id):
            role = "bots" if "BotWorker" in read_proc_file(Path(f"/proc/{process_id}/cmdline")) else "nodes"
            for stat_file in Path(f"/proc/{process_id}/task").glob("*/stat"):
                match = re.fullmatch(r"(\d+) \((.*)\) (.*)", read_proc_file(stat_file).strip())
                if match:
                    self.record_sample(role, *match.groups())

    def record_sample(self, role, thread_id, thread_name, stat_fields):
        user, system = (int(ticks) / CLOCK_TICKS_PER_SECOND for ticks in stat_fields.split()[11:13])
        now = time.monotonic()
        previous_time, previous_user, previous_system = self.previous_by_thread_id.get(
            thread_id, (now - SAMPLE_INTERVAL_SECONDS, 0, 0)
        )
        self.previous_by_thread_id[thread_id] = (now, user, system)
        key = (role, re.sub(r"[-#\d ]+$", "", thread_name))
        elapsed_cpu = user + system - previous_user - previous_system
        self.cpu_seconds[key] += elapsed_cpu
        self.system_seconds[key] += system - previous_system
        self.peak_utilization[key] = max(self.peak_utilization[key], elapsed_cpu / (now - previous_time))

    def format_threads(self, role):
        keys = sorted((key for key in self.cpu_seconds if key[0] == role), key=self.cpu_seconds.get, reverse=True)
        total = sum(self.cpu_seconds[key] for key in keys)
        entries = [
            f"{key[1]} {self.cpu_seconds[key]:.0f}/{self.system_seconds[key]:.0f}/{self.peak_utilization[key]:.0%}"
            for key in keys
            if self.cpu_seconds[key] > MIN_PRINTED_CPU_SHARE * total
        ]
        return f"{role} {total:.0f} CPU-s (total/system/peak): " + ", ".join(entries)


def format_totals(report):
    latency = report["latencyMs"]
    violations = " ".join(f"{promise}={count}" for promise, count in report["violations"].items() if count)
    venues = " ".join(f"{venue['peakNodes']}>{venue['finalNodes']}" for venue in report["venues"])
    return (
        f"{report['verdict']} [{violations}] worstWindowP99={latency['worstWindowP99']:.1f} p50={latency['p50']:.0f}"
        f" p99={latency['p99']:.0f} avatars={report['peakAvatars']} refused={report['refusedGroups']}"
        f" overruns={report['tickOverruns']} maxTick={report['maxTickMs']:.0f} cpu={report['serverCpuSeconds']:.0f}s"
        f" rss={report['maxResidentBytes'] / 2**20:.0f}MiB late={report['worstWindowLateInputFraction']:.4f}"
        f" loginP99={report['loginMs']['p99']:.0f} teleportP99={report['teleportMs']['p99']:.0f}"
        f" splits={report['splits']} venueNodes={venues}"
        f" recoveryP99={report['recoveryMs']['p99']:.0f} recoveryMax={report['recoveryMs']['max']:.0f}"
    )


def format_findings(report):
    """Keeps the first finding of each kind. Findings that differ only in their numbers are of one kind."""
    first_by_kind = {}
    for finding in report["findings"]:
        first_by_kind.setdefault(re.sub(r"(?<!P)\d[\d.,]*", "", finding), finding)
    return "\n".join(first_by_kind.values())


def format_series(report):
    series = report["timeSeries"]
    buckets = [series[start : start + SERIES_BUCKET_SECONDS] for start in range(0, len(series), SERIES_BUCKET_SECONDS)]
    lines = [f"maximum per {SERIES_BUCKET_SECONDS} s:"]
    for key in SERIES_KEYS:
        lines.append(key + " " + " ".join(f"{max(row.get(key, 0) for row in bucket):.0f}" for bucket in buckets))
    for key in ("p99Ms", "maxTickMs", "lateInputs"):
        peaks = sorted(series, key=lambda row: row.get(key, 0), reverse=True)[:5]
        lines.append(f"peak {key} " + " ".join(f"{row.get(key, 0):.0f}@{row['second']}s" for row in peaks))
    return "\n".join(lines)


def format_table(rows):
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join(" ".join(cell.rjust(width) for cell, width in zip(row, widths)) for row in rows)


def format_cell(value, process):
    """Abbreviates the process: "server 7" becomes "7", and "bots 2" becomes "b2"."""
    return f"{value}@{process.replace('server ', '').replace('bots ', 'b')}"


def format_stage_cell(figures):
    slowest = figures["slowest"][0]
    if slowest["p99Ms"] < MIN_NAMED_P99_MS:
        return f"{figures['p99Ms']:.0f}"
    return format_cell(f"{figures['p99Ms']:.0f}/{slowest['p99Ms']:.0f}", slowest["process"])


def format_stage_windows(report):
    windows = report.get("stages", {}).get("windows")
    if not windows:
        return ""
    stages = list(dict.fromkeys(stage for window in [report["stages"]["run"], *windows] for stage in window["stages"]))
    kinds = list(dict.fromkeys(kind for window in windows for kind in window["peakUsage"]))
    p99_by_second = {row["second"]: row["windowP99Ms"] for row in report["timeSeries"]}
    rows = [["second", "total", *stages, "missed%", *(f"{kind}%" for kind in kinds)]]
    for window in windows:
        stage_cells = {stage: format_stage_cell(figures) for stage, figures in window["stages"].items()}
        usage_cells = {
            kind: format_cell(f"{100 * peak['share']:.0f}", peak["process"]) for kind, peak in window["peakUsage"].items()
        }
        row = [str(window["startSecond"]), f"{p99_by_second.get(window['endSecond'] - 1, 0):.0f}"]
        row += [stage_cells.get(stage, "-") for stage in stages]
        row += [f"{100 * window['missedTickFraction']:.1f}", *(usage_cells.get(kind, "-") for kind in kinds)]
        rows.append(row)
    return "p99 in ms of all/slowest@process, and the highest usage@process:\n" + format_table(rows)


def format_summary(report_path, thread_sections):
    report = json.loads(report_path.read_text())
    sections = [format_findings(report), format_series(report), format_stage_windows(report)]
    return "\n".join(filter(None, [*sections, *thread_sections, format_totals(report)]))


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--report", type=Path, required=True, help="the JSON report to write")
    parser.add_argument("--no-run", action="store_true", help="summarize the existing --report, such as one from `check`")
    options, run_arguments = parser.parse_known_args()
    if options.no_run:
        if run_arguments or not options.report.is_file():
            parser.error(f"--no-run needs an existing --report={options.report} and no other argument")
        print(format_summary(options.report, []))
        return 0
    options.report.unlink(missing_ok=True)
    sampler = ThreadSampler()
    with subprocess.Popen(["./throng", "run", *run_arguments, "--report", options.report], stdout=sys.stderr) as run:
        while run.poll() is None:
            sampler.sample_threads(run.pid)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    if options.report.exists():
        print(format_summary(options.report, [sampler.format_threads("nodes"), sampler.format_threads("bots")]))
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
