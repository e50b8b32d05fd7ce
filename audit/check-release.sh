#!/usr/bin/env bash
# Records two runs, one after the other, which cover TLS, both transports, both kinds of gateway and zones, and checks them.
# It takes about 9 minutes on 16 CPUs. The exit status is that of the first run that did not pass.
# RUN is dedicated, embedded or backup; the last takes 3 minutes more, so it is not among the defaults.
# Usage: check-release.sh OUTPUT_DIRECTORY DISTRIBUTION_DIRECTORY SEED [BASE_PORT [RUN...]]
set -euo pipefail
if (($# < 3)); then
  sed -n 's/^# Usage/Usage/p' "$0" >&2
  exit 2
fi
output_directory=$1 distribution_directory=$2 seed=$3 base_port=${4:-0}
run_names=("${@:5}")
((${#run_names[@]} > 0)) || run_names=(dedicated embedded)
audit=$(dirname "$0")/dist/audit.cjs
declare -A options_by_run=(
  [dedicated]="--nodes 6 --gateways 3 --zones 3
    --plan kill:zone,pause+kill:gateway,partition:zone,wipe+partitionOneWay,cutLink:gateway,slowCpu:gateway"
  [embedded]="--nodes 7 --plan kill+wipe,pause+partition,deploy+slowNetwork,rollback,all"
  [backup]="--nodes 6 --plan onlineBackup+kill"
)

for name in "${run_names[@]}"; do
  # shellcheck disable=SC2086
  node "$audit" local "$output_directory/$name" ${options_by_run[$name]} --throng "$distribution_directory/bin/throng" \
    --rules-api "$distribution_directory"/lib/throng-rules-*.jar --seed $((seed++)) --base-port "$base_port" \
    --avatars 120 --trials all --check later
done

process_ids=()
for name in "${run_names[@]}"; do
  node "$audit" check "$output_directory/$name" >"$output_directory/$name/report.txt" &
  process_ids+=($!)
done
exit_status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_status=$((exit_status ? exit_status : $?)); done
for name in "${run_names[@]}"; do
  echo "== $name"
  cat "$output_directory/$name/report.txt"
done
exit "$exit_status"
