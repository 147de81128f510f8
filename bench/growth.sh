#!/usr/bin/env bash
# How cost grows with customers and members, on one machine. Needs Linux and jq.
#
#     bench/growth.sh [CUSTOMERSxMEMBERS...]
#
# Worlds have FEATURES (2000) columns, and are streamed unless SYNTH='' asks for Parquet files.
# TMPDIR needs about 5 GB for a million customers, or 8 GB with Parquet. It runs TRIBUNAL (target/release/tribunal).
set -euo pipefail
: "${FEATURES:=2000}" "${SYNTH=--streamed}" "${TRIBUNAL:=target/release/tribunal}"
work=$(mktemp -d) && dir=$work/cluster
trap '$TRIBUNAL down --dir "$dir" 2>/dev/null || true; rm -rf "$work"' EXIT
ulimit -n hard

megabytes() { du -smc "$@" | tail -1 | cut -f1; }
processor_ms() {
    for pid in $(jq ".nodes[] | select(.role | test(\"$1\")) | .pid" "$dir/cluster.json"); do cat "/proc/$pid/stat"; done |
        awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%d", sum * 1000 / hz }'
}

measure() {
    local world=(--customers "${1%x*}" --members "${1#*x}" --features "$FEATURES")
    $TRIBUNAL synth --out "$work/data" "${world[@]}" $SYNTH
    $TRIBUNAL up --dir "$dir" --data "$work/data" --replicas 1 --seed 1 --detach
    $TRIBUNAL train --dir "$dir" --json >"$work/run"
    local run_ms=$(processor_ms .) before_ms=$(processor_ms gateway)
    $TRIBUNAL load --dir "$dir" --rate 10000 --seconds 5 --keys uniform --json >"$work/load"
    local gateway_ms=$(($(processor_ms gateway) - before_ms))
    $TRIBUNAL report --dir "$dir" --json | jq .figures >"$work/quality"
    jq -sc --arg world "$1" --argjson run_ms "$run_ms" --argjson gateway_ms "$gateway_ms" \
        --argjson data "$(megabytes "$work/data")" --argjson stores "$(megabytes "$dir/stores")" \
        '. as [$run, $load, $quality] | { $world, steps: $run.steps, seconds: $run.stage_seconds,
           processor_s: ($run_ms / 1000), data_MiB: $data, stores_MiB: $stores, gateway_us: ($gateway_ms * 1000 / $load.sent),
           held_out: $quality.customers, auc: $quality.served.auc,
           certified: ($quality.at_cutoff | .certified_approvals + .certified_declines) }
         | walk(if type == "number" then . * 1e4 | round / 1e4 else . end)' "$work"/{run,load,quality}
    $TRIBUNAL down --dir "$dir"
    rm -rf "$dir" "$work/data"
}

for world in ${*:-1000000x5 2000000x5 4200000x5 1000000x3 1000000x8}; do
    measure "$world"
done
