"""Samples one machine's CPU, network and server figures, each as a rate over the time since the previous sample."""

import json
import re
import time
from collections import Counter
from pathlib import Path

from layout import AdminClient, Json

GAUGE_PATTERN = re.compile(r"Max|Capacity|Ms$|mirror(Entities|edAvatars)|Subscriptions$|Connections$|udpSessions|avoided|raftLeaders|raftReplicas|outboxMessages|relayedLinks")
ROLE_BY_MARKER = {"NodeCommand": "node", "GatewayCommand": "gateway", "BotWorker": "bots", "python": "harness"}
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
INTERFACE_COLUMNS = {"inBytes": 0, "inPackets": 1, "outBytes": 8, "outPackets": 9, "outDrops": 11}
TICKS_PER_SECOND = 100
MIN_SAMPLED_CORES = 0.004

Threads = dict[str, tuple[str, int, int, int]]


def read_threads() -> Threads:
    """Returns each thread's `role:name`, and its clock ticks in user code, in the kernel and in the run queue."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
            role = next((role for marker, role in ROLE_BY_MARKER.items() if marker in command), "other" if command else "kernel")
            for task in (process / "task").iterdir():
                name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                user, system = map(int, rest.split()[11:13])
                wait = int((task / "schedstat").read_text().split()[1]) * TICKS_PER_SECOND // 10**9
                threads[task.name] = (role + ":" + re.sub(r"/.*|[-#\d ]+$", "", name), user, system, wait)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process has exited.
    return threads


def read_totals() -> Counter[str]:
    totals = Counter({"cpu." + name: int(ticks) for name, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:])})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        totals.update({f"net.{name.strip()}.{key}": int(fields.split()[index]) for key, index in INTERFACE_COLUMNS.items()})
    for protocol, column in (("Tcp", "RetransSegs"), ("Udp", "RcvbufErrors")):
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith(protocol + ":"))
        totals["net." + column] = int(values[names.index(column)])
    return totals


def summarize_stage(stage: Json, previous: Json) -> list[float] | None:
    """Returns the count, mean, p50 and p99 in ms of the samples since `previous`. The buckets are those of `StageHistogram`."""
    counts = Counter(dict(enumerate(stage["counts"]))) - Counter(dict(enumerate(previous.get("counts", []))))
    total = counts.total()
    if total == 0:
        return None
    result, running = [total, round((stage["sumUs"] - previous.get("sumUs", 0)) / total / 1000, 1)], 0
    for index, count in sorted(counts.items()):
        running += count
        shift = max(0, (index + 1) // 8 - 1)
        while len(result) < 4 and running >= total * (0.5, 0.99)[len(result) - 2]:
            result.append(round(((index + 1 - shift * 8) << shift) * 0.0625, 1))
    return result


class Sampler:
    def __init__(self, admin: AdminClient, server_host: str | None) -> None:
        self.admin, self.server_host = admin, server_host
        self.threads, self.totals, self.time = read_threads(), read_totals(), time.time()
        self.counters: Json = {}
        self.stages: Json = {}
        self.status_time = self.time

    def take_sample(self) -> Json:
        """Returns `threads` as [user, kernel, run queue, busiest thread] in cores, `rates` per second, `gauges` and `stages`."""
        threads, totals, now = read_threads(), read_totals(), time.time()
        usage: dict[str, list[float]] = {}
        for thread_id, (name, *ticks) in threads.items():
            previous_ticks = self.threads.get(thread_id, ("", 0, 0, 0))[1:]
            user, system, wait = ((new - old) / TICKS_PER_SECOND / (now - self.time) for new, old in zip(ticks, previous_ticks))
            row = usage.setdefault(name, [0, 0, 0, 0])
            row[:] = row[0] + user, row[1] + system, row[2] + wait, max(row[3], user + system)
        sample: Json = {
            "threads": {name: [round(value, 3) for value in row] for name, row in usage.items() if row[0] + row[1] > MIN_SAMPLED_CORES},
            "rates": {name: round(value / (now - self.time), 1) for name, value in (totals - self.totals).items()},
        }
        self.threads, self.totals, self.time = threads, totals, now
        if self.server_host:
            try:
                self.add_status(sample, json.loads(self.admin.send_request(self.server_host, "/api/status")))
            except OSError:
                pass  # A fault has stopped the server.
        return sample

    def add_status(self, sample: Json, status: Json) -> None:
        counters = status["counters"] | status["world"]["counters"]
        stages = {stage["stage"]: stage for stage in status["telemetry"]["stages"]}
        sample["gauges"] = {name: value for name, value in counters.items() if GAUGE_PATTERN.search(name)} | {
            "sessionCount": status["sessionCount"],
            "residentMiB": status["residentBytes"] >> 20,
            "avatarCount": sum(shard["avatarCount"] for shard in status["world"]["shards"] if not shard["home"]),
        }
        increases = {name: value - self.counters.get(name, 0) for name, value in counters.items() if name not in sample["gauges"]}
        sample["rates"] |= {name: round(value / (self.time - self.status_time), 1) for name, value in increases.items() if value > 0}
        sample["stages"] = {name: row for name, stage in stages.items() if (row := summarize_stage(stage, self.stages.get(name, {})))}
        self.counters, self.stages, self.status_time = counters, stages, self.time
