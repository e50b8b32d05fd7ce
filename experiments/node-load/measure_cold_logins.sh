#!/usr/bin/env bash
# Starts a new cluster of five nodes and logs avatars in with NodeLoad. Prints the CPU time of the home leader's threads in the first 10 s of logins.
# Arguments: DISTRIBUTION OUTPUT_DIRECTORY FIRST_PORT LOGINS_PER_SECOND. It uses 200 ports. Only the home leader warms up and uses C2, so three CPUs suffice.
set -u
home=$1 output=$2 port=$3 rate=$4 here=$(dirname "$(readlink -f "$0")")
rm -rf "$output"; mkdir -p "$output/classes"
javac -proc:none -cp "$home/lib/*" -d "$output/classes" "$here/NodeLoad.java" || exit
"$home/bin/throng" credentials "$output/credentials" >/dev/null || exit
pids=()
trap '{ kill -9 "${pids[@]}"; wait; } 2>/dev/null' EXIT
for id in 1 2 3 4 5; do
  options=-XX:TieredStopAtLevel=1 warm_up=--warm-up-seconds=0
  ((id < 5)) || options="${LEADER_JVM_OPTIONS:-}" warm_up=${LEADER_OPTIONS:-}
  THRONG_NODE_JAVA_OPTIONS="-XX:ActiveProcessorCount=3 $options" "$home/bin/throng" node --tls --node-id=$id --host=127.0.0.1 --failure-domain=domain-$id \
    --data-directory="$output/node-$id/data" --credentials="$output/credentials" --founders=5 --node-capacity=2000 --embedded-gateway=false \
    --peer-port=$((port + 10 * id)) --admin-port=$((port + 10 * id + 2)) --ensemble=127.0.0.1:$port,127.0.0.1:$((port + 3)),127.0.0.1:$((port + 6)) $warm_up >"$output/node-$id.log" 2>&1 &
  pids+=($!)
done
leader_pid=$!
until grep -qs '"Started"' "$output/node-5.log"; do kill -0 "$leader_pid" || exit; sleep 1; done
sleep 12
java "@$home/conf/cli-jvm.options" -XX:TieredStopAtLevel=1 -cp "$output/classes:$home/lib/*" NodeLoad "$output" "$here/towns.json" \
  "$(awk "BEGIN { print $rate / 840 }")" 12 $((port + 100)) >"$output/load.log" 2>&1 &
pids+=($!)
read_threads() { for task in /proc/$leader_pid/task/*; do echo "$(tr -d ' ' <"$task/comm" | sed -E 's/[-#0-9]+$//') $(<"$task/schedstat")"; done 2>/dev/null; }
sleep 3
read_threads >"$output/start.txt"
sleep 11
read_threads >"$output/end.txt"
grep -o '"sessions":[0-9]*' "$output/node-5.log" | tr '\n' ' '
awk 'NR == FNR { ms[$1] -= $2 / 1e6; next } { ms[$1] += $2 / 1e6 } END { for (name in ms) if (ms[name] > 50) printf "%s=%d ", name, ms[name]; print "ms" }' "$output/start.txt" "$output/end.txt"
head -1 "$output/load.log"
