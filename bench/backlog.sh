#!/usr/bin/env bash
# Changed rows in bulk. Needs Linux, curl and jq. TRIBUNAL and LAB name binaries to use instead of building them.
#
#     bench/backlog.sh rollback
#
# Payroll changes ROWS (1400000) rows of CUSTOMERS (1500000), or for as long only those of HOT customers, ten times a second.
# Then each of TURNS (3) rollbacks is timed, while the bank hands in FRESH (0) rows a second. A refresh keeps the weights, so without
# those a sample's risks must be the same after each. FEATURES (40) is over all five members.
#
#     bench/backlog.sh beside
#
# All members together change ROWS rows. Then they hand in 5,000 a second for RUN_SECONDS (45), which are timed through a
# rollback, and as long again through the leader's death. Last, a gateway is killed, and timed until it is ready again.
#
#     bench/backlog.sh pay-run
#
# Payroll hands in RATE (60000) rows a second for RUN_SECONDS (600), on a book of CUSTOMERS (40000000). Meanwhile the bank
# hands in 1,000 a second, and 5,000 applications a second are answered. That needs 45 GB of memory and 40 GB of disk, or
# half of the memory with REPLICAS=1.
#
# With STORE_MS, such as "10 140", the stores are on bench/slow_s3.py, and each call takes between those times. TAIL, such
# as "1 500 2000", gives that percentage of the calls those times instead.
set -euo pipefail
cd "$(dirname "$0")/.."
part=${1:?say rollback, beside or pay-run}
[ "$part" = pay-run ] && customers=40000000 seconds=600 || customers=1500000 seconds=45
: "${CUSTOMERS:=$customers}" "${FEATURES:=40}" "${ROWS:=1400000}" "${HOT:=}" "${TURNS:=3}" "${FRESH:=0}" "${RATE:=60000}"
: "${RUN_SECONDS:=$seconds}" "${STORE_MS:=}" "${TAIL:=}" "${TRIBUNAL:=}" "${LAB:=}"

[ -n "$TRIBUNAL" ] && [ -n "$LAB" ] || cargo build --release --quiet --workspace --bin tribunal --bin tribunal-lab
tribunal=${TRIBUNAL:-target/release/tribunal} lab=${LAB:-target/release/tribunal-lab}
work=$(mktemp -d) && dir=$work/cluster world=(--customers "$CUSTOMERS" --features "$FEATURES")
trap '"$tribunal" down --dir "$dir" 2>/dev/null; jobs -p | xargs -r kill 2>/dev/null || true; rm -rf "$work"' EXIT
ulimit -n hard
store=()
if [ -n "$STORE_MS" ]; then
  python3 bench/slow_s3.py "$work" &
  until [ -s "$work/store.toml" ]; do sleep 0.1; done
  store=(--store "$work/store.toml")
fi

churn() { "$lab" churn --dir "$dir" "${world[@]}" --every-ms "${EVERY_MS:-100}" "$@"; }
slow_down() { echo "$STORE_MS" >"$work/delay" && echo "$TAIL" >"$work/tail"; }
# For each node that has work here: its name, its processor time in seconds, and its most memory in megabytes.
usage() {
  jq -r '.nodes[] | select(.name | test("coordinator|gateway|payroll-embedder")) | "\(.name) \(.pid)"' "$dir/cluster.json" |
    while read -r name pid; do
      echo "$name $(awk -v tick="$(getconf CLK_TCK)" '{ print ($14 + $15) / tick }' "/proc/$pid/stat")" \
        "$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status")"
    done
}
used_since() { paste -d' ' "$1" <(usage) | awk '{ printf "%s %.1f s %d MB; ", $1, $5 - $2, $6 } END { print "" }'; }
since() { jq -n "($EPOCHREALTIME - $1) * 10 | round / 10"; }
# Kills the first node of this role. Of the coordinators, that is the leader.
kill_a() {
  jq -r ".nodes[] | select(.name | test(\"$1\")) | \"\\(.pid) \\(.metrics)\"" "$dir/cluster.json" |
    while read -r pid metrics; do
      [ "$1" != coordinator ] || curl -s --noproxy '*' "$metrics" | grep '^tribunal_coordinator_leading 1$' >/dev/null || continue
      kill -KILL "$pid" && tail --pid "$pid" -s 0.1 -f /dev/null && break
    done
}
# The same customers each time, with their risks and whoever is missing.
sample() {
  "$tribunal" load --dir "$dir" --rate 2000 --seconds 1 --keys uniform --history "$work/history" &>/dev/null
  jq -c '.. | objects | select(has("risk_bounds")) | [.customer_id, .risk, .missing]' "$work/history" | sort -u
}

{
  "$tribunal" synth --out "$work/data" "${world[@]}" --streamed
  "$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --label-epsilon off --replicas "${REPLICAS:-2}" --detach "${store[@]}"
  "$tribunal" train --dir "$dir" --epochs 1
} >&2

if [ "$part" = rollback ]; then
  "$tribunal" refresh --dir "$dir" >&2
  churn --member payroll --rate 70000 --seconds $((ROWS / 70000)) --in-turn ${HOT:+--among "$HOT"} | jq -c '{rows, until_served}'
  sample >"$work/expected"
  slow_down
  [ "$FRESH" = 0 ] || churn --member bank --rate "$FRESH" --seconds $((TURNS * 20)) --among 1000 >"$work/fresh" &
  for _ in $(seq "$TURNS"); do
    sleep 2 && usage >"$work/before" && began=$EPOCHREALTIME
    "$tribunal" rollback --dir "$dir" >&2
    took=$(since "$began")
    used_since "$work/before"
    sample >"$work/found"
    echo "rollback $took s; of $(wc -l <"$work/expected") answers $(grep -c payroll "$work/found") lack payroll," \
      "and $(comm -23 "$work/expected" "$work/found" | wc -l) differ"
    while sample | grep payroll >/dev/null; do :; done
  done
  [ "$FRESH" = 0 ] || { wait $! && jq -c '{fresh: .until_served, failed}' "$work/fresh"; }
elif [ "$part" = beside ]; then
  "$tribunal" refresh --dir "$dir" >&2
  churn --rate 200000 --seconds $((ROWS / 200000)) >&2
  slow_down
  for event in rollback "a new leader"; do
    EVERY_MS=200 churn --rate 5000 --seconds "$RUN_SECONDS" >"$work/fresh" &
    sleep 2 && began=$EPOCHREALTIME
    if [ "$event" = rollback ]; then
      "$tribunal" rollback --dir "$dir" >&2 && echo "rollback $(since "$began") s"
    else
      kill_a coordinator
    fi
    wait $! && jq -c "{through: \"$event\", until_served, failed}" "$work/fresh"
  done
  kill_a gateway
  sample >"$work/expected" && began=$EPOCHREALTIME
  "$tribunal" start --dir "$dir" >&2
  echo "a gateway returns in $(since "$began") s"
  sample >"$work/found"
  echo "of $(wc -l <"$work/expected") answers, $(comm -23 "$work/expected" "$work/found" | wc -l) then differ"
else
  # The journal must hold the whole pay run, or a restore of the store would lose some of it.
  jq '.nodes[] | select(.name | test("payroll-embedder")) | .pid' "$dir/cluster.json" |
    while read -r pid; do kill "$pid" && tail --pid "$pid" -s 0.1 -f /dev/null; done
  sed -i "/^\[role.embedder\]/a journal_megabytes = $((RATE * RUN_SECONDS / 8000))" "$dir"/nodes/payroll-embedder-*.toml
  "$tribunal" start --dir "$dir" >&2
  churn --rate 500 --seconds 2 >&2
  slow_down
  usage >"$work/before"
  "$tribunal" load --dir "$dir" --rate 5000 --seconds "$RUN_SECONDS" --json >"$work/answers" 2>/dev/null &
  answers=$!
  churn --member bank --rate 1000 --seconds "$RUN_SECONDS" >"$work/bank" &
  bank=$!
  churn --member payroll --rate "$RATE" --seconds "$RUN_SECONDS" --in-turn >"$work/payroll" || true
  wait "$answers" "$bank" || true
  used_since "$work/before"
  du -sm "$dir"/disks/payroll-embedder-0 | sed 's/\s.*/ MB on the disk of an embedder/'
  for member in payroll bank; do jq -c "{member: \"$member\"} + ." "$work/$member"; done
  jq -c '{sent, on_time, p99_ms, worst_10s_p99_ms}' "$work/answers"
fi
