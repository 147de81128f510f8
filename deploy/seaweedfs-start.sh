#!/usr/bin/env bash
# Starts one of three SeaweedFS servers, as docs/etcd-and-s3.md describes. Run it from /etc/seaweedfs, under a supervisor.
# Put this machine's address in place of 10.1.0.1, and all three addresses in `-master.peers`. It needs curl and etcdctl.
#
# It rebuilds the index that a power cut can lose, and refuses an old copy of the server's folder. It also kills a server
# that has frozen, or whose etcd does not answer, since that would hang the other servers' writes.
set -e
export ETCDCTL_ENDPOINTS=https://10.1.0.1:2379 ETCDCTL_CACERT=etcd/authority.pem ETCDCTL_CERT=etcd/client.pem ETCDCTL_KEY=etcd/client.key
count() {
  local told own file=/var/lib/seaweedfs/count
  told=$(etcdctl get count.10.1.0.1 --print-value-only) || return
  own=$(cat $file 2>/dev/null) || true
  if ((own < told)) && compgen -G '/var/lib/seaweedfs/*.dat' >/dev/null; then
    echo "this is an old copy of the server's folder, so empty it and repair the store" >&2; return 1
  fi
  own=$(((own > told ? own : told) + 1))
  echo $own >$file.new && sync $file.new && mv $file.new $file && sync /var/lib/seaweedfs &&
    etcdctl put count.10.1.0.1 $own >/dev/null || true
}
answers() { curl -so /dev/null -m 8 --unix-socket /var/lib/seaweedfs/filer.sock -X OPTIONS --request-target '*' localhost || (($? != 28)); }
# Once the server has gone, its process ID may be given to another process, which must not be killed.
is_my_parent() { grep -qx "PPid:[[:space:]]*$$" "/proc/$BASHPID/status"; }
hash curl
count
for volume in /var/lib/seaweedfs/*.dat; do [ -s "$volume" ] || rm -f "${volume%.dat}".{dat,idx,vif}; done
weed fix /var/lib/seaweedfs
# shellcheck disable=SC2015 # Either failure is meant to kill the server.
while sleep 5 && is_my_parent; do { count || count; } && answers || { is_my_parent && kill -9 $$; } || break; done &
exec weed server -dir=/var/lib/seaweedfs -ip=10.1.0.1 -master.telemetry=false \
  -master.peers=10.1.0.1:9333,10.1.0.2:9333,10.1.0.3:9333 -master.electionTimeout=2s \
  -master.defaultReplication=001 -master.volumeSizeLimitMB=1024 -volume.max=1000 \
  -filer -filer.localSocket=/var/lib/seaweedfs/filer.sock \
  -s3 -s3.config=keys.json -s3.cert.file=s3.pem -s3.key.file=s3.key -s3.port.iceberg=0 -s3.port.lance=0
