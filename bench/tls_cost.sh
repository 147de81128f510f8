#!/usr/bin/env bash
# A gateway's processor time for an answer with TLS, on two cores, with the kernel's share and the log's later work.
# Needs Linux, python3, wrk, h2load and a dozen cores.
#
#     [CUSTOMERS=2000000] [ROUNDS=3] bench/tls_cost.sh [TRIBUNAL]
#
# `wrk` and `h2load` keep the gateway busy, and `h2load` asks about one customer only. `tribunal load` offers a steady
# 50,000 a second with its uneven traffic, and `check` recomputes those answers.
set -euo pipefail
tribunal=${1:-target/release/tribunal} work=$(mktemp -d) && dir=$work/cluster
trap '"$tribunal" down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard
taskset -cp "2-$(($(nproc) - 1))" $$ >/dev/null
field() { python3 -c "import json; it = json.load(open('$1')); print($2)"; }

"$tribunal" synth --out "$work/data" --customers "${CUSTOMERS:-2000000}" --features 25 2>/dev/null
"$tribunal" up --dir "$dir" --data "$work/data" --seed 1 --tls --detach &>/dev/null
"$tribunal" down --dir "$dir" 2>/dev/null
sed -i "s/^threads = .*/threads = 2/" "$dir"/nodes/*gateway*.toml
"$tribunal" start --dir "$dir" &>/dev/null
"$tribunal" train --dir "$dir" --epochs 1 &>/dev/null
read -r url token < <(field "$dir/cluster.json" "it['gateways'][0], it['token']")
read -ra gateways < <(field "$dir/cluster.json" "*[node['pid'] for node in it['nodes'] if node['role'] == 'gateway']")
gateway=${gateways[0]}
kill "${gateways[@]:1}"
taskset -acp 0,1 "$gateway" >/dev/null
"$tribunal" export customers --dir "$dir" --count 200000 >"$work/customers"
echo "{\"customer_id\": \"$(head -1 "$work/customers")\"}" >"$work/body"

# Each of these prints how many applicants were answered.
with_wrk() {
  wrk -t6 -c"$1" -d5 -s "$(dirname "$0")/gateway.lua" "$url" -- "$token" "$work/customers" "$2" | awk -v size="$2" 'END { print ($1 - $2) * size }'
}
with_h2load() {
  h2load -t4 -c16 -m64 -D5 -d "$work/body" -H "authorization: Bearer $token" -H 'content-type: application/json' "$url/v1/score" |
    awk '/^status codes/ { print $3 }'
}
with_load() {
  "$tribunal" load --dir "$dir" --http 2 --rate 50000 --seconds 5 --history "$work/history" --json 2>/dev/null >"$work/load"
  "$tribunal" check --dir "$dir" "$work/history" >"$work/check" 2>&1 || { cat "$work/check" >&2 && exit 1; }
  field "$work/load" 'it["sent"] - it["by_status"]["refused"] - it["by_status"]["unanswered"]'
}
ticks() { awk '{ print $14 + $15 }' "/proc/$gateway/stat"; }
measure() {
  printf '%s, µs an answer (answers a second):' "$1"
  for _ in $(seq "${ROUNDS:-3}"); do
    before=$(ticks) && answers=$("${@:2}") && sleep 2
    awk "BEGIN { printf \" %.2f (%d)\", ($(ticks) - $before) * 1e6 / $(getconf CLK_TCK) / $answers, $answers / 5 }"
  done
  echo
}

measure 'HTTP/2, steady' with_load
measure 'HTTP/1.1' with_wrk 256 1
measure 'HTTP/2' with_h2load
measure 'batches of 1,000' with_wrk 18 1000
