#!/usr/bin/env bash
# Three figures by which to compare two builds on one machine: a training, 30,000 applications a second with a gateway
# killed, and 10,000 updated rows a second. Run it from the root of each build in turn. It needs Linux and python3.
#
#     cargo build --release --workspace && bench/costs.sh
set -euo pipefail
PATH=$(realpath "${BIN:-target/release}"):$PATH
work=$(mktemp -d) && dir=$work/cluster
trap 'tribunal down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
world=(--customers 400000 --features 200 --seed 1)

# EXPRESSION: prints that, with `it` as the JSON on standard input.
pick() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }

tribunal synth --out "$work/data" "${world[@]}" 2>/dev/null
tribunal up --dir "$dir" --data "$work/data" --seed 1 --detach 2>/dev/null
tribunal train --dir "$dir" --epochs 5 --json 2>/dev/null | pick '"training: %.1f s" % it["seconds"]'

tribunal-lab churn --dir "$dir" --rate 10000 --seconds 15 "${world[@]}" |
  pick '"updates:", it["rows"], "rows, durable", it["until_durable"], "served", it["until_served"]'

gateway=$(pick '[node["pid"] for node in it["nodes"] if node["role"] == "gateway"][0]' <"$dir/cluster.json")
(sleep 10 && kill -9 "$gateway") &
tribunal load --dir "$dir" --rate 30000 --seconds 30 --json 2>/dev/null |
  pick '"scoring:", {key: it[key] for key in ("sent", "on_time", "p50_ms", "p99_ms", "worst_10s_p99_ms")}'
