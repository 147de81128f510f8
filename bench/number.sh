#!/usr/bin/env bash
# The number that matters, on one machine: full answers on time in the worst 10 s, while a retrain runs and a gateway is
# killed. It uses only the first release's commands, so it can compare any two builds. Needs Linux and python3.
#
#     [RATE=30000] [CUSTOMERS=2000000] [HISTORY=/dev/shm/history] bench/number.sh [TRIBUNAL]
#
# With HISTORY, every answer is written to that file, and `check` recomputes it. Keep it off the disk that the nodes sync.
set -euo pipefail
tribunal=${1:-target/release/tribunal} work=$(mktemp -d) && dir=$work/cluster
trap '"$tribunal" down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard
field() { python3 -c "import json; it = json.load(open('$1')); print($2)"; }

"$tribunal" synth --out "$work/data" --customers "${CUSTOMERS:-2000000}" --features 200 2>/dev/null
"$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --detach &>/dev/null
"$tribunal" train --dir "$dir" --json 2>/dev/null >"$work/train"
read -r victim survivor < <(field "$dir/cluster.json" '*[node["pid"] for node in it["nodes"] if node["role"] == "gateway"]')

"$tribunal" load --dir "$dir" --rate "${RATE:-30000}" --seconds 40 ${HISTORY:+--history "$HISTORY"} --json 2>/dev/null >"$work/load" &
load=$!
sleep 8
"$tribunal" train --dir "$dir" &>/dev/null &
retrain=$!
sleep 7 && kill -9 "$victim"
wait $load
kill $retrain 2>/dev/null || true

field "$work/train" '"first night: %.1f s" % it["seconds"]'
awk '/VmHWM/ { printf "surviving gateway: %d MB\n", $2 / 1000 }' "/proc/$survivor/status"
field "$work/load" '"late or lost: %d of %d; p99 %.1f ms, and %.1f in the worst 10 s; worst 10 s: %d on time/s" % (
  it["sent"] - it["on_time"], it["sent"], it["p99_ms"], it["worst_10s_p99_ms"], it["worst_10s_on_time_per_s"])'
[ -z "${HISTORY:-}" ] || "$tribunal" check --dir "$dir" "$HISTORY"
