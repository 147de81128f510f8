#!/usr/bin/env bash
# How soon one member's changed rows are served: single rows from a feed, and rows in bulk. Needs Linux, curl and jq.
#
#     bench/fresh.sh
#
# FEED ("50 5000") lists rates of single-row submissions, and BULK ("50000") rates of rows in ten submissions a second.
# Each run lasts RUN_SECONDS (15). FEATURES (2000) is over all five members. TRIBUNAL and LAB name binaries to use
# instead of building them. Each line ends with the cores that the member's embedders and the bank's hub used.
# With STORE_MS, such as "20 300", the stores are on bench/slow_s3.py, and each call takes between those times. TAIL, such
# as "1 500 2000", gives that percentage of the calls those times instead. With GARAGE_CORES, such as "0-1", the bank has two
# sites, and its store is three Garage servers that share those cores.
#
# EVENTS lists what else to time. In each, all members hand in 5,000 rows a second, and after a third of the run:
#   calm      nothing happens
#   switch    the version is rolled back
#   refresh   the tables are sealed again, and that is timed too
#   pay-run   payroll hands in PAY_RUN (60000) rows a second besides, and is timed apart from the bank
#   freeze    the stores stand still for 3 s
#   embedder, gateway, coordinator    one is killed, and started again after the run. The coordinator is the leader.
#
#     FEED= BULK= FEATURES=40 CUSTOMERS=1500000 STORE_MS="10 140" TAIL="1 500 2000" EVENTS="calm switch pay-run" bench/fresh.sh
set -euo pipefail
cd "$(dirname "$0")/.."
: "${FEED=50 5000}" "${BULK=50000}" "${EVENTS:=}" "${PAY_RUN:=60000}" "${TAIL:=}" "${RUN_SECONDS:=15}" "${FEATURES:=2000}" "${CUSTOMERS:=50000}" "${TRIBUNAL:=}" "${LAB:=}"

[ -n "$TRIBUNAL" ] && [ -n "$LAB" ] || cargo build --release --quiet --workspace --bin tribunal --bin tribunal-lab
tribunal=${TRIBUNAL:-target/release/tribunal} lab=${LAB:-target/release/tribunal-lab}
work=$(mktemp -d) && dir=$work/cluster world=(--customers "$CUSTOMERS" --features "$FEATURES")
trap '"$tribunal" down --dir "$dir" 2>/dev/null; jobs -p | xargs -r kill; rm -rf "$work"' EXIT
ulimit -n hard
store=()
if [ -n "${STORE_MS:=}" ]; then
  python3 bench/slow_s3.py "$work" &
  until [ -s "$work/store.toml" ]; do sleep 0.1; done
  store=(--store "$work/store.toml")
elif [ -n "${GARAGE_CORES:=}" ]; then
  store=(--sites 2)
fi

{
  "$tribunal" synth --out "$work/data" "${world[@]}"
  "$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --label-epsilon off --detach "${store[@]}"
  "$tribunal" train --dir "$dir" --epochs 1
  [ -z "$EVENTS" ] || "$tribunal" refresh --dir "$dir"
} >&2
echo "$STORE_MS" >"$work/delay"
echo "$TAIL" >"$work/tail"
if [ -n "${GARAGE_CORES:=}" ]; then
  jq '.servers[] | select(.name | test("garage|s3")) | .pid' "$dir/cluster.json" | xargs -n1 taskset -acp "$GARAGE_CORES" >/dev/null
fi

ticks() {
  jq -r ".nodes[] | select(.name | test(\"$1\")) | .pid" "$dir/cluster.json" |
    while read -r pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

measure() {
  local member hub report span=$((RUN_SECONDS * $(getconf CLK_TCK)))
  member=$(ticks payroll-embedder) hub=$(ticks 'coordinator|gateway|ledger')
  report=$("$lab" "$@" --dir "$dir" --member payroll --seconds "$RUN_SECONDS") || true
  jq -c "{run: \"$1 $3\"} + . + {member_cores: (($(ticks payroll-embedder) - $member) * 100 / $span | round / 100),
    hub_cores: (($(ticks 'coordinator|gateway|ledger') - $hub) * 100 / $span | round / 100), load: $(cut -d' ' -f1 /proc/loadavg)}" <<<"$report"
}

for rate in $FEED; do measure feed --rate "$rate" --table "$work/data/payroll.parquet" --tribunal "$tribunal"; done
for rate in $BULK; do measure churn --rate "$rate" --every-ms 100 "${world[@]}"; done

churn() {
  { "$lab" churn --dir "$dir" "${world[@]}" "${@:2}" || true; } | jq -c "{run: \"$1\"} + . + {load: $(cut -d' ' -f1 /proc/loadavg)}"
}

# The process of this trial's first such node that has never been killed. Of the coordinators, it is the leader.
victim() {
  local pid metrics
  jq -r ".nodes[] | select(.name | test(\"${1/#embedder/payroll-embedder}\")) | \"\\(.pid) \\(.metrics)\"" "$dir/cluster.json" |
    while read -r pid metrics; do
      grep -qsF "$dir" "/proc/$pid/cmdline" || continue
      [ "$1" != coordinator ] || curl -s --noproxy '*' "$metrics" | grep '^tribunal_coordinator_leading 1$' >/dev/null || continue
      echo "$pid"
    done | sed -n 1p
}

for event in $EVENTS; do
  killed='' timed=()
  [ "$event" != pay-run ] || timed=(--member bank)
  churn "$event" --rate 5000 --seconds "$RUN_SECONDS" "${timed[@]}" &
  feed=$!
  sleep $((RUN_SECONDS / 3))
  case $event in
    calm) ;;
    switch) "$tribunal" rollback --dir "$dir" >&2 ;;
    refresh) "$tribunal" refresh --dir "$dir" 2>&1 | grep '^Serving' ;;
    pay-run) churn "the pay run itself" --rate "$PAY_RUN" --every-ms 100 --seconds $((RUN_SECONDS * 2 / 3)) --member payroll ;;
    freeze) touch "$work/frozen" && sleep 3 && rm "$work/frozen" ;;
    embedder | gateway | coordinator)
      killed=$(victim "$event")
      kill -KILL "${killed:?no $event is left to kill}"
      ;;
    *) echo "no event is called $event" >&2 && exit 2 ;;
  esac
  wait "$feed"
  [ -z "$killed" ] || "$tribunal" start --dir "$dir" >&2
done
