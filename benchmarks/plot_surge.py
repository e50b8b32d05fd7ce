#!/usr/bin/env python3
"""Plots avatars, regions and latency over time. Usage: plot_surge.py REPORT.json OUTPUT.png (needs matplotlib)."""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt


def plot_report(report_path: Path, output_path: Path) -> None:
    report = json.loads(report_path.read_text())
    series = report["timeSeries"]
    venue = max(report["venues"], key=lambda candidate: candidate["peakAvatars"])["name"]
    panels = {
        "Avatars": {"online": "avatars", "on the field": f"venue.{venue}.avatars"},
        "Count": {"regions": "regions", "nodes on the field": f"venue.{venue}.nodes"},
        "Input to visible, ms": {"p99 over 10 s": "windowP99Ms", "p50": "p50Ms"},
    }
    figure, panel_axes = plt.subplots(len(panels), sharex=True, figsize=(9, 6.5), layout="constrained")
    for axes, (axis_label, keys_by_label) in zip(panel_axes, panels.items()):
        for label, key in keys_by_label.items():
            axes.plot([row["second"] for row in series], [row.get(key) or None for row in series], label=label)
        axes.set(ylabel=axis_label, ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    panel_axes[-1].axhline(100, color="gray", linestyle="--")
    panel_axes[-1].set(xlabel="Seconds", ylim=(20, 10_000), yscale="log")
    figure.savefig(output_path, dpi=100)


if __name__ == "__main__":
    plot_report(Path(sys.argv[1]), Path(sys.argv[2]))
