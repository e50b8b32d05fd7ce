#!/usr/bin/env bash
# Starts five nodes of a distribution, loads them with NodeLoad, and prints each node's CPU time per tick by thread, and the mean stages.
# Arguments: DISTRIBUTION OUTPUT_DIRECTORY FIRST_PORT [GATEWAY_COUNT]. It uses 700 ports. PROFILER may name libasyncProfiler.so.
set -u
home=$1 output=$2 port=$3 gateway_count=${4:-144} here=$(dirname "$(readlink -f "$0")")
rm -rf "$output"; mkdir -p "$output/classes"
javac -proc:none -cp "$home/lib/*" -d "$output/classes" "$here/NodeLoad.java" || exit
THRONG_NODE_JAVA_OPTIONS="-XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=3 -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints ${NODE_OPTIONS:-}" \
  "$home/bin/throng" cluster up --tls --node-capacity 7000 --base-port $((port + 20)) --state-directory "$output/cluster" >"$output/up.log" || exit
java "@$home/conf/cli-jvm.options" -Xms2g -cp "$output/classes:$home/lib/*" NodeLoad "$output/cluster" "$here/towns.json" 1 "$gateway_count" $((port + 100)) >"$output/load.log" 2>&1 &
load_pid=$!
trap 'kill $load_pid; "$home/bin/throng" cluster down --state-directory "$output/cluster" >/dev/null' EXIT
pids=$(pgrep -f "NodeCommand.*$output/cluster")
read_threads() { for pid in $pids; do for task in /proc/$pid/task/*; do echo "$pid $(tr -d ' ' <"$task/comm" | sed -E 's/[-#0-9]+$//') $(<"$task/schedstat")"; done; done 2>/dev/null; }
sleep 62
read_threads >"$output/start.txt"; head -1 /proc/stat >"$output/stat.txt"
sleep 20
read_threads >"$output/end.txt"; head -1 /proc/stat >>"$output/stat.txt"
tail -3 "$output/load.log"
awk 'NR == FNR { start[$1 " " $2] += $3; next } { end[$1 " " $2] += $3 }
  END { for (key in end) { split(key, part, " "); ms = (end[key] - start[key]) / 4e8; sum[part[2]] += ms; total += ms }
    for (name in sum) if (sum[name] > 0.25) printf "%s=%.2f ", name, sum[name] / 5; printf "total=%.2f ms per node and tick\n", total / 5 }' "$output/start.txt" "$output/end.txt"
awk '{ steal[NR] = $9 } END { printf "stolen CPUs %.2f, ", (steal[2] - steal[1]) / 2000 }' "$output/stat.txt"; cut -d' ' -f1 /proc/loadavg
"$home/bin/throng" cluster status --state-directory "$output/cluster" >"$output/status.txt"
if [[ -n ${PROFILER:-} ]]; then
  for pid in $pids; do jcmd "$pid" JVMTI.agent_load "$PROFILER" '"start,event=cpu,interval=500us,threads"' >/dev/null; done
  sleep 12
  for pid in $pids; do jcmd "$pid" JVMTI.agent_load "$PROFILER" "\"stop,collapsed,file=$output/$pid.collapsed\"" >/dev/null; done
fi
