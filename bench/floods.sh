#!/usr/bin/env bash
# What a flooding member costs scoring. Needs Linux and jq.
#
#     bench/floods.sh [ATTACK...]    `none`, or any that `tribunal-lab flood --help` lists (default: all)
#
# Each is RUN_SECONDS (10) of RATE (10000) requests a second on a freshly trained cluster, while
# the telecom floods a coordinator. BUILT names a folder of binaries to use instead of building.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${RUN_SECONDS:=10}" "${RATE:=10000}" "${BUILT:=}"
if [ -z "$BUILT" ]; then
    cargo build --release --quiet
    BUILT=target/release
fi
[ $# -gt 0 ] || set -- none enlist churn half-sent connections sockets handshakes frames replies none
tribunal=$BUILT/tribunal work=$(mktemp -d) && dir=$work/cluster
trap '$tribunal down --dir "$dir" >/dev/null 2>&1; rm -rf "$work"' EXIT
ulimit -n hard

ticks() { for node in "$dir"/nodes/bank-"$1"-*.pid; do cat "/proc/$(<"$node")/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
cores_since() { awk "BEGIN { printf \"%.2f\", ($(ticks "$1") - $2) / $(getconf CLK_TCK) / $RUN_SECONDS }"; }
memory_mb() { awk '$1 == "RssAnon:" { print int($2 / 1024) }' "/proc/$(<"$dir/nodes/bank-coordinator-0.pid")/status"; }

$tribunal synth --out "$work/data" --customers 20000 --features 40 >/dev/null 2>&1
echo "| attack | sent | answered, with every member | p50 ms | p99 ms | cores: gateways | coordinators | ledger | coordinator's MB | named for |"
echo "|---|---|---|---|---|---|---|---|---|---|"
for attack; do
    rm -rf "$dir"
    { $tribunal up --dir "$dir" --data "$work/data" --seed 1 --detach && $tribunal train --dir "$dir" --epochs 1; } >"$work/log" 2>&1
    [ "$attack" = none ] || "$BUILT/tribunal-lab" flood "$attack" --dir "$dir" --seconds $((RUN_SECONDS + 6)) >/dev/null &
    sleep 3
    before=("$(ticks gateway)" "$(ticks coordinator)" "$(ticks ledger)")
    $tribunal load --dir "$dir" --rate "$RATE" --seconds "$RUN_SECONDS" --json >"$work/load.json" 2>"$work/log" || true
    cores="$(cores_since gateway "${before[0]}") | $(cores_since coordinator "${before[1]}") | $(cores_since ledger "${before[2]}")"
    memory=$(memory_mb)
    scoring=$(jq -r '"\(.sent) | \(.by_status | .certified + .flagged // 0) | \(.p50_ms) | \(.p99_ms)"' "$work/load.json")
    wait
    named=$($tribunal status --dir "$dir" --json | jq -r '[.quota_breaches[]? | "\(.member): \(.resource)"] | unique | join(", ")') || named="no answer"
    echo "| $attack | $scoring | $cores | $memory | $named |"
    $tribunal down --dir "$dir" >/dev/null 2>&1
done
