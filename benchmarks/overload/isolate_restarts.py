#!/usr/bin/env python3
"""Runs `throng run`, and moves each server that a fault restarts to other CPUs, as if it had its own machine. It needs Linux."""

import argparse
import re
import subprocess
import sys
import threading
import time

from limit_cpu import find_servers, list_threads, set_affinities

POLL_INTERVAL_SECONDS = 0.25


def move_restarted_servers(root_pid, cpus):
    initial_pids = set(find_servers(root_pid, "all"))
    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            restarted_pids = set(find_servers(root_pid, "all")) - initial_pids
            set_affinities(dict.fromkeys(list_threads(restarted_pids), cpus))
        except (FileNotFoundError, ProcessLookupError):
            pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpus", type=lambda text: {int(cpu) for cpu in text.split(",")}, required=True)
    parser.add_argument("command", nargs="+", help="the `throng run` command, after --")
    options = parser.parse_args()
    run = subprocess.Popen(options.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for line in run.stdout:
        print(line, end="", flush=True)
        if re.match("The cluster accepts logins", line):
            threading.Thread(target=move_restarted_servers, args=(run.pid, options.cpus), daemon=True).start()
    return run.wait()


if __name__ == "__main__":
    sys.exit(main())
