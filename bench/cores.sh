#!/usr/bin/env bash
# A training and a refit from Parquet, with a whole consortium on one core and then on eight. The digests must agree.
#
#   bench/cores.sh [CUSTOMERS=2000000] [ROUNDS=3] [TRIBUNAL=target/release/tribunal]
set -euo pipefail
customers=${1:-2000000} rounds=${2:-3} tribunal=${3:-target/release/tribunal}
work=$(mktemp -d)
trap '"$tribunal" down --dir "$work/cluster" 2>/dev/null || true; rm -rf "$work"' EXIT
"$tribunal" synth --out "$work/data" --customers "$customers" --features 1000 2>/dev/null

for _ in $(seq "$rounds"); do
  for cores in 0 0-7; do
    taskset -c "$cores" "$tribunal" up --dir "$work/cluster" --data "$work/data" --replicas 1 --seed 1 --detach >/dev/null 2>&1
    echo "cores $cores, train: $("$tribunal" train --dir "$work/cluster" --json 2>/dev/null)"
    echo "cores $cores, refit: $("$tribunal" refresh --refit --dir "$work/cluster" --json 2>/dev/null)"
    "$tribunal" down --dir "$work/cluster"
    rm -rf "$work/cluster"
  done
done
