#!/usr/bin/env bash
# Runs Ceph and its S3 gateway on loopback, for a trial, with the settings of docs/etcd-and-s3.md. Each of three
# pretend machines has a monitor, an object daemon on a file, and a gateway. They take up to 4.5 GB, and 3 GB of memory.
# Needs curl and Debian's packages: apt-get install --no-install-recommends ceph-mon ceph-osd radosgw
#
#   ceph.sh up     DIR [PORT]      from PORT (7480) on, with the buckets `tribunal` and `decisions`, which has Object Lock
#   ceph.sh kill   DIR MACHINE...  0, 1 or 2; likewise `start`, `pause` and `resume`
#   ceph.sh faults DIR SECONDS     strikes one machine after another, and every fourth time kills all three
#   ceph.sh down   DIR
#
# `up` writes DIR/store.toml, for `tribunal up --store`. Nothing has TLS, and Ceph's own ports ask for no password.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,11s/^# \?//p' "$0" >&2; exit 2; }
command=$1 dir=$(realpath -m "$2") machines=(0 1 2)
shift 2
export CEPH_CONF=$dir/ceph.conf
pools=(.rgw.root default.rgw.{control,meta,log,buckets.index,buckets.data,buckets.non-ec})

configure() {
  cat >"$CEPH_CONF" <<END
[global]
fsid = $(</proc/sys/kernel/random/uuid)
mon host = v2:127.0.0.1:$((port + 3)) v2:127.0.0.1:$((port + 4)) v2:127.0.0.1:$((port + 5))
ms bind msgr1 = false
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
run dir = $dir
admin socket = $dir/\$name.asok
log file = $dir/\$name.log
mon cluster log file = $dir/cluster.log
crash dir = $dir/crash
osd pool default size = 3
osd pool default min size = 2
osd pool default pg autoscale mode = off
# These machines share a host.
osd crush chooseleaf type = 0
mon osd reporter subtree level = osd
osd heartbeat interval = 1
osd heartbeat grace = 6
mon lease = 2
mon election timeout = 2
mon client ping interval = 1
mon client ping timeout = 5
rgw gc obj min wait = 60
rgw gc processor period = 60
[mon]
mon data = $dir/\$name
mon data avail crit = 1
[osd]
osd data = $dir/\$name
public addr = 127.0.0.1
cluster addr = 127.0.0.1
bluestore block create = true
bluestore block size = $((1500 << 20))
osd memory target = $((1 << 30))
END
  for at in "${machines[@]}"; do
    printf '[client.rgw.%s]\nrgw frontends = beast endpoint=127.0.0.1:%s\nrgw data = %s\n' "$at" $((port + at)) "$dir"
  done >>"$CEPH_CONF"
}

# Each daemon stays in the foreground of a process of its own, whose ID is kept.
daemon() {
  setsid "$2" --foreground --name "$1" >>"$dir/$1.out" 2>&1 </dev/null &
  echo $! >"$dir/$1.pid"
  disown
}

signal() {
  for at in "${@:2}"; do
    for name in {mon,osd,client.rgw}."$at"; do
      [ -f "$dir/$name.pid" ] || continue
      local id && id=$(<"$dir/$name.pid")
      kill "-$1" "$id" 2>/dev/null || true
      [ "$1" = KILL ] || continue
      while [ -e "/proc/$id/exe" ] || [ "$(find "/proc/$id/task" -maxdepth 1 2>/dev/null | wc -l)" -gt 2 ]; do sleep 0.1; done
      rm "$dir/$name.pid"
    done
  done
}

start() {
  for at; do
    daemon "mon.$at" ceph-mon
    daemon "osd.$at" ceph-osd
    daemon "client.rgw.$at" radosgw
  done
}

make_bucket() {
  curl -fsS -X PUT --retry 100 --retry-delay 2 --retry-connrefused --aws-sigv4 aws:amz:us-east-1:s3 --config - "${@:2}" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://127.0.0.1:$port/$1" <<<"user = trial:$secret"
}

up() {
  port=${1:-7480} secret=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
  mkdir -m 700 "$dir"
  configure
  local monitors=() fsid && fsid=$(ceph-conf --lookup fsid)
  for at in "${machines[@]}"; do monitors+=(--addv "$at" "[v2:127.0.0.1:$((port + 3 + at))]"); done
  monmaptool --create --fsid "$fsid" "${monitors[@]}" "$dir/monmap" >/dev/null
  for at in "${machines[@]}"; do
    ceph-mon --mkfs --id "$at" --monmap "$dir/monmap"
    daemon "mon.$at" ceph-mon
  done
  for at in "${machines[@]}"; do
    local uuid && uuid=$(</proc/sys/kernel/random/uuid)
    ceph osd new "$uuid" "$at" >/dev/null
    mkdir "$dir/osd.$at"
    ceph-osd --mkfs --id "$at" --osd-uuid "$uuid" >>"$dir/osd.$at.out" 2>&1
    daemon "osd.$at" ceph-osd
  done
  for pool in "${pools[@]}"; do ceph osd pool create "$pool" 8; done
  radosgw-admin user create --uid trial --display-name trial --access-key trial --secret-key "$secret" >/dev/null
  for at in "${machines[@]}"; do daemon "client.rgw.$at" radosgw; done
  make_bucket tribunal
  make_bucket decisions -H 'x-amz-bucket-object-lock-enabled: true'
  printf 'access_key_id = "trial"\nsecret_access_key = "%s"\n' "$secret" >"$dir/key.toml"
  cat >"$dir/store.toml" <<END
url = "s3://tribunal"
decision_log_url = "s3://decisions"
endpoints = ["http://127.0.0.1:$port", "http://127.0.0.1:$((port + 1))", "http://127.0.0.1:$((port + 2))"]
credentials = "$dir/key.toml"
END
}

faults() {
  local round at
  for ((round = 1; SECONDS < $1; round++)); do
    sleep 25
    at=$((round % 3))
    case $((round % 4)) in
      0) echo "$SECONDS s: all are killed" && signal KILL "${machines[@]}" && start "${machines[@]}" ;;
      2) echo "$SECONDS s: $at is paused" && signal STOP "$at" && sleep 40 && signal CONT "$at" ;;
      *) echo "$SECONDS s: $at is killed" && signal KILL "$at" && sleep 30 && start "$at" ;;
    esac
  done
}

case $command in
  up | start | faults) "$command" "$@" ;;
  kill) signal KILL "$@" ;;
  pause) signal STOP "$@" ;;
  resume) signal CONT "$@" ;;
  down) signal KILL "${machines[@]}" ;;
  *) echo "there is no command $command" >&2 && exit 2 ;;
esac
