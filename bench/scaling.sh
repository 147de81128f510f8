#!/usr/bin/env bash
# Steps through rates of load, and prints one line for each. Run it on every client machine with the same START,
# and they all take each step together.
#
#   scaling.sh DIR START RATE... [-- flags for `tribunal load`, such as --http 2 or --gateway URL]
#
# START is a Unix time, and each RATE is this machine's. A step is 12 s of load, and one begins every STEP_SECONDS (22).
# With HISTORIES set to a folder, every answer is kept there for `tribunal check`. Needs `tribunal` on the PATH.
set -euo pipefail
[ $# -ge 3 ] || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
dir=$1 start=$2 rates=() step_s=${STEP_SECONDS:-22} load_s=12
shift 2
while [ $# -gt 0 ] && [ "$1" != -- ]; do rates+=("$1"); shift; done
shift || true

for rate in "${rates[@]}"; do
  sleep "$((start > EPOCHSECONDS ? start - EPOCHSECONDS : 0))"
  tribunal load --dir "$dir" --rate "$rate" --seconds "$load_s" --keys uniform --seed "$RANDOM" --json \
    ${HISTORIES:+--history "$HISTORIES/$start.jsonl"} "$@" |
    python3 -c '
import json, sys
r = json.load(sys.stdin)
print("%s a second: %.2f%% on time, p50 %.0f ms, p99 %.0f ms, %d refused, sent %.0f ms late, began after %.1f s" % (
    sys.argv[1], 100 * r["on_time"] / r["sent"], r["p50_ms"], r["p99_ms"], r["by_status"]["refused"],
    r["send_lag_p99_ms"], r["started_unix"] - int(sys.argv[2])), flush=True)' "$rate" "$start"
  start=$((start + step_s))
done
