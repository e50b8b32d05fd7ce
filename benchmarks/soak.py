#!/usr/bin/env python3
"""Runs three-hours.json on Linux, samples every server each minute, and prints whether its resources level off.

    benchmarks/soak.py --output-directory .throng/soak -- --nodes 10 --gateways 2 --node-capacity 200

The arguments after `--` go to `throng run`, except `--tls`, which the sampler does not support. See journal/soak.md.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

BENCHMARKS_DIRECTORY = Path(__file__).resolve().parent
SAMPLE_INTERVAL_SECONDS = 60
PERIOD_COUNT = 6
BYTES_PER_MEGABYTE = 1 << 20
COMPRESSED_FIELDS = ("atSeconds", "spreadSeconds", "joinStartSeconds", "joinDurationSeconds")
# three-hours.json only moves its avatars, which would hide a leak in any other path.
ACTIVITY = {
    "actionsPerMinute": {"chat": 4, "emote": 6, "trade": 4, "push": 4, "pickup": 2, "drop": 1},
    "voiceFraction": 0.03,
    "reconnectsPerHour": 10,
}
# A server's heap is sampled after its last collection, and an idle ZGC starts no major one.
MAJOR_COLLECTION_OPTION = f"-XX:ZCollectionIntervalMajor={SAMPLE_INTERVAL_SECONDS}"


def create_scenario(duration_seconds):
    """Returns three-hours.json with its schedule compressed to duration_seconds. Each fault keeps its duration."""
    scenario = json.loads((BENCHMARKS_DIRECTORY / "three-hours.json").read_text())
    factor = duration_seconds / scenario["durationSeconds"]
    scenario["durationSeconds"] = duration_seconds
    steps = [step for population in scenario["populations"] for step in population["steps"]]
    for item in scenario["populations"] + steps + scenario["faults"]:
        item.update({field: round(item[field] * factor, 1) for field in COMPRESSED_FIELDS if field in item})
    for population in scenario["populations"]:
        population.update(ACTIVITY)
    return scenario


def list_servers(output_directory):
    """Yields the directory, process identifier and options of each running server."""
    for pid_file in sorted(output_directory.glob("runs/**/pid")):
        try:
            process_id = int(pid_file.read_text().split()[0])
            command_line = Path(f"/proc/{process_id}/cmdline").read_text()
        except (OSError, IndexError):
            continue
        options = dict(re.findall(r"--([a-z-]+)=([^\0]*)", command_line))
        if "admin-port" in options:
            yield pid_file.parent, process_id, options


def fetch_text(options, route):
    token = (Path(options["credentials"]) / "admin.token").read_text().strip()
    request = urllib.request.Request(
        f"http://127.0.0.1:{options['admin-port']}{route}", headers={"Authorization": f"Bearer {token}"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=3) as response:
        return response.read().decode()


def sample_server(directory, process_id, options):
    status = json.loads(fetch_text(options, "/api/status"))
    heap_sizes = re.findall(
        r'^jvm_memory_pool_collection_used_bytes\{pool="ZGC Old Generation"} (\S+)', fetch_text(options, "/metrics"), re.M
    )
    shards = status["world"]["shards"]
    return {
        "server": directory.name,
        "processId": process_id,
        "uptimeSeconds": round(status["uptimeSeconds"]),
        "residentMb": status["residentBytes"] / BYTES_PER_MEGABYTE,
        "oldGenerationMb": float(heap_sizes[0]) / BYTES_PER_MEGABYTE,
        "diskMb": sum(file.stat().st_blocks * 512 for file in directory.glob("data/**/*")) / BYTES_PER_MEGABYTE,
        "descriptors": len(os.listdir(f"/proc/{process_id}/fd")),
        "threads": len(os.listdir(f"/proc/{process_id}/task")),
        "leaves": sum(len(shard["leaves"]) for shard in shards),
        "shards": len(shards),
        "counters": status["counters"] | status["world"]["counters"],
    }


def record_samples(process, output_directory):
    start_time = time.monotonic()
    with open(output_directory / "samples.jsonl", "w") as samples_file:
        while True:
            try:
                return process.wait(SAMPLE_INTERVAL_SECONDS - (time.monotonic() - start_time) % SAMPLE_INTERVAL_SECONDS)
            except subprocess.TimeoutExpired:
                minute = round((time.monotonic() - start_time) / 60)
            for server in list_servers(output_directory):
                try:
                    print(json.dumps({"minute": minute} | sample_server(*server)), file=samples_file, flush=True)
                except OSError as error:
                    print(f"No sample of server={server[0].name} at minute={minute}: {error}", file=sys.stderr)


def print_row(name, points, aggregate):
    """Prints aggregate(values) for each of PERIOD_COUNT equal periods of points, a list of (time, value)."""
    end_time = max(point_time for point_time, _ in points) + 1
    periods = [[] for _ in range(PERIOD_COUNT)]
    for point_time, value in points:
        periods[point_time * PERIOD_COUNT // end_time].append(value)
    print(f"| {name} | " + " | ".join(f"{aggregate(values):.0f}" if values else "" for values in periods) + " |")


def print_summary(output_directory):
    samples = [json.loads(line) for line in (output_directory / "samples.jsonl").read_text().splitlines()]
    print("| Period | " + " | ".join(str(index + 1) for index in range(PERIOD_COUNT)) + " |")
    print("| --- " * (PERIOD_COUNT + 1) + "|")
    for role in ("node", "gateway"):
        role_samples = [sample for sample in samples if sample["server"].startswith(role)]
        for field in ("residentMb", "oldGenerationMb", "diskMb", "descriptors", "threads"):
            points = [(sample["minute"], sample[field]) for sample in role_samples]
            if any(value for _, value in points):
                print_row(f"{role} {field}, median", points, statistics.median)
                print_row(f"{role} {field}, maximum", points, max)
    for field in ("leaves", "shards"):
        totals = {}
        for sample in samples:
            totals[sample["minute"]] = totals.get(sample["minute"], 0) + sample[field]
        # A failed node's shards are missing from a total, and both sides of a partition can report one.
        print_row(f"{field}, median", list(totals.items()), statistics.median)
    report_file = output_directory / "report.json"
    if report_file.exists():
        report = json.loads(report_file.read_text())
        points = [(row["second"], row["p99Ms"]) for row in report["timeSeries"] if row["p99Ms"]]
        print_row("p99Ms of a second, median", points, statistics.median)
        print(f"verdict={report['verdict']} violations={report['violations']}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--minutes", type=int, default=180, help="compresses the schedule to this length")
    parser.add_argument("--throng", default=BENCHMARKS_DIRECTORY.parent / "throng", help="the launcher to run")
    parser.add_argument("--no-run", action="store_true", help="only print the summary of an earlier or current run")
    parser.add_argument("run_arguments", nargs="*")
    arguments = parser.parse_args()
    output_directory = arguments.output_directory.resolve()
    exit_status = 0
    if not arguments.no_run:
        output_directory.mkdir(parents=True)
        scenario_file = output_directory / "scenario.json"
        scenario_file.write_text(json.dumps(create_scenario(arguments.minutes * 60)))
        environment = dict(os.environ)
        for name in ("THRONG_NODE_JAVA_OPTIONS", "THRONG_GATEWAY_JAVA_OPTIONS"):
            environment[name] = f"{MAJOR_COLLECTION_OPTION} {environment.get(name, '')}"
        command = [arguments.throng, "run", scenario_file, *arguments.run_arguments]
        command += ["--output-directory", output_directory / "runs", "--report", output_directory / "report.json"]
        exit_status = record_samples(subprocess.Popen(command, env=environment), output_directory)
    print_summary(output_directory)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
