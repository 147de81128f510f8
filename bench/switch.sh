#!/usr/bin/env bash
# What a switch of version costs: a refresh, under applications and changed rows. Run it from the root of a build.
#
#     cargo build --release --workspace && bench/switch.sh
#
# It sends RATE (30000) applications and FEED (5000) single rows a second for RUN_SECONDS (120), which must outlast the
# refresh. CUSTOMERS is 40000000. It needs Linux and jq.
set -euo pipefail
: "${CUSTOMERS:=40000000}" "${RATE:=30000}" "${FEED:=5000}" "${RUN_SECONDS:=120}"
PATH=$(realpath "${BIN:-target/release}"):$PATH
work=$(mktemp -d) && dir=$work/cluster
trap 'tribunal down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard

tribunal synth --out "$work/data" --customers "$CUSTOMERS" --features 15 --unlabelled 0.99 2>/dev/null
tribunal up --dir "$dir" --data "$work/data" --seed 1 --label-epsilon off --detach 2>/dev/null
tribunal train --dir "$dir" --epochs 1 --json 2>/dev/null | jq -c '{training: .seconds}'

tribunal-lab feed --dir "$dir" --member payroll --table "$work/data/payroll.parquet" --rate "$FEED" \
  --seconds "$RUN_SECONDS" --tribunal "$(command -v tribunal)" &
customer=$(tribunal export customers --dir "$dir" --count 1)
until tribunal score --dir "$dir" "$customer" | jq -e '.revision > 0' >/dev/null; do kill -0 $! && sleep 0.5 || exit; done
tribunal load --dir "$dir" --rate "$RATE" --seconds "$RUN_SECONDS" --json 2>/dev/null |
  jq -c '{sent, on_time, p99_ms, worst_10s_p99_ms}' &
sleep 15
tribunal refresh --dir "$dir" --json 2>/dev/null | jq -c '{refresh: .seconds}'
wait
