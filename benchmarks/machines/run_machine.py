#!/usr/bin/env python3
"""Plays one machine's part in a run on separate machines. Start it on every machine with the same arguments but --host.

It starts a new cluster with TLS, plays the scenario and injects its faults. The last machine in `bots` then collects the histories,
writes report.json to its work directory and exits with the status of `throng check`. Each machine serves its history over HTTP without
authentication, so use a private network.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from faults import SUPPORTED_ACTIONS, Server, inject_faults, merge_faults, publish_statuses
from layout import ADMIN_PORT, CLIENT_PORT, ENSEMBLE_SIZE, FILE_PORT, ZOOKEEPER_PORT, AdminClient, Layout, download_file, publish_file, sleep_until

COLLECTION_TIMEOUT_SECONDS = 120


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--layout", type=Path, required=True, help='JSON: {"nodes": [HOST, ...], "gateways": [...], "bots": [...]}')
    parser.add_argument("--host", required=True, help="this machine's name in the layout")
    parser.add_argument("--start-at", type=int, required=True, help="Unix seconds, at least 150 s ahead")
    parser.add_argument("--throng", required=True, help="the path of bin/throng")
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", default="1")
    parser.add_argument("--node-capacity", default="2400")
    parser.add_argument("--transport", default="udp")
    parser.add_argument("--round-trip-ms", default="0")
    parser.add_argument("--shared-gateway-cpus", type=int, default=4, help="a gateway's CPU count on a machine with bots")
    return parser.parse_args()


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def create_server_command(options: argparse.Namespace, layout: Layout, server_id: int, cpus: list[int], has_faults: bool) -> list[str]:
    role_arguments = ["gateway"]
    if options.host in layout.nodes:
        role_arguments = [
            "node", f"--data-directory={options.work_directory / 'data'}", f"--founders={len(layout.nodes)}",
            f"--node-capacity={options.node_capacity}", "--embedded-gateway=false",
        ]
    return [
        "taskset", "-c", format_cpus(cpus), options.throng, *role_arguments, f"--node-id={server_id}", f"--host={options.host}",
        "--bind-host=0.0.0.0", f"--failure-domain={options.host}", f"--credentials={options.credentials}",
        "--ensemble=" + ",".join(f"{host}:{ZOOKEEPER_PORT}" for host in layout.nodes[:ENSEMBLE_SIZE]),
        f"--fault-injection={str(has_faults).lower()}",
    ]


def play_bots(options: argparse.Namespace, layout: Layout, admin: AdminClient, cpus: list[int]) -> None:
    shard_index = layout.bots.index(options.host)
    gateway_hosts = [options.host] if options.host in layout.gateways else layout.gateways
    command = [
        "taskset", "-c", format_cpus(cpus), options.throng, "bots", options.scenario, f"--seed={options.seed}", f"--scale={options.scale}",
        f"--shard={shard_index}/{len(layout.bots)}", f"--start-at={options.start_at}", f"--credentials={options.credentials}",
        f"--history={options.work_directory / 'history'}", f"--transport={options.transport}", f"--round-trip-ms={options.round_trip_ms}",
        "--connect=" + ",".join(f"wss://{host}:{CLIENT_PORT}" for host in gateway_hosts),
    ]
    if shard_index == 0:
        command.append("--admin=" + ",".join(f"https://{host}:{ADMIN_PORT}" for host in layout.nodes + layout.gateways))
    for host in gateway_hosts:
        admin.wait_until_ready(host, options.start_at)
    with (options.work_directory / "bots.log").open("w") as log:
        subprocess.run(command, stdout=log, stderr=log, check=True)
    archive = subprocess.run(["tar", "-cC", options.work_directory / "history", "."], stdout=subprocess.PIPE, check=True).stdout
    publish_file(options.work_directory / "public" / "history.tar", archive)


def check_run(options: argparse.Namespace, layout: Layout, executor: ThreadPoolExecutor) -> int:
    deadline = time.time() + COLLECTION_TIMEOUT_SECONDS

    def collect_history(host: str) -> Path:
        directory = options.work_directory / "histories" / host
        directory.mkdir(parents=True)
        subprocess.run(["tar", "-xC", directory], input=download_file(host, "history.tar", deadline), check=True)
        return directory

    directories = list(executor.map(collect_history, layout.bots))
    faults = merge_faults([json.loads(download_file(host, "faults.json", deadline)) for host in layout.nodes + layout.gateways])
    faults_path = options.work_directory / "faults.json"
    faults_path.write_text(json.dumps({"faults": faults}))
    publish_file(options.work_directory / "public" / "collected", b"")
    return subprocess.call([options.throng, "check", *directories, f"--faults={faults_path}", f"--report={options.work_directory / 'report.json'}"])


def main() -> int:
    options = parse_options()
    layout = Layout.read(options.layout)
    scenario = json.loads(options.scenario.read_text())
    faults = scenario.get("faults", [])
    for fault in faults:
        if fault["action"] not in SUPPORTED_ACTIONS or fault["target"] == "all":
            sys.exit(f"action={fault['action']} with target={fault['target']} is supported only by 'throng run'")
    public_directory = options.work_directory / "public"
    public_directory.mkdir(parents=True)
    admin = AdminClient(options.credentials)
    server_cpus = bot_cpus = sorted(os.sched_getaffinity(0))
    if options.host in layout.gateways and options.host in layout.bots:
        server_cpus, bot_cpus = server_cpus[: options.shared_gateway_cpus], bot_cpus[options.shared_gateway_cpus :]
    is_checker = options.host == layout.get_checker_host()
    file_server = ThreadingHTTPServer(("", FILE_PORT), partial(SimpleHTTPRequestHandler, directory=public_directory))
    file_server.socket.listen(len(layout.nodes + layout.gateways))
    servers = [
        Server(server_id, host, create_server_command(options, layout, server_id, server_cpus, bool(faults)), options.work_directory, admin)
        for server_id, host in layout.get_hosts_by_server_id().items()
        if host == options.host
    ]
    executor = ThreadPoolExecutor(16)
    try:
        executor.submit(file_server.serve_forever)
        tasks = [executor.submit(play_bots, options, layout, admin, bot_cpus)] if options.host in layout.bots else []
        if is_checker:
            tasks.append(executor.submit(publish_statuses, faults, layout, admin, options.start_at, public_directory))
        for server in servers:
            publish_file(public_directory / "faults.json", json.dumps(inject_faults(server, faults, layout, options.start_at, options.seed)).encode())
        for task in tasks:
            task.result()
        sleep_until(options.start_at + scenario["durationSeconds"] + 5)
        status = check_run(options, layout, executor) if is_checker else 0
        download_file(layout.get_checker_host(), "collected", time.time() + COLLECTION_TIMEOUT_SECONDS)
        for server in servers:
            if server.process.poll() is not None:
                sys.exit(f"server_id={server.server_id} exited by itself; see {server.log_path}")
        return status
    finally:
        for server in servers:
            server.kill_process()
        file_server.shutdown()


if __name__ == "__main__":
    sys.exit(main())
