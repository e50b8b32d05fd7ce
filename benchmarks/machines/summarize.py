#!/usr/bin/env python3
"""Prints where a run's time went, from the coordinator's events.jsonl. It also works while the run lasts."""

import argparse
import gzip
import json
import re
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from layout import Json

TICKS_PER_SECOND = 20
SERVER_ROLES = ("node", "gateway")

# A node has finished a phase once its avatar count stays within this fraction of its capacity of the last.
SETTLED_FRACTION = 0.05


def parse_bounds(text: str) -> list[int]:
    return [int(second) for second in text.split(",")]


def find_percentile(weight_by_ms: Counter[int], fraction: float) -> int:
    remaining = weight_by_ms.total() * fraction
    for ms, weight in sorted(weight_by_ms.items()):
        remaining -= weight
        if remaining <= 0:
            return ms
    return 0


class Run:
    def __init__(self, path: Path) -> None:
        self.events: dict[str, dict[str, list[Json]]] = defaultdict(lambda: defaultdict(list))
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
            for event in (json.loads(line) for line in file if line.endswith("\n")):
                self.events[event["event"]][event["host"]].append(event)
        self.machines = {host: events[0] for host, events in self.events["machine"].items()}

    def select_events(self, name: str, role: str, start: int, end: int) -> dict[str, list[Json]]:
        selected = {host: [event for event in events if start < event["second"] <= end] for host, events in self.events[name].items()}
        return {host: events for host, events in selected.items() if events and self.machines[host]["role"] == role}

    def format_quantiles(self, value_by_host: dict[str, float]) -> str:
        hosts = sorted(value_by_host, key=value_by_host.__getitem__)
        marks = (f"{label}={value_by_host[hosts[int((len(hosts) - 1) * fraction)]]:.0f}" for label, fraction in (("first", 0), ("half", 0.5), ("90%", 0.9), ("last", 1)))
        median_speed = statistics.median(machine["speed"] for machine in self.machines.values())
        return " ".join(marks) + "; the last, with their speed: " + ", ".join(f"{host} {self.machines[host]['speed'] / median_speed:.2f}" for host in hosts[-3:])


def get_thread_group(name: str) -> str:
    role, thread = name.split(":", 1)
    if role not in (*SERVER_ROLES, "bots"):
        return role
    return role + ":jit" if "Compiler" in thread else role + ":gc" if re.match(r"Z|G1|GC|Shenandoah", thread) else name


def get_activity(sample: Json) -> Counter[str]:
    """Returns the cores by activity."""
    cores: Counter[str] = Counter({name: sample["rates"].get("cpu." + name, 0) / 100 for name in ("idle", "steal", "iowait")})
    for name, (user, system, wait, _) in sample["threads"].items():
        group = get_thread_group(name)
        if not group.startswith(SERVER_ROLES):
            cores["bots" if group.startswith("bots") else "tunnel and system"] += user + system
        elif group.endswith((":jit", ":gc")):
            cores["jit and gc"] += user + system
        elif re.search("wal|checkpoi", group):
            cores["disk threads"] += user + system
        else:
            cores.update({"computing": user, "kernel": system, "waiting for a CPU": wait})
    return cores


def merge_latencies(events: list[Json]) -> Counter[int]:
    merged: Counter[int] = Counter()
    for event in events:
        merged.update({int(ms): weight for ms, weight in event["latencyMs"].items()})
    return merged


def print_phases(path: Path, bounds: list[int], node_capacity: int) -> None:
    run = Run(path)
    print("Servers that exited by themselves:", *run.events["crash"] or ["none"])
    for start, end in zip(bounds, bounds[1:]):
        progress = run.select_events("progress", "gateway", start, end)
        samples_by_role = {role: run.select_events("sample", role, start, end) for role in SERVER_ROLES}
        if not progress:
            continue
        print(f"Phase from {start} to {end} s")
        online_seconds = {host: max(events, key=lambda event: event["avatarCount"])["second"] for host, events in progress.items()}
        print("  Bots online, s:", run.format_quantiles(online_seconds))
        settled_seconds = {}
        for host, samples in samples_by_role["node"].items():
            loads = [(sample["second"], sample["gauges"]["avatarCount"]) for sample in samples if "gauges" in sample]
            settled_seconds[host] = max([start] + [second for second, load in loads if abs(load - loads[-1][1]) > SETTLED_FRACTION * node_capacity])
        print("  Nodes settled, s:", run.format_quantiles(settled_seconds))
        latencies_by_host = {host: merge_latencies(events) for host, events in progress.items()}
        merged = sum(latencies_by_host.values(), Counter())
        print(f"  The bots' sampled latency, ms: p50={find_percentile(merged, 0.5)} p99={find_percentile(merged, 0.99)}")
        print("  Its p99 by machine:", run.format_quantiles({host: find_percentile(latencies, 0.99) for host, latencies in latencies_by_host.items()}))
        avatar_count = sum(statistics.mean(event["avatarCount"] for event in events) for events in progress.values())
        for role, samples_by_host in samples_by_role.items():
            rows = [get_activity(sample) for samples in samples_by_host.values() for sample in samples]
            cores = {name: value / len(rows) for name, value in sorted(sum(rows, Counter()).items())}
            print(f"  Cores of a {role}'s machine:", *(f"{name}={value:.2f};" for name, value in cores.items()))
            server_cores = len(samples_by_host) * sum(cores.get(name, 0) for name in ("computing", "kernel", "jit and gc", "disk threads"))
            print(f"  All {role}s: {server_cores:.1f} cores, {server_cores * 1e6 / max(1, avatar_count) / TICKS_PER_SECOND:.1f} µs per avatar-tick")


def get_figures(sample: Json) -> dict[str, float]:
    figures: dict[str, float] = defaultdict(float)
    for name, (user, system, wait, busiest) in sample["threads"].items():
        group = "cpu% " + get_thread_group(name)
        figures[group] += 100 * (user + system)
        figures[group + " kernel"] += 100 * system
        figures[group + " run queue"] += 100 * wait
        figures[group + " busiest"] = max(figures[group + " busiest"], 100 * busiest)
    figures |= {name + " k/s" if "Bytes" in name else name + "/s": rate / 1000 if "Bytes" in name else rate for name, rate in sample["rates"].items()}
    for name, (_, mean, _, p99) in sample.get("stages", {}).items():
        figures |= {f"stage {name} mean": mean, f"stage {name} p99": p99}
    return figures | sample.get("gauges", {})


def print_figures(path: Path, bounds: list[int], pattern: str) -> None:
    """Prints the median and the maximum over machines of each figure's mean in each phase."""
    run, phases = Run(path), list(zip(bounds, bounds[1:]))
    for role in SERVER_ROLES:
        print(role.ljust(44), *(f"{start}..{end}".rjust(13) for start, end in phases))
        rows_by_phase = [[list(map(get_figures, samples)) for samples in run.select_events("sample", role, *phase).values()] for phase in phases]
        for name in sorted({name for machines in rows_by_phase for rows in machines for row in rows for name in row if re.search(pattern, name)}):
            columns = [[statistics.fmean(row.get(name, 0) for row in rows) for rows in machines] or [0] for machines in rows_by_phase]
            if max(map(max, columns)) >= (4 if name.startswith("cpu%") else 0.1):
                digits = 1 if max(map(statistics.median, columns)) < 10 else 0
                print(name.ljust(44), *(f"{statistics.median(column):.{digits}f}/{max(column):.{digits}f}".rjust(13) for column in columns))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=Path)
    parser.add_argument("--phases", type=parse_bounds, required=True, help="the seconds that bound the phases, such as 0,140,330")
    parser.add_argument("--node-capacity", type=int, default=2400)
    parser.add_argument("--figures", metavar="REGEX", help="print the matching figures instead: their median and maximum over machines")
    options = parser.parse_args()
    if options.figures is None:
        print_phases(options.events, options.phases, options.node_capacity)
    else:
        print_figures(options.events, options.phases, options.figures)
