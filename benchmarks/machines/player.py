"""One machine's part in a run: its server, its bots, its faults and its samples."""

import argparse
import json
import os
import socket
import subprocess
import tarfile
import time
import traceback
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event, Thread
from typing import Any

from faults import Server, inject_faults
from layout import ADMIN_PORT, CLIENT_PORT, ENSEMBLE_SIZE, PEER_PORT, PORT_STRIDE, ZOOKEEPER_PORT, AdminClient, Json, Layout, call_coordinator, retry_until
from sampler import Sampler
from speed import measure_machine

SAMPLE_SECONDS = 5
READY_TIMEOUT_SECONDS = 600


def pin_command(cpus: list[int], command: list[Any]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


class Player:
    def __init__(self, options: argparse.Namespace, layout: Layout, faults: list[Json]) -> None:
        self.options, self.layout, self.faults, self.host = options, layout, faults, options.host
        self.admin = AdminClient(options.credentials)
        self.state: Json = {}
        self.plan: Json = {}
        self.events: deque[Json] = deque()
        self.stopped = Event()
        self.server: Server | None = None
        self.further_nodes: list[Server] = []
        self.bots: subprocess.Popen[str] | None = None
        self.server_cpus: list[int] = []
        self.bot_cpus: list[int] = []

    def play_part(self) -> None:
        """Exchanges a report for the plan once a second, until the coordinator has finished."""
        Thread(target=self.run_steps, daemon=True).start()
        try:
            while "finished" not in self.plan:
                self.exchange_report()
                time.sleep(1)
        finally:
            for process in (self.bots, *(server.process for server in self.list_servers())):
                if process:
                    process.kill()

    def list_servers(self) -> list[Server]:
        return [self.server, *self.further_nodes] if self.server else []

    def exchange_report(self) -> None:
        state, events = dict(self.state), [self.events.popleft() for _ in range(len(self.events))]
        try:
            self.plan = json.loads(call_coordinator(self.layout, "/report", json.dumps({"host": self.host, "state": state, "events": events}).encode()))
        except OSError:
            self.events.extendleft(reversed(events))
        if "stop" in self.plan and not self.stopped.is_set():
            self.stopped.set()
            if self.bots and self.bots.poll() is None:
                print("stop", self.plan["stop"], file=self.bots.stdin, flush=True)

    def wait_for_plan(self, key: str) -> Any:
        while key not in self.plan:
            time.sleep(0.1)
        return self.plan[key]

    def run_steps(self) -> None:
        try:
            self.prepare_machine()
            self.state["prepared"] = True
            # Machines that share a host take CPU time from each other only if they are busy at the same time.
            self.wait_for_plan("measure")
            self.state["measurement"] = measurement = measure_machine()
            self.events.append({"event": "machine", "role": "node" if self.host in self.layout.nodes else "gateway"} | measurement)
            self.layout = Layout(**self.wait_for_plan("layout"))
            if self.host not in self.layout.list_playing_hosts():
                return
            self.wait_for_plan("weights")
            launch_time = time.time()
            self.start_processes()
            self.state["ready"] = time.time() - launch_time
            self.play_scenario(self.wait_for_plan("start"))
            self.state["played"] = True
            # An upload would disturb the machines that are still playing.
            self.wait_for_plan("played")
            for server in self.list_servers():
                if server.process.poll() is not None:
                    print(f"server_id={server.server_id} exited by itself; see {server.log_path}", flush=True)
                    self.events.append({"event": "crash"})
            self.upload_history()
            self.state["uploaded"] = True
        except Exception as error:
            traceback.print_exc()
            self.state["error"] = repr(error)

    def prepare_machine(self) -> None:
        if self.options.setup_command:
            subprocess.run(self.options.setup_command, shell=True, check=True)
        self.server_cpus = self.bot_cpus = cpus = sorted(os.sched_getaffinity(0))
        if self.host in self.layout.gateways and self.host in self.layout.bots:
            self.server_cpus, self.bot_cpus = cpus[: self.options.shared_gateway_cpus], cpus[self.options.shared_gateway_cpus :]

    def start_processes(self) -> None:
        deadline = time.time() + READY_TIMEOUT_SECONDS
        for server_id, host in self.layout.get_hosts_by_server_id().items():
            if host == self.host:
                count = self.options.nodes_per_machine if host in self.layout.nodes else 1
                self.server, *self.further_nodes = (self.start_server(server_id + index * len(self.layout.nodes), index) for index in range(count))
        if self.host in self.layout.bots:
            # The bots warm up while the servers do, but they need one open port.
            gateway_hosts = [self.host] if self.host in self.layout.gateways else self.layout.gateways
            retry_until(lambda: socket.create_connection((gateway_hosts[0], CLIENT_PORT), 5).close(), deadline, f"host={gateway_hosts[0]} did not listen")
            with (self.options.work_directory / "bots.log").open("w") as log:
                command = self.create_bots_command(gateway_hosts, self.plan["weights"])
                self.bots = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
            self.read_bot_events("ready")
        for index in range(len(self.list_servers())):
            self.admin.wait_until_ready(self.host, deadline, ADMIN_PORT + index * PORT_STRIDE)

    def start_server(self, server_id: int, index: int) -> Server:
        directory = self.options.work_directory / f"server-{server_id}"
        directory.mkdir()
        return Server(server_id, self.host, self.create_server_command(server_id, index * PORT_STRIDE, directory), directory, self.admin)

    def play_scenario(self, start: int) -> None:
        Thread(target=self.record_samples, args=(start,), daemon=True).start()
        with ThreadPoolExecutor() as executor:
            injection = self.server and executor.submit(inject_faults, self.server, self.faults, self.layout, start, self.options.seed, self.stopped)
            if self.bots:
                print("start", start, file=self.bots.stdin, flush=True)
                self.read_bot_events("finished")
            if injection:
                self.state["faults"] = injection.result()

    def read_bot_events(self, last_event_name: str) -> None:
        assert self.bots and self.bots.stdout
        for line in self.bots.stdout:
            self.events.append(event := json.loads(line))
            if event["event"] == last_event_name:
                return
        raise RuntimeError(f"the bots exited with status={self.bots.wait()} before event={last_event_name}; see bots.log")

    def record_samples(self, start: int) -> None:
        # Reading /proc takes tens of milliseconds, and must not preempt a server's thread. The policy applies to this thread alone.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        sampler = Sampler(self.admin, self.server and self.host)
        while "played" not in self.plan:
            time.sleep(SAMPLE_SECONDS - (time.time() - start) % SAMPLE_SECONDS)
            self.events.append({"event": "sample", "second": round(time.time() - start)} | sampler.take_sample())

    def upload_history(self) -> None:
        if self.bots:
            path = self.options.work_directory / "history.tar"
            with tarfile.open(path, "w") as archive:
                archive.add(self.options.work_directory / "history", ".")
            with path.open("rb") as file:
                call_coordinator(self.layout, f"/histories/{self.host}", file, path.stat().st_size)

    def create_server_command(self, server_id: int, port_offset: int, directory: Path) -> list[str]:
        options, layout = self.options, self.layout
        # The sessions of a gateway that shares its machine with their bots leave it only in a run with faults.
        pool_arguments = [f"--pool={self.host}", f"--pool-exit={str(bool(self.faults)).lower()}"]
        role_arguments = ["gateway", *(pool_arguments if self.host in layout.bots else [])]
        if self.host in layout.nodes:
            role_arguments = [
                "node", f"--data-directory={directory / 'data'}", f"--founders={len(layout.nodes) * options.nodes_per_machine}",
                f"--admin-port={ADMIN_PORT + port_offset}", f"--peer-port={PEER_PORT + port_offset}",
                f"--node-capacity={options.node_capacity}", "--embedded-gateway=false",
            ]
        return pin_command(self.server_cpus, [
            options.throng, *role_arguments, "--tls", f"--node-id={server_id}", f"--host={self.host}", f"--bind-host={options.bind_host}",
            f"--failure-domain={self.host}", f"--credentials={options.credentials}", f"--fault-injection={str(bool(self.faults)).lower()}",
            *([f"--zone={layout.zones[self.host]}"] if layout.zones else []),
            "--ensemble=" + ",".join(f"{host}:{ZOOKEEPER_PORT}" for host in layout.nodes[:ENSEMBLE_SIZE]),
        ])

    def create_bots_command(self, gateway_hosts: list[str], weights: list[float]) -> list[str]:
        options, layout = self.options, self.layout
        shard_index, shard_count = layout.bots.index(self.host), len(layout.bots)
        admin_addresses = [f"{host}:{ADMIN_PORT}" for host in layout.gateways]
        admin_addresses += [f"{host}:{ADMIN_PORT + index * PORT_STRIDE}" for index in range(options.nodes_per_machine) for host in layout.nodes]
        return [
            options.throng, "bots", str(options.scenario), "--bot-cpus=" + ",".join(map(str, self.bot_cpus)), "--supervised", f"--seed={options.seed}", f"--scale={options.scale}",
            f"--shard={shard_index}/{shard_count}", "--shard-weights=" + ",".join(map(str, weights)), f"--credentials={options.credentials}",
            f"--history={options.work_directory / 'history'}", f"--transport={options.transport}", f"--round-trip-ms={options.round_trip_ms}",
            "--connect=" + ",".join(f"wss://{host}:{CLIENT_PORT}" for host in gateway_hosts),
            *(f"--admin=https://{address}" for address in admin_addresses[shard_index::shard_count]),
        ]
