#!/usr/bin/env bash
# Whether a retrain and its roll-out disturb scoring, with the whole cluster on one machine. Needs Linux and jq.
#
#     bench/rollout.sh [ROUNDS]
#
# Each round offers RATE (30000) requests a second for RUN_SECONDS (100), and retrains meanwhile. One of the two
# gateways is killed 20 s into the retrain, and started again 5 s later, so that both load the new bundle.
# The world has CUSTOMERS (4000000) and FEATURES (2000), for which TMPDIR needs about 25 GB.
# It runs TRIBUNAL (target/release/tribunal).
set -euo pipefail
: "${RATE:=30000}" "${RUN_SECONDS:=100}" "${CUSTOMERS:=4000000}" "${FEATURES:=2000}" "${TRIBUNAL:=target/release/tribunal}"
work=$(mktemp -d) && dir=$work/cluster gateway=
trap 'kill $gateway; $TRIBUNAL down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard

{
  $TRIBUNAL synth --out "$work/data" --customers "$CUSTOMERS" --features "$FEATURES" --streamed
  $TRIBUNAL up --dir "$dir" --data "$work/data" --seed 1 --detach
  $TRIBUNAL train --dir "$dir"
} >"$work/log" 2>&1 || { cat "$work/log"; exit 1; }
gateway=$(jq '.nodes[] | select(.name == "bank-gateway-1") | .pid' "$dir/cluster.json")

echo "sent not_on_time degraded refused p99_ms worst_second_p99_ms max_ms retrain_s answers_by_version check"
for _ in $(seq "${1:-3}"); do
  $TRIBUNAL load --dir "$dir" --rate "$RATE" --seconds "$RUN_SECONDS" --keys unique --json --history "$work/history" >"$work/report" &
  load=$!
  sleep 3
  { began=$SECONDS && $TRIBUNAL train --dir "$dir" >>"$work/log" 2>&1 && echo $((SECONDS - began)) >"$work/retrain"; } &
  train=$!
  sleep 20 && kill -9 "$gateway" && sleep 5
  $TRIBUNAL node --config "$dir/nodes/bank-gateway-1.toml" 2>>"$work/log" &
  gateway=$! && disown
  wait $train && wait $load
  check=passed
  $TRIBUNAL check --dir "$dir" "$work/history" >"$work/check" 2>&1 || { check=FAILED && cat "$work/check" >&2; }
  jq -r --arg retrain "$(cat "$work/retrain")" --arg check $check \
    --arg versions "$(grep -o '"version":[0-9]\+' "$work/history" | awk -F: '{ n[$2]++ } END { for (v in n) printf "%s:%d,", v, n[v] }')" \
    '[.sent, .sent - .on_time, .by_status.degraded, .by_status.refused, .p99_ms, ([.series[].p99_ms] | max), .max_ms]
     | map(. * 10 | round / 10) + [$retrain, ($versions | rtrimstr(",")), $check] | join(" ")' "$work/report"
done
