#!/usr/bin/env python3
"""Restores ARCHIVE on 8 nodes, times three backups under load, and restores the last on 5. Usage: time-backup.py THRONG ARCHIVE SCENARIO DIRECTORY"""
import json, pathlib, re, subprocess, sys, threading, time, urllib.request

throng, archive, scenario, directory = sys.argv[1], sys.argv[2], sys.argv[3], pathlib.Path(sys.argv[4])
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_command(label, *arguments):
    start = time.monotonic()
    output = subprocess.run([throng, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout
    print(f"{label}: {time.monotonic() - start:.1f} s", flush=True)
    return output


def start_cluster(source, node_count):
    state = directory / f"nodes-{node_count}"
    run_command(f"restore on {node_count}", "restore", "--nodes", node_count, source, state)
    output = run_command("cluster up", "cluster", "up", "--nodes", node_count, "--state-directory", state, "--base-port", 17500)
    return state, re.search(r"Clients: +(\S+)", output)[1], re.search(r"Console: +(http://[^/]+)", output)[1]


def fetch_nodes():
    token = (state / "credentials/admin.token").read_text().strip()
    with opener.open(urllib.request.Request(address + "/api/cluster", headers={"Authorization": "Bearer " + token})) as response:
        return [node["world"] for node in json.load(response)["nodes"]]


def list_homes():
    return [shard["storage"] for node in fetch_nodes() for shard in node["shards"] if shard.get("storage") and shard["storage"]["modulus"]]


def sample_ticks(label, task):
    """Each sample is the longest tick of the last second."""
    thread = threading.Thread(target=task)
    count_overruns = lambda: sum(node["counters"].get("tickOverruns", 0) for node in fetch_nodes())
    overrun_count, ticks_ms = count_overruns(), []
    thread.start()
    while thread.is_alive():
        time.sleep(1)
        ticks_ms.append(round(max(node["maxTickMicros"] for node in fetch_nodes()) / 1000))
    print(f"{label}: maxTickMs={ticks_ms} overruns={count_overruns() - overrun_count} avatars={sum(node['load'] for node in fetch_nodes())}", flush=True)


state, bots = directory / "nodes-8", None
try:
    state, client_addresses, address = start_cluster(archive, 8)
    bots = subprocess.Popen([throng, "bots", scenario, "--connect", client_addresses, "--shard", "0/1", "--history", directory / "history",
                             "--credentials", state / "credentials"], stdout=subprocess.DEVNULL)
    while len(homes := list_homes()) < 8 or any(home["splitting"] for home in homes):
        time.sleep(2)
    print("stored:", sum(home["avatarCount"] for home in homes), "bytes:", sum(home["byteCount"] for home in homes), flush=True)
    for index in range(3):
        sample_ticks("before", lambda: time.sleep(10))
        sample_ticks("during", lambda: run_command("backup", "backup", "--credentials", state / "credentials", address, directory / f"{index}.zip"))
    print("archiveBytes:", (directory / "2.zip").stat().st_size)
    bots.terminate()
    run_command("cluster down", "cluster", "down", "--state-directory", state)
    state, _, address = start_cluster(directory / "2.zip", 5)
    print("stored:", sum(home["avatarCount"] for home in list_homes()), flush=True)
finally:
    if bots:
        bots.kill()
    run_command("cluster down", "cluster", "down", "--state-directory", state)
