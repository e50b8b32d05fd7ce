#!/usr/bin/env python3
"""Plays one machine's part in a run on separate machines. Start it on every machine with the same arguments but --host.

The coordinator prints the live latency and the table of phases, writes to results/ in its work directory, and exits with the status of
`throng check`. SIGINT or SIGTERM makes it stop the run early and still report. It has no authentication, so use a private network.
"""

import argparse
import json
import signal
import sys
from pathlib import Path
from threading import Event

from coordinator import Coordinator
from faults import SUPPORTED_ACTIONS, SUPPORTED_TARGETS
from layout import FIRST_GATEWAY_ID, Layout
from player import Player
from summarize import parse_bounds

MAX_SPARE_FRACTION = 0.2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--layout", type=Path, required=True, help='JSON: {"nodes": [HOST, ...], "gateways": [...], "bots": [...], "coordinator": HOST}')
    parser.add_argument("--host", required=True, help="this machine's name in the layout")
    parser.add_argument("--bind-host", default="0.0.0.0")
    parser.add_argument("--throng", required=True, help="the path of bin/throng")
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", default="1")
    parser.add_argument("--node-capacity", default="2400")
    parser.add_argument("--nodes-per-machine", type=int, default=1, help="node processes on each machine of `nodes`; only the first has its counters sampled")
    parser.add_argument("--transport", default="udp")
    parser.add_argument("--round-trip-ms", default="0")
    parser.add_argument("--shared-gateway-cpus", type=int, default=4, help="a gateway's CPU count on a machine with bots")
    parser.add_argument("--spare-fraction", type=float, default=0, help=f"the share of each role's machines that the test leaves out, at most {MAX_SPARE_FRACTION}")
    parser.add_argument("--zone-only-nodes", action="store_true", help="the target `zone` leaves out gateways, for networks that cannot carry their sessions")
    parser.add_argument("--setup-command", help="a shell command that each machine runs before its test, such as tune_virtual_machine.sh")
    parser.add_argument("--phases", type=parse_bounds, help="the seconds that bound the table's phases, such as 0,140,330. Default: the whole run")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    layout = Layout.read(options.layout)
    scenario = json.loads(options.scenario.read_text())
    options.phases = options.phases or [0, scenario["durationSeconds"]]
    faults = [fault | {"onlyNodes": options.zone_only_nodes} for fault in scenario.get("faults", [])]
    for fault in faults:
        if fault["action"] not in SUPPORTED_ACTIONS or fault["target"] not in SUPPORTED_TARGETS:
            sys.exit(f"action={fault['action']} with target={fault['target']} is supported only by 'throng run'")
    if faults and options.nodes_per_machine > 1:
        sys.exit(f"a scenario with faults needs --nodes-per-machine=1, not {options.nodes_per_machine}")
    if not 0 < len(layout.nodes) * options.nodes_per_machine < FIRST_GATEWAY_ID:
        sys.exit(f"--nodes-per-machine={options.nodes_per_machine} on {len(layout.nodes)} machines must give 1..{FIRST_GATEWAY_ID - 1} nodes")
    if not 0 <= options.spare_fraction <= MAX_SPARE_FRACTION:
        sys.exit(f"--spare-fraction={options.spare_fraction} must be in 0..{MAX_SPARE_FRACTION}")
    if layout.coordinator in layout.list_playing_hosts():
        sys.exit(f"coordinator={layout.coordinator} must have no other role")
    options.work_directory.mkdir(parents=True)
    if options.host != layout.coordinator:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        Player(options, layout, faults).play_part()
        return 0
    stopped = Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stopped.set())
    return Coordinator(options, layout).coordinate_run(faults, stopped)


if __name__ == "__main__":
    sys.exit(main())
