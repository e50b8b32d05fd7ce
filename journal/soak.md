# A soak with surges, logouts and faults

`benchmarks/soak.py` runs `benchmarks/three-hours.json` on real processes, and samples every server each minute.
