#!/usr/bin/env bash
# How soon one member's changed rows are served: single rows from a feed, and rows in bulk. Needs Linux and jq.
#
#     bench/fresh.sh
#
# FEED ("50 5000") lists rates of single-row submissions, and BULK ("50000") rates of rows in ten submissions a second.
# Each run lasts RUN_SECONDS (15). FEATURES (2000) is over all five members. TRIBUNAL and LAB name binaries to use
# instead of building them. Each line ends with the cores that the member's embedders and the bank's hub used.
# With STORE_MS, such as "20 300", the stores are on bench/slow_s3.py, and each call takes between those times.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${FEED=50 5000}" "${BULK=50000}" "${RUN_SECONDS:=15}" "${FEATURES:=2000}" "${CUSTOMERS:=50000}" "${TRIBUNAL:=}" "${LAB:=}"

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
fi

{
  "$tribunal" synth --out "$work/data" "${world[@]}"
  "$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --label-epsilon off --detach "${store[@]}"
  "$tribunal" train --dir "$dir" --epochs 1
} >&2
echo "$STORE_MS" >"$work/delay"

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
