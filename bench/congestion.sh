#!/usr/bin/env bash
# Overloads a gateway's outgoing link, and counts the answers that blame members. Needs root, `ip` and `tc`.
#
#     bench/congestion.sh [QUEUE...]
#
# The gateway has a network namespace of its own, and everything else shares another. A QUEUE is the longest wait
# on the link, such as `20ms` or `600ms`, or `priority` for a queue that lets low-delay packets go first.
# One client would back off before the queue grew long, so 60,000 requests a second come from 320 of them.
set -euo pipefail
tribunal=$(realpath "${TRIBUNAL:-target/release/tribunal}")
dir=$(mktemp -d) gateway=tribunal-gateway-$$ rest=tribunal-rest-$$
finish() { "$tribunal" down --dir "$dir/cluster" || true; ip netns del $gateway; ip netns del $rest; rm -r "$dir"; }
trap finish EXIT

ip netns add $gateway && ip netns add $rest
ip link add name line netns $gateway type veth peer name line netns $rest
for end in "$gateway 10.9.0.1" "$rest 10.9.0.2"; do
    read -r space address <<<"$end"
    ip -n "$space" address add "$address/24" dev line
    ip -n "$space" link set line up txqueuelen 10000
    ip -n "$space" link set lo up
done

machine() { printf '[[machines]]\nhost = "%s"\nmember = "%s"\nroles = [%s]\n' "$@"; }
{
    machine 10.9.0.1 bank '"gateway"'
    machine 10.9.0.2 bank '"ledger", "coordinator"'
    for member in bank insurer payroll retailer telecom; do
        machine 10.9.0.2 $member '"trainer", "embedder", "embedder"'
        printf '[stores.%s]\nurl = "file://%s/stores/%s"\n' $member "$dir" $member
    done
} >"$dir/machines.toml"
"$tribunal" synth --out "$dir/data" --customers 20000 --features 50 2>/dev/null
"$tribunal" up --dir "$dir/cluster" --data "$dir/data" --machines "$dir/machines.toml" 2>/dev/null
sed -i '1i threads = 4' "$dir"/cluster/nodes/*.toml
ip netns exec $rest "$tribunal" start --dir "$dir/cluster" --host 10.9.0.2 2>/dev/null &
ip netns exec $gateway "$tribunal" start --dir "$dir/cluster" --host 10.9.0.1 2>/dev/null
wait
ip netns exec $rest "$tribunal" train --dir "$dir/cluster" --epochs 1 >/dev/null 2>&1

for queue in "${@:-600ms}"; do
    ip netns exec $rest "$tribunal" load --dir "$dir/cluster" --rate 60000 --seconds 7 --threads 320 --http 1.1 \
        --history "$dir/history" >/dev/null &
    until [ -s "$dir/history" ] || ! kill -0 $!; do sleep 0.05; done
    tc -n $gateway qdisc add dev line root handle 1: tbf rate 80mbit burst 64k latency "${queue/priority/600ms}"
    [ "$queue" != priority ] || tc -n $gateway qdisc replace dev line parent 1:1 pfifo_fast
    wait $!
    count() { grep -c "$1" "$dir/history" || true; }
    echo "$queue: $(count '"certified"\|"flagged"') full, $(count '"degraded"') degraded," \
        "$(count 'too few members') too few members, $(count '"overload"') overload"
    tc -n $gateway qdisc del dev line root
    rm "$dir/history" && sleep 2
done
