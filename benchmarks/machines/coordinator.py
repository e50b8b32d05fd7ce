"""Collects the machines' reports, decides the bots' weights and the times of the start and the stop, and checks the histories."""

import argparse
import json
import subprocess
import tarfile
import time
from collections import Counter, defaultdict
from dataclasses import asdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from io import BytesIO
from pathlib import Path
from threading import Event, Lock, Thread

from faults import merge_faults, publish_statuses
from layout import COORDINATOR_PORT, AdminClient, Json, Layout
from speed import compute_weights, select_machines
from summarize import find_percentile, print_phases

# Machines report once a second, and the bots need a further second.
ANNOUNCEMENT_SECONDS = 5
PROGRESS_SECONDS = 5
WAIT_NOTICE_SECONDS = 10


class Coordinator:
    def __init__(self, options: argparse.Namespace, layout: Layout) -> None:
        self.options, self.layout = options, layout
        self.directory: Path = options.work_directory / "results"
        self.directory.mkdir()
        self.lock = Lock()
        self.plan: Json = {}
        self.state_by_host: dict[str, Json] = {}
        self.statuses_by_path: dict[str, list[Json]] = {}
        self.progress_by_host: dict[str, Json] = {}
        self.latencies_by_host: dict[str, Counter[int]] = defaultdict(Counter)
        self.event_log = (self.directory / "events.jsonl").open("w", buffering=1)

    def apply_report(self, report: Json) -> Json:
        with self.lock:
            self.state_by_host[report["host"]] = report["state"]
            for event in report["events"]:
                self.event_log.write(json.dumps(event | {"host": report["host"]}, separators=(",", ":")) + "\n")
                if event["event"] == "progress":
                    self.progress_by_host[report["host"]] = event
                    self.latencies_by_host[report["host"]].update({int(ms): weight for ms, weight in event["latencyMs"].items()})
            return dict(self.plan)

    def list_hosts_without(self, key: str) -> list[str]:
        with self.lock:
            for host, state in self.state_by_host.items():
                if "error" in state:
                    raise RuntimeError(f"host={host} failed: {state['error']}")
            return [host for host in self.layout.list_playing_hosts() if key not in self.state_by_host.get(host, {})]

    def wait_for_hosts(self, key: str, stopped: Event) -> None:
        notice_time = time.time() + WAIT_NOTICE_SECONDS
        while hosts := self.list_hosts_without(key):
            if stopped.wait(0.2):
                raise RuntimeError(f"stopped while hosts={hosts} had not reported {key}")
            if time.time() > notice_time:
                notice_time += WAIT_NOTICE_SECONDS
                print(f"{len(hosts)} machines have not reported {key}: {' '.join(hosts[:8])}", flush=True)

    def print_progress(self) -> None:
        with self.lock:
            latencies_by_host, self.latencies_by_host = self.latencies_by_host, defaultdict(Counter)
            totals = {key: sum(event[key] for event in self.progress_by_host.values()) for key in ("avatarCount", "refusedCount", "violationCount", "lateInputCount")}
        merged = sum(latencies_by_host.values(), Counter())
        ranked = sorted((find_percentile(latencies, 0.99), host) for host, latencies in latencies_by_host.items() if latencies) or [(0, "")]
        print(
            f"{time.time() - self.plan['start']:4.0f} s  p50={find_percentile(merged, 0.5)} p99={find_percentile(merged, 0.99)} ms",
            *(f"{key}={value}" for key, value in totals.items()),
            f" p99 by machine: median={ranked[len(ranked) // 2][0]}",
            *(f"{host}={p99}" for p99, host in ranked[-3:]),
            flush=True,
        )

    def start_server(self) -> None:
        coordinator = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                if self.path in coordinator.statuses_by_path:
                    self.send_json(coordinator.statuses_by_path[self.path])
                else:
                    self.send_error(404)

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                host = self.path.removeprefix("/histories/")
                if host in coordinator.layout.bots:
                    with tarfile.open(fileobj=BytesIO(body)) as archive:
                        archive.extractall(coordinator.options.work_directory / "histories" / host, filter="data")
                    self.send_json({})
                else:
                    self.send_json(coordinator.apply_report(json.loads(body)))

            def send_json(self, value: Json | list[Json]) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(value).encode())

            def log_message(self, format: str, *args: object) -> None:
                pass

        server = ThreadingHTTPServer((self.options.bind_host, COORDINATOR_PORT), Handler)
        server.socket.listen(4 * len(self.layout.list_playing_hosts()))
        Thread(target=server.serve_forever, daemon=True).start()

    def coordinate_run(self, faults: list[Json], stopped: Event) -> int:
        """Returns the status of `throng check`. Setting `stopped` ends the run early."""
        self.start_server()
        try:
            self.play_scenario(faults, stopped)
        finally:
            self.plan["finished"] = True
            time.sleep(ANNOUNCEMENT_SECONDS)
        print("The histories are collected, and the other machines are no longer needed.", flush=True)
        print_phases(self.directory / "events.jsonl", self.options.phases, int(self.options.node_capacity))
        faults_path = self.directory / "faults.json"
        faults_path.write_text(json.dumps({"faults": merge_faults([state.get("faults", {}) for state in self.state_by_host.values()])}))
        histories = [self.options.work_directory / "histories" / host for host in self.layout.bots]
        return subprocess.call([self.options.throng, "check", *histories, f"--faults={faults_path}", f"--report={self.directory / 'report.json'}"])

    def play_scenario(self, faults: list[Json], stopped: Event) -> None:
        self.wait_for_hosts("prepared", stopped)
        self.plan["measure"] = True
        self.wait_for_hosts("measurement", stopped)
        measurements = {host: state["measurement"] for host, state in self.state_by_host.items()}
        self.layout = select_machines(self.layout, {host: measurement["stolenCpus"] for host, measurement in measurements.items()}, self.options.spare_fraction)
        print("Spare machines, which are no longer needed:", *sorted(measurements.keys() - self.layout.list_playing_hosts()) or ["none"])
        self.plan["layout"] = asdict(self.layout)
        self.plan["weights"] = compute_weights([measurements[host]["speed"] for host in self.layout.bots])
        print("Weights of the bots' machines:", *sorted(self.plan["weights"]), flush=True)
        self.wait_for_hosts("ready", stopped)
        print(f"The last node was ready {max(self.state_by_host[host]['ready'] for host in self.layout.nodes):.0f} s after its launch.")
        self.plan["start"] = start = int(time.time()) + ANNOUNCEMENT_SECONDS
        arguments = (faults, self.layout, AdminClient(self.options.credentials), start, self.statuses_by_path)
        Thread(target=publish_statuses, args=arguments, daemon=True).start()
        while self.list_hosts_without("played"):
            time.sleep(PROGRESS_SECONDS - (time.time() - start) % PROGRESS_SECONDS)
            if stopped.is_set():
                self.plan.setdefault("stop", int(time.time()) + ANNOUNCEMENT_SECONDS)
            self.print_progress()
        self.plan["played"] = True
        self.wait_for_hosts("uploaded", Event())
