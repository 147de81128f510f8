#!/usr/bin/env bash
# What a gateway serves, and what it does with more than that. Needs Linux, curl, jq, wrk and nginx.
#
#     bench/gateway.sh [PART...]      parts: efficiency peak batches overload (the default), turns, floods, stock and proxy
#
# The gateway gets THREADS (2) cores from FIRST_CORE (0), and everything else the rest up to LAST_CORE.
# Each run lasts RUN_SECONDS (5). RATES replaces the rates of `efficiency`. HTTP ("1.1 2") lists the versions
# of HTTP for `overload` and `stock`, which search for the best rate on time unless BEST gives it.
# CUSTOMERS (1000000) is the size of the world. TRIBUNAL names a binary to use instead of building one.
# With FIELDS=1 the charter has application fields and the `offer` policy, and `peak` sends the fields.
# The parts `stock` and `proxy` need oha (cargo install oha --version 1.10.0 --locked).
set -euo pipefail
cd "$(dirname "$0")/.."
: "${THREADS:=2}" "${FIRST_CORE:=0}" "${RUN_SECONDS:=5}" "${HTTP:=1.1 2}" "${BEST:=}" "${CUSTOMERS:=1000000}" "${TRIBUNAL:=}" "${FIELDS:=}"
: "${LAST_CORE:=$(($(nproc --all) - 1))}"

[ -n "$TRIBUNAL" ] || cargo build --release --quiet --bin tribunal
tribunal=${TRIBUNAL:-target/release/tribunal}
cores=$FIRST_CORE-$((FIRST_CORE + THREADS - 1))
# The histories are large, and are kept off the disk that the decision log syncs to.
histories=$(mktemp -d -p /dev/shm)
work=$(mktemp -d) && dir=$work/cluster gateway= nginx=
trap 'kill $gateway $nginx; $tribunal down --dir "$dir" 2>/dev/null; rm -rf "$work" "$histories"' EXIT
ulimit -n hard
# Everything else keeps off the gateway's cores.
taskset -cp "$((FIRST_CORE + THREADS))-$LAST_CORE" $$ >/dev/null

cluster() { jq -r "$1" "$dir/cluster.json"; }
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
micros_since() { echo $((($(ticks "${@:2}") - $1) * 1000000 / $(getconf CLK_TCK))); }

start() {
  $tribunal synth --out "$work/data" --customers "$CUSTOMERS" --features 50 ${FIELDS:+--application 0.2}
  $tribunal up --dir "$dir" --data "$work/data" --replicas 1 --seed 1 --detach \
    ${FIELDS:+--set 'application=["amount","term"]' --set 'policy.flagged="offer"'}
  $tribunal train --dir "$dir" --epochs 1
  url=$(cluster '.gateways[0]') token=$(cluster .token)
  mapfile -t embedders < <(cluster '.nodes[] | select(.role == "embedder") | .pid')
  gateway=$(cluster '.nodes[] | select(.role == "gateway") | .pid')
  restart_gateway
  $tribunal export customers --dir "$dir" --count 200000 >"$work/customers"
}

restart_gateway() {
  local config=$dir/nodes/bank-gateway-0.toml
  kill "$gateway" && tail --pid "$gateway" -s 0.1 -f /dev/null
  sed -i "s/^threads = .*/threads = $THREADS/" "$config"
  taskset -c "$cores" "$tribunal" node --config "$config" 2>>"$work/gateway.log" &
  gateway=$!
  timeout 30 sh -c "until curl -sf $url/readyz; do sleep 0.1; done"
}

# The yardstick: nginx on the gateway's cores, sending one real answer from memory and logging nothing.
start_nginx() {
  local port=$((20000 + RANDOM % 10000)) answer
  answer=$($tribunal score --dir "$dir" "$(head -1 "$work/customers")" | jq -c .)
  cat >"$work/nginx.conf" <<END
daemon off; pid $work/nginx.pid; worker_processes $THREADS; worker_rlimit_nofile 20000;
events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 1000000000; default_type application/json;
  server { listen 127.0.0.1:$port reuseport; location / { return 200 '$answer'; } }
}
END
  taskset -c "$cores" nginx -e stderr -c "$work/nginx.conf" &
  nginx=$! nginx_url=http://127.0.0.1:$port
  timeout 30 sh -c "until curl -sf -o /dev/null $nginx_url; do sleep 0.1; done"
}

# Open-loop load at each of these rates. Processor time includes the kernel's.
load() {
  echo "offered/s on_time/s refused/s degraded p50_ms p99_ms p999_ms send_lag_p99_ms gateway_cores embedder_cores peak_MB"
  for rate; do
    local own=$(ticks "$gateway") others=$(ticks "${embedders[@]}")
    $tribunal load --dir "$dir" --rate "$rate" --seconds "$RUN_SECONDS" --keys uniform --http 1.1 --json >"$work/report"
    jq -r --argjson s "$RUN_SECONDS" --argjson own "$(micros_since "$own" "$gateway")" \
      --argjson others "$(micros_since "$others" "${embedders[@]}")" \
      --argjson kb "$(awk '/VmHWM/ { print $2 }' "/proc/$gateway/status")" \
      '[.sent / $s, .on_time / $s, .by_status.refused / $s, .by_status.degraded, .p50_ms, .p99_ms, .p999_ms, .send_lag_p99_ms,
        $own / 1e6 / $s, $others / 1e6 / $s, $kb / 1000] | map(. * 100 | round / 100) | join(" ")' "$work/report"
  done
}

# Closed-loop load from an outside tool: NAME URL CONNECTIONS CUSTOMERS_PER_CALL PID... KIND may name one of the kinds of call in gateway.lua.
hammer() {
  local before=$(ticks "${@:5}")
  wrk -t$((2 * THREADS)) -c"$3" -d"$RUN_SECONDS" -s bench/gateway.lua "$2" -- "$token" "$work/customers" "$4" ${KIND:-} | tail -1 |
    { read -r calls failed p99_ms && echo "$1 $(((calls - failed) * $4 / RUN_SECONDS)) $failed $p99_ms" \
      "$(((calls - failed) * $4 * 1000000 / $(micros_since "$before" "${@:5}")))"; }
}

efficiency() { load ${RATES:-1000 10000 30000}; }

# HTTP RATE SECONDS [OPTION...]
offer() { $tribunal load --dir "$dir" --keys uniform --json --http "$1" --rate "$2" --seconds "$3" "${@:4}"; }

# Raises the rate by a fifth at a time, until a twentieth of it is no longer on time.
best_rate() {
  local rate=$((25000 * THREADS)) best=${BEST:-0} on_time
  while [ -z "$BEST" ]; do
    on_time=$(offer "$1" $rate 3 | jq '.on_time / 3 | round')
    best=$((on_time > best ? on_time : best))
    ((on_time > rate * 19 / 20)) && rate=$((rate * 6 / 5)) || break
  done
  echo $best
}

# One client offers half of the best rate throughout. Another adds a surge, which brings the total to 1.5 or 3
# times the best. Service is normal again once the first has had its last late or missing answer.
overload() {
  echo "http best/s offered/s on_time/s share refused/s normal_after_s check"
  for http in $HTTP; do
    local best=$(best_rate "$http")
    for halves in 3 6; do
      offer "$http" $((best / 2)) $((RUN_SECONDS + 5)) --history "$histories/steady" >"$work/steady" &
      sleep 1
      offer "$http" $((best * (halves - 1) / 2)) "$RUN_SECONDS" --history "$histories/surge" --seed 1 >"$work/surge"
      wait $!
      local check=passed
      $tribunal check --dir "$dir" "$histories"/* >"$work/check" 2>&1 || { check=FAILED && cat "$work/check" >&2; }
      jq -rn --arg http "$http" --arg check $check --argjson best "$best" --argjson s "$RUN_SECONDS" --slurpfile surge "$work/surge" \
        '$surge[0] as $surge | reduce inputs as $line ({on_time: $surge.on_time, sent: $surge.sent, refused: $surge.by_status.refused, last: 0};
           ($line.started_unix + $line.due - $surge.started_unix) as $due
           | ($line.http_status == 200 and $line.received - $line.due <= 0.15) as $on_time
           | if $on_time then . else .last = ([.last, $due - $s] | max) end
           | if $due < 0 or $due >= $s then . else .sent += 1 |
               if $on_time then .on_time += 1 elif $line.http_status == 429 then .refused += 1 else . end end)
         | [$http, $best, (.sent / $s | round), (.on_time / $s | round), "\(.on_time / $s / $best * 100 | round)%",
            (.refused / $s | round), (.last * 100 | ceil / 100), $check] | join(" ")' "$histories/steady"
    done
  done
}

# oha knows nothing of our client. It sends at a fixed rate over a fixed number of connections, or of streams,
# and keeps the requests that find none free in a queue of its own, oldest first. So an answer can be timed
# from when its request was sent, or from when it was due. This prints both rates on time, from a run each.
oha_on_time() {
  local lanes=(-c "$3") body=$(jq -Rc '{customer_id: .}' <<<"$(head -1 "$work/customers")")
  [ "$1" = 1.1 ] || lanes=(--http2 -c $(($3 / 128)) -p 128)
  for timing in "" --latency-correction; do
    oha --no-tui --output-format csv -z "${RUN_SECONDS}s" -q "$2" "${lanes[@]}" $timing -m POST -d "$body" \
      -H "Authorization: Bearer $token" -T application/json "$url/v1/score" |
      awk -F, -v s="$RUN_SECONDS" '$7 == 200 && $5 <= 0.15 { on_time++ } $7 == 429 { refused++ }
        END { printf " %d %d", on_time / s, refused / s }'
  done
}

stock() {
  echo "http lanes offered/s from_sent:on_time/s refused/s from_due:on_time/s refused/s"
  for http in $HTTP; do
    local best=$(best_rate "$http")
    for lanes in ${LANES:-1024 16384}; do
      for tenths in ${TENTHS:-7 15 30}; do
        echo "$http $lanes $((best * tenths / 10))$(oha_on_time "$http" $((best * tenths / 10)) "$lanes")"
      done
    done
  done
}

peak() {
  start_nginx
  echo "server answers/s failed p99_ms answers/core-second"
  for _ in 1 2 3; do
    hammer nginx "$nginx_url" $((256 * THREADS)) 1 $(pgrep -P "$nginx")
    KIND=${FIELDS:+fields} hammer gateway "$url" $((256 * THREADS)) 1 "$gateway"
  done
  hammer batches "$url" 8 1000 "$gateway"
  kill "$nginx" && nginx=
}

# For a close comparison of two settings or two binaries. Copies of this script that run at once take turns on the same cores:
#     bench/gateway.sh turns & FIELDS=1 bench/gateway.sh turns
turns() {
  sleep 5
  for _ in $(seq "${TURNS:-10}"); do
    { flock 9 && KIND=${FIELDS:+fields} hammer "$tribunal${FIELDS:+:fields}" "$url" "${CONNECTIONS:-512}" "${PER_CALL:-1}" "$gateway"; } 9<bench/gateway.lua
    sleep 0.1
  done
}

# Single requests beside eight clients that send 1,000 customers a call without a rest.
batches() {
  hammer batches "$url" 8 1000 "$gateway" >"$work/batches" &
  load 5000
  wait $! && cat "$work/batches"
}

# A token, or a client with none, floods the gateway. After 3 s an honest lender dials, and sends 10,000 requests a second.
# FLOODS is a pattern that picks some of them by name.
floods() {
  echo "flood connections honest_on_time p99_ms flood_calls/s log_MB threads named"
  cp "$dir/tokens.toml" "$work/tokens.toml"
  while read -r name kind connections per_call; do
    [[ $name =~ ${FLOODS:-.} ]] || continue
    local secret=the-secret-of-$name logged=$(du -sm "$dir/stores/bank" | cut -f1)
    [ "$name" = strangers ] || printf '[[tokens]]\nname = "%s"\ntoken = "%s"\npermissions = ["score", "explain", "receipts"]\n' \
      "$name" "$secret" >>"$dir/tokens.toml"
    sleep 1.5
    wrk -t4 -c"$connections" -d$((RUN_SECONDS + 4)) --timeout 20 -s bench/gateway.lua "$url" -- "$secret" "$work/customers" "$per_call" "$kind" |
      tail -1 >"$work/flood" &
    sleep 3
    offer 1.1 10000 "$RUN_SECONDS" >"$work/honest"
    local threads=$(ls "/proc/$gateway/task" | wc -l)
    wait $! && sleep 3
    echo "$name $connections $(jq -r '"\(.on_time / .sent * 1000 | floor / 10)% \(.p99_ms | round)"' "$work/honest")" \
      "$(($(cut -d' ' -f1 "$work/flood") / (RUN_SECONDS + 4))) $(($(du -sm "$dir/stores/bank" | cut -f1) - logged)) $threads" \
      "$($tribunal status --dir "$dir" --json | jq -r --arg name "${name/strangers/(none)}" \
        '[.quota_breaches[] | select(.token == $name or .token == "trial" or .token == "operator") | "\(.token):\(.resource)"] | join(",")')"
  done <<END
malformed malformed 32 1
long_ids long_ids 32 1600
receipts receipt 1000 1
explained explain 32 10000
singles plain 12000 1
strangers plain 12000 1
END
  cat "$work/tokens.toml" >"$dir/tokens.toml"
}

# oha at twice the gateway's capacity, straight and through deploy/nginx.conf, which here speaks plain HTTP.
proxy() {
  local best=$(best_rate 1.1) port=$((20000 + RANDOM % 10000)) straight=$url
  sed "s/gateway-0.bank.example:7004/${url#http://}/; /gateway-1/d; /ssl_/d; s/https:/http:/; s|/run/|$work/|
    s/listen 443 ssl http2/listen 127.0.0.1:$port/; s/worker_processes auto/worker_processes $((5 * THREADS))/
    s/rate=150000/rate=$((3 * best / 4))/; s/burst=4096/burst=$((best / 50))/" deploy/nginx.conf >"$work/proxy.conf"
  nginx -e stderr -g 'daemon off;' -c "$work/proxy.conf" &
  nginx=$!
  echo "way capacity/s connections offered/s from_sent:on_time/s refused/s from_due:on_time/s refused/s"
  for way in nginx nginx nginx straight; do
    for lanes in ${LANES:-2048}; do
      [ $way = nginx ] && url=http://127.0.0.1:$port || url=$straight
      sleep 1 && echo "$way $best $lanes $((2 * best))$(oha_on_time 1.1 $((2 * best)) "$lanes")"
    done
  done
  kill "$nginx" && nginx=
}

start >"$work/log" 2>&1 || { cat "$work/log"; exit 1; }
for part in ${*:-efficiency peak batches overload}; do
  printf '\n%s\n' "$part"
  $part
done
