#!/usr/bin/env bash
# The whole audit on one machine: audit/local.sh [SEED [RATE [ROUNDS]]]
# It takes the steps that a person takes on several machines, and has the lab cause the faults.
# TOP_LAYER is the charter's. WORKERS and SITES are for `up`, and the twins have neither.
set -euo pipefail
seed=${1:-1} rate=${2:-1000} rounds=${3:-1} layer=${TOP_LAYER:-panels}
PATH=$(realpath "${BIN:-target/release}"):$PATH
faketime=$(find /usr/lib* -name libfaketimeMT.so.1 -print -quit)
[ -n "$faketime" ] && command -v jq >/dev/null || { echo "first: sudo apt-get install libfaketime jq" && exit 1; }
cd "$(mktemp -d -t tribunal-audit-XXXX)"
echo "A failure leaves the record and the nodes' logs in $PWD"

world=(--tribunal "$(command -v tribunal)" --customers 20000 --seed "$seed")
# Small steps make a training long enough to be struck.
charter=(--seed "$seed" --set learning.step_rows=32 --set learning.commit_steps=8 --set gates.min_auc=0.7
  --set 'policy.cutoff_range=[0.11,0.3]' --set "top_layer=\"$layer\""
  --cutoff 0.5 --set 'products={auto={cutoff=0.2},card={cutoff=0.12}}')
members=(bank insurer payroll retailer telecom)

strike() { tribunal-lab strike --dir trial "$@" >>faults.jsonl; }
# Runs a command, and logs it as a fault of this kind.
logged() {
  local from=${EPOCHREALTIME/[.,]/}
  "${@:2}"
  echo "{\"kind\": \"$1\", \"from_us\": $from, \"to_us\": ${EPOCHREALTIME/[.,]/}}" >>faults.jsonl
}
await() { until "$@"; do sleep 0.05; done; }
# A roll-out may have to wait for the lease of a gateway that was killed.
within_patience() { timeout 300 bash -c "$(declare -f await "$1"); await $*"; }
more_orders_than() { [ "$(cat record/orders.jsonl 2>/dev/null | wc -l)" -gt "$1" ]; }
next_order() { within_patience more_orders_than "$(cat record/orders.jsonl 2>/dev/null | wc -l)"; }
is_training() { tribunal status --dir trial | grep -q ': training. Step [1-9]'; }
# It asks only for the run's stage, and not whether the run was paused. The last poll may be half written.
last_fault_met_a_training() {
  head -n -1 record/polls.jsonl | jq -se --argjson fault "$(tail -n 1 faults.jsonl)" 'any(.status.training.stage == "training"
    and .sent_us > $fault.from_us + 5e6 and .received_us < $fault.to_us)' >/dev/null
}
is_up() { tribunal status --dir trial &>/dev/null; }
is_resting() { [ -e record/resting ]; }
rest() { : >night && within_patience is_resting; }
night() { audit world "${world[@]}" --night "$1" --data data && echo "$1" >night; }
lose_ledger() {
  tribunal-lab strike --dir trial kill 2 ledger >/dev/null &
  sleep 1 && rm trial/stores/ledger.redb && wait $!
  sleep 5 && tribunal repair restore-ledger --dir trial
}
servers() { jq -r ".servers[] | select($1) | .$2" trial/cluster.json; }
signal_servers() { for server in $(servers "$2" name); do kill "-$1" "$(cat "trial/servers/$server.pid")"; done; }
stop_ledger() {
  [ -n "${SITES:-}" ] || { strike kill "$1" ledger coordinator; return; }
  signal_servers STOP '.kind == "etcd"'
  tribunal-lab strike --dir trial kill "$1" coordinator | jq -c '.silenced += ["bank-ledger"]' >>faults.jsonl
  signal_servers CONT '.kind == "etcd"'
}
# Every node and server of one site loses its disk. The other site has the copies, so no lost decision is excused.
lose_site() {
  local there=".site == \"$1\"" struck
  mapfile -t struck < <(jq -r ".nodes[] | select($there) | .name" trial/cluster.json)
  signal_servers KILL "$there"
  tribunal-lab strike --dir trial wipe 100 "${struck[@]}" | jq -c '.kind = "lost site" | .lost_mirrors = false' >>faults.jsonl
  servers "$there" data_dir | xargs rm -r
  tribunal start --dir trial --host "$(servers "$there and .kind == \"etcd\"" address | cut -d: -f1)"
}
put_back_store() {
  local store=trial/stores/$1
  cp -a "$store" backup || true # A file may go while it is copied.
  sleep 5
  find "$store" -type f -printf '%P\n' | while read -r file; do
    [ -e "backup/$file" ] || rm -f "$store/$file"
  done
  cp -a --update backup/. "$store"
  rm -r backup
}
# Gives each node a date of its own, which is off by as much as its file in `clocks` says.
loosen_clocks() {
  mkdir clocks && for node in "${nodes[@]}"; do echo +0 >"clocks/$node"; done
  jq --arg library "$faketime" --arg clocks "$PWD/clocks" '.nodes[] |= (.command = ["env", "LD_PRELOAD=\($library)",
    "FAKETIME_TIMESTAMP_FILE=\($clocks)/\(.name)", "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1",
    "NO_FAKE_STAT=1"] + .command)' trial/cluster.json >cluster.json && mv cluster.json trial/
  tribunal-lab strike --dir trial terminate 0 >/dev/null
  rm -r trial/disks/*.old # An old disk should come from the middle of a training.
  within_patience is_up
}
# These jumps are not in the fault log, so they excuse nothing.
move_clocks() {
  local offsets=(+0 +45 -45 +2h -2h +2d -2d +40d -40d +300d -300d)
  local moved=("${nodes[@]}")
  # An S3 server refuses a request whose date is far off.
  [ -z "${SITES:-}" ] || mapfile -t moved < <(printf '%s\n' "${nodes[@]}" | grep -v ^bank-)
  RANDOM=$seed
  while sleep 1; do
    echo "${offsets[RANDOM % 11]}" >clocks/next && mv clocks/next "clocks/${moved[RANDOM % ${#moved[@]}]}"
  done
}

night 0
tribunal up --dir trial --data data --detach --tls "${charter[@]}" ${WORKERS:+--workers "$WORKERS"} ${SITES:+--sites "$SITES"}
token=a-client-that-never-backs-off
printf '\n[[tokens]]\nname = "flood"\ntoken = "%s"\nquota_factor = 0.001\n' $token >>trial/tokens.toml
trap 'tribunal down --dir trial' EXIT
nodes=($(basename -s .toml trial/nodes/*.toml))
loosen_clocks
# Job control, so that the recorder hears the interrupt that ends it.
set -m
audit record "${world[@]}" --dir trial --data data --rate "$rate" --night night --clock 127.0.0.1:0 --out record &
recorder=$!
move_clocks &
mover=$!
trap 'kill $recorder $mover 2>/dev/null; tribunal down --dir trial' EXIT

next_order
member=${members[seed % 5]}
# A training lasts a second or two, so a pause may come too late, and another then follows. The check judges them all.
for _ in {1..5}; do
  within_patience is_training
  strike pause 10 "$member-trainer" "$member-embedder"
  if last_fault_met_a_training; then break; fi
done
# A whole round of orders, since the faults to come let few through.
within_patience more_orders_than 14
rest
stop_ledger 45.5
sleep 5
# Longer than an update may wait.
strike kill 70 coordinator
[ -n "${SITES:-}" ] || logged 'old ledger' lose_ledger
logged flood audit flood --dir trial --token $token --seconds 10
night 2
next_order
next_order
for owner in "${members[seed % 4 + 1]}" bank; do
  [ "$owner" != bank ] || [ -z "${SITES:-}" ] || continue
  rest
  logged 'old store' put_back_store "$owner"
  night 0
  strike terminate 1 gateway-0
  next_order
done
# Until gateways and mirrors have sent the store its lost decisions again, their disks have the only copies.
sleep 70
sites=(north south)
[ -z "${SITES:-}" ] || lose_site "${sites[seed % 2]}"

RANDOM=$seed
everything=(kill wipe old-disk) kinds=(kill terminate pause wipe old-disk corrupt)
for ((round = 0; round < rounds; round++)); do
  rest
  night $(((round + 1) % 2))
  strike random 60 --seed $((seed * 100 + round))
  for slow in gateway-$((round % 2)) bank-embedder-$((seed % 2)) "$member-embedder" coordinator trainer-0 ${WORKERS:+worker-0}; do
    strike slow 4 "$slow"
  done
  # Short faults without a break, so that they land in each other's recovery.
  for _ in {1..10}; do
    strike "${kinds[RANDOM % 6]}" 0.1 "${nodes[RANDOM % ${#nodes[@]}]}" "${nodes[RANDOM % ${#nodes[@]}]}" "${nodes[RANDOM % ${#nodes[@]}]}"
  done
  strike "${kinds[RANDOM % 6]}" 3 "${members[round % 5]}-embedder" "${members[(round + 2) % 5]}-embedder"
  strike "${everything[(seed + round) % 3]}" 1
  strike random 20 --seed $((seed * 100 + 50 + round)) gateway coordinator ledger
done
rest
logged expulsion tribunal amend --dir trial --expel telecom
touch record/expelled
night 0
next_order
strike random 20 --seed "$seed" trainer embedder
sleep 35
next_order
kill -INT $recorder && wait $recorder
kill $mover
[ "$(grep -oh '"time":"[0-9-]*' trial/nodes/*.log | sort -u | wc -l)" -gt 2 ] || { echo "no clock moved" && exit 1; }

sleep 6 # The gateways' last decisions reach the store within this.
audit decisions --tribunal "$(command -v tribunal)" --dir trial --record record
tribunal doctor --dir trial >doctor.txt || { echo "a node did not come through: see doctor.txt" && exit 1; }
! grep -l panicked trial/nodes/*.log || exit 1
tribunal down --dir trial
trap - EXIT
! grep -qs "$PWD/trial/nodes" /proc/[0-9]*/cmdline || { echo "a node outlived down" && exit 1; }
cp faults.jsonl record/
audit twins "${world[@]}" --record record --top-layer "$layer" -- "${charter[@]}"
audit check record
echo "Every promise was put to the test, and held."
rm -r "$PWD"
