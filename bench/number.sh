#!/usr/bin/env bash
# The number that matters, on one machine: full answers on time in the worst 10 s, while a retrain runs and a gateway is
# killed. It uses only the first release's commands, so it can compare any two builds. Needs Linux and python3.
#
#     [RATE=30000] [CUSTOMERS=2000000] [TLS=1] [HISTORY=/dev/shm/history] [LOAD=TRIBUNAL] bench/number.sh [TRIBUNAL]
#
# With HISTORY, every answer is written to that file, and `check` recomputes it. Keep it off the disk that the nodes sync.
# LOAD is another build to send the requests with. It may not be able to ask another release's ledger for the customers,
# so it is given a trace, which needs numpy and pyarrow. Set HISTORY too, by which the script sees that the trace has begun.
#
# The rows by second show where a tail comes from. The retrain begins in second 8, and the gateway dies in second 15.
# Beside the answers' p99 are the longest sync of a small file on the nodes' disk, the longest wait for a core, and the
# longest that it took to touch 256 kB of fresh memory.
set -euo pipefail
tribunal=${1:-target/release/tribunal} work=$(mktemp -d) && dir=$work/cluster
trap '"$tribunal" down --dir "$dir" 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n hard
field() { python3 -c "import json; it = json.load(open('$1')); print($2)"; }
# Does something 100 times a second, and prints the longest that it took in each second.
probe() {
  python3 -c "
import json, os, time
file, kept, longest, end = os.open('$work/probed', os.O_WRONLY | os.O_CREAT), [], {}, time.time() + 45
while (began := time.time()) < end:
    $1
    longest[int(began * 10)] = max(longest.get(int(began * 10), 0), time.time() - began)
    time.sleep(0.01)
print(json.dumps(list(longest.items())))"
}
by_second() {
  field "$work/$1" "'$1, ms:', *(round(1000 * max((took for tenth, took in it if 0 <= tenth / 10 - $started - second < 1), default=0))
    for second in range(40))"
}

"$tribunal" synth --out "$work/data" --customers "${CUSTOMERS:-2000000}" --features 200 2>/dev/null
"$tribunal" up --dir "$dir" --data "$work/data" --seed 1 ${TLS:+--tls} --detach &>/dev/null
"$tribunal" train --dir "$dir" --json 2>/dev/null >"$work/train"
read -r victim survivor < <(field "$dir/cluster.json" '*[node["pid"] for node in it["nodes"] if node["role"] == "gateway"]')

traffic=(--rate "${RATE:-30000}" --seconds 40)
if [ -n "${LOAD:-}" ]; then
  traffic=(--trace "$work/trace.parquet")
  python3 -c "
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
ids, dice = pq.read_table('$work/data/bank.parquet', columns=['customer_id'])[0], np.random.default_rng(0)
times, zipf = np.sort(dice.uniform(0, 40, 40 * ${RATE:-30000})), 1 / np.arange(1, len(ids) + 1)
rows = dice.permutation(len(ids))[dice.choice(len(ids), len(times), p=zipf / zipf.sum())]
pq.write_table(pa.table({'time': times, 'customer_id': ids.take(rows)}), '$work/trace.parquet')"
fi

[ -z "${HISTORY:-}" ] || rm -f "$HISTORY"
TIMEFORMAT='%U %S'
{ time "${LOAD:-$tribunal}" load --dir "$dir" "${traffic[@]}" ${HISTORY:+--history "$HISTORY"} --json \
  2>"$work/errors" >"$work/load"; } 2>"$work/cost" &
load=$!
while [ -n "${HISTORY:-}" ] && [ ! -s "$HISTORY" ]; do
  kill -0 $load 2>/dev/null || { cat "$work/errors" && exit 1; }
  sleep 0.05
done
probe 'os.pwrite(file, bytes(4096), 0); os.fdatasync(file)' >"$work/sync" &
probes=$!
probe 'time.sleep(0.0001)' >"$work/core" &
probes+=" $!"
probe 'kept.append(b"x" * 2**18)' >"$work/memory" &
probes+=" $!"
sleep 8
"$tribunal" train --dir "$dir" --json 2>/dev/null >"$work/retrain" &
retrain=$!
sleep 7 && kill -9 "$victim"
# shellcheck disable=SC2086 # There are three.
wait $load $probes
kill $retrain 2>/dev/null || true

started=$(field "$work/load" 'it["started_unix"]')
field "$work/load" '"p99, ms:", *(round(second["p99_ms"]) for second in it["series"])'
by_second sync
by_second core
by_second memory
field "$work/load" '"missed, by second:", {at: s["sent"] - s["on_time"] for at, s in enumerate(it["series"]) if s["sent"] > s["on_time"]}'
field "$work/load" '"%(shed)d shed, %(retries)d retries, %(hedges)d hedges" % it'
field "$work/load" '"answers:", {status: count for status, count in it["by_status"].items() if count}'
field "$work/train" '"first night: %.1f s" % it["seconds"]'
field "$work/retrain" '"retrain: %.1f s" % it["seconds"]' 2>/dev/null || echo "retrain: not over"
awk '/VmHWM/ { printf "surviving gateway: %d MB\n", $2 / 1000 }' "/proc/$survivor/status"
field "$work/load" '"load itself: %.0f µs a request, and sent %.1f ms late at p99" % (
  1e6 * ('"$(tr ' ' + <"$work/cost")"') / it["sent"], it["send_lag_p99_ms"])'
field "$work/load" '"late or lost: %d of %d; p99 %.1f ms, and %.1f in the worst 10 s; worst 10 s: %d on time/s" % (
  it["sent"] - it["on_time"], it["sent"], it["p99_ms"], it["worst_10s_p99_ms"], it["worst_10s_on_time_per_s"])'
[ -z "${HISTORY:-}" ] || "$tribunal" check --dir "$dir" "$HISTORY"
