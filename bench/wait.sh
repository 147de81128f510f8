#!/usr/bin/env bash
# How long answers wait at 30,000 a second, and the processor time that each costs the gateways and their mirrors.
# It needs Linux and python3. TRIBUNAL names the binary, and TMPDIR the disk that all three copies sync to.
#
#     cargo build --release && bench/wait.sh
set -euo pipefail
tribunal=${TRIBUNAL:-target/release/tribunal} rate=${RATE:-30000} seconds=3
work=$(mktemp -d) && dir=$work/cluster
trap '$tribunal down --dir "$dir" &>/dev/null; rm -rf "$work"' EXIT

# EXPRESSION: prints that, with `it` as the JSON on standard input.
pick() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
# ROLE: the microseconds that the bank's nodes of that role have used.
used() {
  for pid in $(pick "*[n['pid'] for n in it['nodes'] if (n['member'], n['role']) == ('bank', '$1')]" <"$dir/cluster.json"); do
    cat "/proc/$pid/stat"
  done | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%d", sum * 1000000 / hz }'
}

{
  $tribunal synth --out "$work/data" --customers 100000 --features 25
  $tribunal up --dir "$dir" --data "$work/data" --seed 1 --detach
  $tribunal train --dir "$dir" --epochs 1
  $tribunal load --dir "$dir" --rate "$rate" --seconds 2
} &>"$work/log" || { cat "$work/log" >&2 && exit 1; }

gateways=$(used gateway) mirrors=$(used embedder) waits=()
for _ in 1 2 3; do
  waits+=("$($tribunal load --dir "$dir" --rate "$rate" --seconds $seconds --json 2>/dev/null | pick '"%(p50_ms).2f/%(p99_ms).1f" % it')")
done
answers=$((3 * seconds * rate))
echo "p50/p99 in ms: ${waits[*]}; µs each: $((($(used gateway) - gateways) / answers)) + $((($(used embedder) - mirrors) / answers))"
