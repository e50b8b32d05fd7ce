"""Injects a scenario's faults on separate machines. Each machine selects the targets from one status and acts on its own server."""

import json
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

from layout import AdminClient, Json, Layout, call_coordinator, retry_until, sleep_until

SELECTION_LEAD_SECONDS = 2
DISK_COPY_AGE_SECONDS = 5
RESTART_TIMEOUT_SECONDS = 120
SUPPORTED_ACTIONS = "kill wipe rollback pause slowCpu slowNetwork cutLink partition partitionOneWay clockSkew drain".split()
SUPPORTED_TARGETS = "busiest busiestAndReplica gateway allGateways coordinator random zone".split()


class Server:
    def __init__(self, server_id: int, host: str, command: list[str], work_directory: Path, admin: AdminClient) -> None:
        self.server_id, self.host, self.command, self.admin = server_id, host, command, admin
        self.data_directory = work_directory / "data"
        self.log_path = work_directory / "server.log"
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        self.start_process()
        self.admin.wait_until_ready(self.host, time.time() + RESTART_TIMEOUT_SECONDS)


def get_selection_seconds(fault: Json) -> float:
    return float(fault["atSeconds"]) - SELECTION_LEAD_SECONDS - (DISK_COPY_AGE_SECONDS if fault["action"] == "rollback" else 0)


def publish_statuses(faults: list[Json], layout: Layout, admin: AdminClient, start: float, statuses_by_path: dict[str, list[Json]]) -> None:
    """Publishes what `select_targets` reads, so that the cluster answers one request for each fault, not one per machine."""
    for seconds in sorted(set(map(get_selection_seconds, faults))):
        sleep_until(start + seconds)
        cluster = json.loads(admin.send_request(layout.nodes[-1], "/api/cluster"))
        statuses = []
        for status in cluster["nodes"] + cluster["gateways"]:
            regions = sorted((shard for shard in status["world"]["shards"] if not shard["home"]), key=lambda shard: -shard["avatarCount"])
            statuses.append({
                "id": status["world"]["node"]["nodeId"],
                "zone": status["world"]["node"]["zone"],
                "isNode": status in cluster["nodes"],
                "avatarCount": sum(region["avatarCount"] for region in regions),
                "sessionCount": status["sessionCount"],
                "isCoordinator": status["zooKeeperLeader"],
                "replicaIds": regions[0]["healthyNodeIds"] if regions else [],
            })
        statuses_by_path[f"/statuses/{seconds}"] = statuses


def select_targets(fault: Json, statuses: list[Json], excluded_ids: set[int], generator: random.Random) -> list[int]:
    nodes = sorted((s for s in statuses if s["isNode"] and s["id"] not in excluded_ids), key=lambda s: -s["avatarCount"])
    gateways = sorted((s for s in statuses if not s["isNode"] and s["id"] not in excluded_ids), key=lambda s: -s["sessionCount"])
    if fault["target"] == "zone":
        return [server["id"] for server in nodes + ([] if fault["onlyNodes"] else gateways) if server["zone"] == nodes[0]["zone"]]
    if fault["target"] == "allGateways":
        return [gateway["id"] for gateway in gateways]
    ranked_ids = {
        "busiest": [node["id"] for node in nodes],
        "busiestAndReplica": [nodes[0]["id"], *nodes[0]["replicaIds"]],
        "gateway": [gateway["id"] for gateway in gateways],
        "coordinator": [node["id"] for node in nodes if node["isCoordinator"]],
        "random": [node["id"] for node in generator.sample(nodes, len(nodes))],
    }[fault["target"]]
    target_ids = [server_id for server_id in dict.fromkeys(ranked_ids) if server_id not in excluded_ids][: fault.get("count", 1)]
    if fault["action"] == "cutLink" and len(target_ids) == 1:
        target_ids.append(next(gateway["id"] for gateway in gateways if gateway["id"] not in target_ids))
    return target_ids


def inject_fault(server: Server, fault: Json, target_ids: list[int], start: float, generator: random.Random) -> Json:
    """Returns the fault as it happened to `server`, in the format of `throng check --faults`."""
    action = fault["action"]
    copy_directory = server.data_directory.with_name("data-copy")
    inbound = generator.random() < 0.5
    skew = {"offsetMs": generator.randint(-3_600_000, 3_600_000), "driftPpm": generator.uniform(-500, 500)}
    heal_links, heal_partition = ("/api/faults/links", {"sendDelayMs": 0}), ("/api/faults/partition", {"inbound": False, "outbound": False})
    requests: dict[str, tuple[tuple[str, Json], tuple[str, Json]]] = {
        "cutLink": (("/api/faults/links", {"unreachableNodeIds": target_ids, "sendDelayMs": 0}), heal_links),
        "slowNetwork": (("/api/faults/links", {"sendDelayMs": 80}), heal_links),
        "partition": (("/api/faults/partition", {"inbound": True, "outbound": True}), heal_partition),
        "partitionOneWay": (("/api/faults/partition", {"inbound": inbound, "outbound": not inbound}), heal_partition),
        "clockSkew": (("/api/faults/clock", skew), ("/api/faults/clock", {"offsetMs": 0, "driftPpm": 0})),
        "drain": (("/api/drain", {}), ("/api/undrain", {})),
    }
    if action == "rollback":
        sleep_until(start + fault["atSeconds"] - DISK_COPY_AGE_SECONDS)
        shutil.copytree(server.data_directory, copy_directory, dirs_exist_ok=True)
    sleep_until(start + fault["atSeconds"])
    fault_start = time.time()
    fault_end = fault_start + fault["durationSeconds"]
    if action in requests:
        server.admin.send_request(server.host, *requests[action][0])
        sleep_until(fault_end)
        server.admin.send_request(server.host, *requests[action][1])
    elif action in ("pause", "slowCpu"):
        stopped_seconds, period_seconds = (0.06, 0.1) if action == "slowCpu" else (fault["durationSeconds"],) * 2
        for period_index in range(round(fault["durationSeconds"] / period_seconds)):
            server.process.send_signal(signal.SIGSTOP)
            sleep_until(fault_start + period_index * period_seconds + stopped_seconds)
            server.process.send_signal(signal.SIGCONT)
            sleep_until(fault_start + (period_index + 1) * period_seconds)
    else:
        server.kill_process()
        if action != "kill":
            shutil.rmtree(server.data_directory)
        if action == "rollback":
            copy_directory.rename(server.data_directory)
        sleep_until(fault_end)
        server.restart_process()
    return {"atSeconds": fault_start - start, "action": action, "nodeIds": [server.server_id], "durationSeconds": time.time() - fault_start}


def inject_faults(server: Server, faults: list[Json], layout: Layout, start: float, seed: int, stopped: Event) -> dict[int, Json]:
    """Returns the faults that hit `server` before the run was `stopped`, by their index in the scenario."""
    end_seconds_by_id: dict[int, float] = {}
    results: dict[int, Future[Json]] = {}
    with ThreadPoolExecutor() as executor:
        for index, fault in sorted(enumerate(faults), key=lambda entry: get_selection_seconds(entry[1])):
            seconds = get_selection_seconds(fault)
            if stopped.wait(start + seconds + SELECTION_LEAD_SECONDS / 2 - time.time()):
                break
            request = partial(call_coordinator, layout, f"/statuses/{seconds}")
            statuses = json.loads(retry_until(request, time.time() + 5, f"the coordinator has no status of second={seconds}"))
            excluded_ids = {server_id for server_id, end_seconds in end_seconds_by_id.items() if end_seconds > seconds}
            generator = random.Random(f"{seed}/{index}")
            target_ids = select_targets(fault, statuses, excluded_ids, generator)
            end_seconds_by_id |= dict.fromkeys(target_ids, fault["atSeconds"] + fault["durationSeconds"])
            if server.server_id in target_ids:
                results[index] = executor.submit(inject_fault, server, fault, target_ids, start, generator)
    return {index: result.result() for index, result in results.items()}


def merge_faults(faults_by_server: list[dict[str, Json]]) -> list[Json]:
    """Joins each fault's records into one that lasts from the first start to the last end."""
    merged = []
    for index in sorted({index for faults in faults_by_server for index in faults}, key=int):
        records = [faults[index] for faults in faults_by_server if index in faults]
        start_seconds = min(record["atSeconds"] for record in records)
        merged.append({
            "atSeconds": start_seconds,
            "action": records[0]["action"],
            "nodeIds": [record["nodeIds"][0] for record in records],
            "durationSeconds": max(record["atSeconds"] + record["durationSeconds"] for record in records) - start_seconds,
        })
    return merged
