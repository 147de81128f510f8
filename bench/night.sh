#!/usr/bin/env bash
# One night, from raw data to a served version, with the seconds of each stage. Needs jq.
#
#   tribunal synth --out DATA --customers 8000000 --features 200      # or with --streamed
#   bench/night.sh DATA [THREADS=4] [TRIBUNAL=target/release/tribunal]
set -euo pipefail
data=$1 threads=${2:-4} tribunal=${3:-target/release/tribunal}
work=$(mktemp -d)
trap '"$tribunal" down --dir "$work/cluster" 2>/dev/null || true; rm -rf "$work"' EXIT

"$tribunal" up --dir "$work/cluster" --data "$data" --replicas 1 --seed 1 --detach 2>/dev/null
"$tribunal" down --dir "$work/cluster"
jq -r '.nodes[].command[-1]' "$work/cluster/cluster.json" | xargs sed -i -E "s/^threads = .*/threads = $threads/"
"$tribunal" start --dir "$work/cluster" 2>/dev/null
"$tribunal" train --dir "$work/cluster" --json 2>/dev/null | jq -c '{digest: .model_digest[:8], stage_seconds, seconds}'
