#!/usr/bin/env python3
"""Plays surge.json on 5 nodes and 2 gateways that are too small for it, doubles both, removes the added servers again, and checks the run.
It uses only the manual's commands and API. The added servers get half of the CPUs, since their start would otherwise starve the others.
Usage: double-and-shrink.py THRONG NEW_DIRECTORY BASE_PORT"""
import json, os, pathlib, subprocess, sys, time, urllib.request

throng, directory, base_port = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
scenario_file = pathlib.Path(__file__).with_name("surge.json")
avatar_count = sum(population["count"] for population in json.loads(scenario_file.read_text())["populations"])
FOUNDERS, GATEWAYS, ADDED_NODES, ADDED_GATEWAYS = [1, 2, 3, 4, 5], [21, 22], [6, 7, 8, 9, 10], [23, 24]
JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
credentials, processes, start_time = directory / "credentials", {}, time.monotonic()
cpus = sorted(os.sched_getaffinity(0))
added_cpus = ",".join(map(str, cpus[:len(cpus) // 2]))
os.sched_setaffinity(0, cpus[len(cpus) // 2:])


def get_port(server_id, offset):
    return base_port + 8 * server_id + offset


def start_server(server_id):
    options = ["gateway", "--session-capacity=250", "--session-threads=1"] if server_id >= GATEWAYS[0] else [
        "node", "--node-capacity=100", "--embedded-gateway=false", f"--data-directory={directory}/data-{server_id}"]
    ensemble = ",".join(f"127.0.0.1:{get_port(founder_id, 4)}" for founder_id in FOUNDERS)
    processes[server_id] = subprocess.Popen(
        [*(["taskset", "-c", added_cpus] if server_id in ADDED_NODES + ADDED_GATEWAYS else []), throng, *options, f"--node-id={server_id}", f"--failure-domain=server-{server_id}", f"--credentials={credentials}",
         f"--ensemble={ensemble}", "--warm-up-seconds=4", f"--client-port={get_port(server_id, 0)}",
         f"--admin-port={get_port(server_id, 1)}", f"--peer-port={get_port(server_id, 2)}"],
        env=os.environ | {"THRONG_NODE_JAVA_OPTIONS": JAVA_OPTIONS, "THRONG_GATEWAY_JAVA_OPTIONS": JAVA_OPTIONS + " -Xms256m -XX:SoftMaxHeapSize=256m"},
        stderr=open(directory / f"{server_id}.log", "w"))


def call_api(server_id, path, method="GET", body=None):
    headers = {"Authorization": "Bearer " + (credentials / "admin.token").read_text().strip()}
    request = urllib.request.Request(f"http://127.0.0.1:{get_port(server_id, 1)}{path}", body and json.dumps(body).encode(), headers, method=method)
    with opener.open(request, timeout=15) as response:
        return json.load(response)


def wait_until(description, condition):
    deadline = time.monotonic() + 120
    while True:
        try:
            if condition():
                return print_state(description)
        except OSError:
            pass  # The server is starting.
        if time.monotonic() > deadline:
            print_state("timeout")
            raise TimeoutError(description)
        time.sleep(0.5)


def print_state(description):
    report = call_api(1, "/api/cluster")
    nodes = {node["world"]["node"]["nodeId"]: count_avatars(node) for node in report["nodes"]}
    sessions = {gateway["world"]["node"]["nodeId"]: gateway["sessionCount"] for gateway in report["gateways"]}
    print(f"{time.monotonic() - start_time:5.1f} s {description}: queued={report['admission']['queuedCount']} needed={fetch_needed_counts()}",
          f"avatars={[count for _, count in sorted(nodes.items())]} sessions={[count for _, count in sorted(sessions.items())]}", flush=True)


def count_avatars(status):
    return sum(shard["avatarCount"] for shard in status["world"]["shards"] if not shard["home"])


def fetch_needed_counts():
    redundancy = call_api(1, "/api/cluster")["redundancy"]
    return redundancy["neededNodeCount"], redundancy["neededGatewayCount"]


def fetch_statuses(server_ids):
    return [call_api(server_id, "/api/status") for server_id in server_ids]


def stop_servers(server_ids):
    for server_id in server_ids:
        processes[server_id].terminate()
    for server_id in server_ids:
        processes.pop(server_id).wait()


directory.mkdir(parents=True)
subprocess.run([throng, "credentials", credentials], check=True, stdout=subprocess.DEVNULL)
try:
    for server_id in FOUNDERS + GATEWAYS:
        start_server(server_id)
    wait_until("ready", lambda: all(status["world"]["ready"] for status in fetch_statuses(FOUNDERS + GATEWAYS)))
    call_api(1, "/api/settings", "PATCH", {"admission": {"maxQueuedAvatars": 1000}})
    processes["bots"] = subprocess.Popen(
        [throng, "bots", scenario_file, "--connect", ",".join(f"ws://127.0.0.1:{get_port(gateway_id, 0)}" for gateway_id in GATEWAYS),
         "--credentials", credentials, "--history", directory / "history"], stdout=open(directory / "bots.log", "w"))
    wait_until("first login", lambda: call_api(1, "/api/admission")["avatarCount"] > 0)
    start_time = time.monotonic()
    wait_until("logins wait", lambda: call_api(1, "/api/admission")["queuedCount"] > 0)
    wait_until("the metrics ask for more", lambda: (needed := fetch_needed_counts())[0] > len(FOUNDERS) and needed[1] > len(GATEWAYS))
    for server_id in ADDED_NODES + ADDED_GATEWAYS:
        start_server(server_id)
    wait_until("the added servers are ready", lambda: all(status["world"]["ready"] for status in fetch_statuses(ADDED_NODES + ADDED_GATEWAYS)))
    wait_until("each added gateway has sessions", lambda: all(status["sessionCount"] for status in fetch_statuses(ADDED_GATEWAYS)))
    wait_until("each added node has avatars", lambda: all(map(count_avatars, fetch_statuses(ADDED_NODES))))
    wait_until("all are admitted", lambda: sum(status["sessionCount"] for status in fetch_statuses(GATEWAYS + ADDED_GATEWAYS)) >= avatar_count
               and call_api(1, "/api/admission")["queuedCount"] == 0)
    wait_until("the fans have left", lambda: call_api(1, "/api/admission")["avatarCount"] < 130)
    wait_until("the metrics ask for fewer", lambda: fetch_needed_counts()[0] <= len(FOUNDERS))
    for server_id in ADDED_NODES:
        call_api(server_id, "/api/decommission", "POST")
    stop_servers(ADDED_GATEWAYS)
    print_state("the added gateways have drained and stopped")
    wait_until("the added nodes are removable", lambda: all(status["removable"] for status in fetch_statuses(ADDED_NODES)))
    stop_servers(ADDED_NODES)
    wait_until("the cluster is healthy", lambda: (report := call_api(1, "/api/cluster"))["removedNodeIds"] == ADDED_NODES
               and not report["unreachableNodes"] and not report["unreachableGateways"] and report["redundancy"]["twoNodes"]["spareAvatars"] > 0)
    processes.pop("bots").wait()
finally:
    for process in processes.values():
        process.terminate() if process is processes.get("bots") else process.kill()
sys.exit(subprocess.run([throng, "check", directory / "history", "--report", directory / "report.json"]).returncode)
