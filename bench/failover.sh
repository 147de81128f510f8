#!/usr/bin/env bash
# What `tribunal load` sees of two gateways, over TLS, with four cores each. Needs Linux, 16 cores, curl and jq.
#
#     bench/failover.sh [PART...]      parts: losses sync protocols (all by default)
#
# TRIBUNAL names the binary, and HTTP the version of HTTP for `losses` and `sync`.
set -euo pipefail
tribunal=$(realpath "${TRIBUNAL:-target/release/tribunal}")
work=$(mktemp -d) memory=$(mktemp -d -p /dev/shm) && dir=$work/cluster gateways=()
trap 'kill -9 "${gateways[@]}"; "$tribunal" down --dir "$dir" 2>/dev/null; rm -rf "$work" "$memory"' EXIT
taskset -cp "8-$(($(nproc --all) - 1))" $$ >/dev/null

# GATEWAY FOLDER: starts a gateway afresh, with its disk in that folder.
restart() {
  local config=$dir/nodes/bank-gateway-$1.toml
  kill -9 "${gateways[$1]}" 2>/dev/null && tail --pid "${gateways[$1]}" -s 0.05 -f /dev/null
  sed -i "s|^threads = .*|threads = 4|; s|^data_dir = .*|data_dir = \"$2/disk-$1\"|" "$config"
  taskset -c $((4 * $1))-$((4 * $1 + 3)) "$tribunal" node --config "$config" 2>/dev/null &
  gateways[$1]=$! && disown
  until curl -skf "$(jq -r ".gateways[$1]" "$dir/cluster.json")/readyz"; do sleep 0.1; done
}

# RATE SECONDS [OPTION...], in the background.
offer() {
  "$tribunal" load --dir "$dir" --keys uniform --json --rate "$1" --seconds "$2" "${@:3}" >"$work/report" 2>/dev/null &
  client=$!
}

summary() {
  wait $client
  jq -j --arg name "$1" '"\($name): \(.sent - .on_time) missed, p50/p99/p99.9 " +
    ([.p50_ms, .p99_ms, .p999_ms] | map(. * 10 | round / 10 | tostring) | join("/"))' "$work/report"
}

stall() { kill -STOP "$1" && sleep 0.08 && kill -CONT "$1"; }

# A stopped process is as silent as a machine with no power, and a killed one resets its connections. In the
# last run, the survivor and then the client also stall for 80 ms, as virtual machines do.
losses() {
  for loss in KILL STOP STOP-and-stalls; do
    offer 30000 5 ${HTTP:+--http "$HTTP"}
    sleep 2 && kill "-${loss%%-*}" "${gateways[0]}"
    if [[ $loss = *stalls ]]; then sleep 0.5 && stall "${gateways[1]}" && sleep 0.5 && stall $client; fi
    summary $loss && echo
    restart 0 "$work"
  done
}

# A sync costs nothing in memory, so the difference is the disk's share of the latency.
sync() {
  for folder in "$memory" "$work"; do
    restart 0 "$folder" && restart 1 "$folder"
    offer 30000 3 ${HTTP:+--http "$HTTP"}
    summary "log on $(stat -fc %T "$folder")" && echo
  done
}

# The gateways' ticks of user time and of system time, and the packets sent by anybody.
spent() {
  for pid in "${gateways[@]}"; do cat "/proc/$pid/stat"; done | awk '{ user += $14; kernel += $15 } END { printf "%d %d ", user, kernel }'
  cat /sys/class/net/lo/statistics/tx_packets
}

protocols() {
  for rate in 120000 240000; do
    for http in 1.1 2; do
      local before=$(spent)
      offer $rate 3 --http $http
      summary "$rate/s over $http"
      echo "$before $(spent) $(jq '.sent - .shed' "$work/report")" |
        awk '{ printf ", each %.1f us user, %.1f us kernel, %.2f packets\n", ($4 - $1) * 1e4 / $7, ($5 - $2) * 1e4 / $7, ($6 - $3) / $7 }'
    done
  done
}

{
  "$tribunal" synth --out "$work/data" --customers 100000 --features 50
  "$tribunal" up --dir "$dir" --data "$work/data" --tls --seed 1 --detach
  "$tribunal" train --dir "$dir" --epochs 1
} >"$work/log" 2>&1 || { cat "$work/log"; exit 1; }
mapfile -t gateways < <(jq '.nodes[] | select(.role == "gateway") | .pid' "$dir/cluster.json")
restart 0 "$work" && restart 1 "$work"
for part in ${*:-losses sync protocols}; do $part; done
