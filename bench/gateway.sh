#!/usr/bin/env bash
# What a gateway core serves, and what it does with more than that. Needs Linux, curl, jq and wrk.
#
#     bench/gateway.sh [PART...]      parts: efficiency peak overload batches (the default), and stutter
#
# The first gateway gets THREADS (1) cores from FIRST_CORE (0), and all else the rest up to LAST_CORE.
# LIMITS amends its limits, as in LIMITS='deadline_ms = 50'. REPLICAS (1) is the number of nodes of
# each role, RATES replaces the rates offered, and each lasts RUN_SECONDS (5). BUILT names a folder with
# `tribunal` and `examples/constant`, to use instead of building them.
set -euo pipefail
cd "$(dirname "$0")/.."
: "${THREADS:=1}" "${FIRST_CORE:=0}" "${RUN_SECONDS:=5}" "${LIMITS:=}" "${BUILT:=}"
: "${REPLICAS:=1}" "${LAST_CORE:=$(($(nproc --all) - 1))}"
if [ -z "$BUILT" ]; then
    # Apart, since examples turn on the features that tests need, and the gateway must be the one that ships.
    cargo build --release --quiet --bin tribunal
    cargo build --release --quiet -p load --example constant
    BUILT=target/release
fi
tribunal=$BUILT/tribunal cores=$FIRST_CORE-$((FIRST_CORE + THREADS - 1))
work=$(mktemp -d) && dir=$work/cluster constant= bare=
trap '$tribunal down --dir "$dir"; kill $constant $bare; rm -rf "$work"' EXIT
ulimit -n hard
# Everything else keeps off the gateway's cores.
taskset -cp "$((FIRST_CORE + THREADS))-$LAST_CORE" $$ >/dev/null

cluster() { jq -r "$1" "$dir/cluster.json"; }
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
micros_since() { echo $((($(ticks "${@:2}") - $1) * 1000000 / $(getconf CLK_TCK))); }

start() {
    $tribunal synth --out "$work/data" --customers 200000 --features 50
    $tribunal up --dir "$dir" --data "$work/data" --replicas "$REPLICAS" --seed 1 --detach
    $tribunal train --dir "$dir" --epochs 1
    url=$(cluster '.gateways[0]') token=$(cluster .token)
    mapfile -t embedders < <(cluster '.nodes[] | select(.role == "embedder") | .pid')
    export TOKIO_WORKER_THREADS=$THREADS
    taskset -c "$cores" "$BUILT/examples/constant" 127.0.0.1:0 >"$work/constant" &
    constant=$!
    taskset -c "$cores" "$BUILT/examples/constant" 127.0.0.1:0 --bare >"$work/bare" &
    bare=$!

    local config=$dir/nodes/bank-gateway-0.toml
    mapfile -t gateways < <(cluster '.nodes[] | select(.role == "gateway") | .pid')
    kill "${gateways[0]}" && tail --pid "${gateways[0]}" -s 0.1 -f /dev/null
    sed -i "s/^threads = .*/threads = $THREADS/" "$config"
    [ -z "$LIMITS" ] || sed -i -e "/^${LIMITS%% *} =/d" -e "/^\[role.gateway.limits\]/a $LIMITS" "$config"
    taskset -c "$cores" "$tribunal" node --config "$config" &
    gateway=$! gateways[0]=$!
    timeout 30 sh -c "until curl -sf $url/readyz; do sleep 0.1; done"

    $tribunal load --dir "$dir" --rate 5000 --seconds 1 --keys uniform --history "$work/history"
    jq -r .answer.customer_id "$work/history" >"$work/customers"
}

# Open-loop load at each of these rates. Processor time includes the kernel's, and any
# spent on a backlog after the load's end.
load() {
    echo "offered/s on_time/s refused/s degraded p50_ms p99_ms p999_ms send_lag_p99_ms gateway_cores embedder_cores peak_MB"
    for rate; do
        local own=$(ticks "${gateways[@]}") others=$(ticks "${embedders[@]}")
        $tribunal load --dir "$dir" --rate "$rate" --seconds "$RUN_SECONDS" --keys uniform --json >"$work/report"
        jq -r --argjson s "$RUN_SECONDS" --argjson own "$(micros_since "$own" "${gateways[@]}")" \
            --argjson others "$(micros_since "$others" "${embedders[@]}")" \
            --argjson kb "$(awk '/VmHWM/ { print $2 }' "/proc/$gateway/status")" \
            '[.sent / $s, .on_time / $s, .by_status.refused / $s, .by_status.degraded, .p50_ms, .p99_ms, .p999_ms,
              .send_lag_p99_ms, $own / 1e6 / $s, $others / 1e6 / $s, $kb / 1000] | map(. * 100 | round / 100) | join(" ")' "$work/report"
    done
}

# Closed-loop load from an outside tool: NAME PID URL CONNECTIONS CUSTOMERS_PER_CALL
hammer() {
    local before=$(ticks "$2")
    wrk -t$((2 * THREADS)) -c"$4" -d"$RUN_SECONDS" -s bench/gateway.lua "$3" -- "$token" "$work/customers" "$5" | tail -1 |
        { read -r calls failed p99_ms && echo "$1 $(((calls - failed) * $5 / RUN_SECONDS)) $failed $p99_ms" \
            "$(((calls - failed) * $5 * 1000000 / $(micros_since "$before" "$2")))"; }
}

efficiency() { load ${RATES:-1000 10000 30000}; }
overload() { load ${RATES:-20000 40000 60000 90000 120000 20000}; }

peak() {
    echo "server answers/s failed p99_ms answers/core-second"
    for _ in 1 2 3; do
        hammer without_axum "$bare" "$(cat "$work/bare")" $((512 * THREADS)) 1
        hammer constant "$constant" "$(cat "$work/constant")" $((512 * THREADS)) 1
        hammer gateway "$gateway" "$url" $((512 * THREADS)) 1
    done
}

# Single requests beside eight clients that send 1,000 customers a call without a rest.
batches() {
    hammer batches "$gateway" "$url" 8 1000 >"$work/batches" &
    load 5000
    wait $! && cat "$work/batches"
}

# One embedder stops for 0.3 s in every second. With REPLICAS=2, another can answer for it.
stutter() {
    for _ in $(seq "$RUN_SECONDS"); do
        sleep 0.7 && kill -STOP "${embedders[0]}" && sleep 0.3 && kill -CONT "${embedders[0]}"
    done &
    load ${RATES:-10000}
    wait $!
}

start >"$work/log" 2>&1 || { cat "$work/log"; exit 1; }
for part in ${*:-efficiency peak batches overload}; do
    printf '\n%s\n' "$part"
    $part
done
