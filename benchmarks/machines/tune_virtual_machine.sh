#!/usr/bin/env bash
# Applies the README's settings for a virtual machine, until its next start. It needs root.
# Usage: tune_virtual_machine.sh ONLINE_CPU_COUNT
set -euo pipefail
echo 50000000 >/sys/module/haltpoll/parameters/guest_halt_poll_ns
echo 5000000 >/sys/module/haltpoll/parameters/guest_halt_poll_grow_start
for ((cpu = $1; cpu < $(nproc --all); cpu++)); do
  echo 0 >"/sys/devices/system/cpu/cpu$cpu/online"
done
sysctl -q net.core.rmem_max=4194304 net.core.wmem_max=4194304
echo always >/sys/kernel/mm/transparent_hugepage/enabled
echo advise >/sys/kernel/mm/transparent_hugepage/shmem_enabled
