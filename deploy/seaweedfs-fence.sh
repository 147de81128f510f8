#!/usr/bin/env bash
# Makes a silent SeaweedFS machine look dead to this one. SeaweedFS passes over a dead server within seconds, but waits
# minutes for a silent one. Run it on each of the three, with CAP_NET_ADMIN. It needs curl and iproute2.
#
#   seaweedfs-fence.sh 10.1.0.2 10.1.0.3    the other two machines' addresses
set -eu
hash curl ip ss
# SeaweedFS's ports. etcd's are left alone, since it needs no help, and shows when the machine is back.
first=8080 last=19333

rule() { ip ${is_ipv6:+-6} rule "$1" to "$peer" ipproto tcp dport $first-$last prohibit; }
lift() { while rule del 2>/dev/null; do :; done; }
# Only a timeout counts. A refusal, of the connection or of the request, comes from a machine that is there.
is_silent() { curl -so /dev/null --noproxy '*' -m 3 "http://$host:2380"; (($? == 28)); }

watch() {
  local is_fenced=
  trap lift EXIT
  lift
  while sleep 1; do
    if ! is_silent; then
      [ -z "$is_fenced" ] || { lift; is_fenced=; echo "$peer is back"; }
    elif [ -z "$is_fenced" ]; then
      rule add
      is_fenced=1
      ss -tK dst "$host" and dport ge $first and dport le $last >/dev/null
      echo "$peer is silent, so calls to it fail at once"
    fi
  done
}

trap 'kill $(jobs -p) 2>/dev/null' EXIT
for peer; do
  if [[ $peer == *:* ]]; then host=[$peer] is_ipv6=1; else host=$peer is_ipv6=; fi
  watch &
done
wait -n
