#!/usr/bin/env bash
# Full TLS handshakes a second at one gateway, as when a site's clients all move to it. Each connection scores one
# application. Needs Linux, python3 and h2load.
#
#     [CLIENTS=4000] [KEY_EXCHANGE=X25519:P-256:P-384] bench/handshakes.sh [TRIBUNAL]
#
# KEY_EXCHANGE is what the clients offer, by default as most do. Several offers, with spaces between, are tried in turn.
set -euo pipefail
tribunal=${1:-target/release/tribunal} clients=${CLIENTS:-4000} work=$(mktemp -d) && dir=$work/cluster
trap '"$tribunal" down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard

"$tribunal" synth --out "$work/data" --customers 20000 --features 40 2>/dev/null
"$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --tls --detach &>/dev/null
"$tribunal" train --dir "$dir" &>/dev/null
read -r url token pid < <(python3 -c "import json; it = json.load(open('$dir/cluster.json'))
print(it['gateways'][0], it['token'], next(node['pid'] for node in it['nodes'] if node['role'] == 'gateway'))")
echo "{\"customer_id\": \"$("$tribunal" export customers --dir "$dir" --count 1)\"}" >"$work/body"
ticks() { awk '{ print $14 + $15 }' "/proc/$pid/stat"; }

for exchange in ${KEY_EXCHANGE:-X25519:P-256:P-384}; do
  before=$(ticks)
  h2load --h1 -c "$clients" -n "$clients" -t "$(($(nproc) / 2 + 1))" --groups "$exchange" -d "$work/body" \
    -H "authorization: Bearer $token" -H 'content-type: application/json' "$url/v1/score" >"$work/out"
  grep -q "^status codes: $clients 2xx" "$work/out" || { cat "$work/out" && exit 1; }
  awk -v exchange="$exchange" -v us=$((($(ticks) - before) * 1000000 / $(getconf CLK_TCK) / clients)) \
    '/^finished in/ { printf "%s: %d handshakes a second, and %d µs of the gateway for each\n", exchange, $4, us }' "$work/out"
done
