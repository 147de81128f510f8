{{/*
The roles that this member runs, as YAML. Each has its own values, and also:
  name       of its StatefulSet and its ConfigMap
  port       on which it listens, which is the same as in the tutorial. Metrics are on port 9700.
  pods       each with its `name`, its `address` within this cluster, and the one that it `advertises`
  mounts     the volume at each path
*/}}
{{- define "tribunal.roles" -}}
{{- $_ := required "set `member` to your name in the charter" .Values.member }}
{{- $isThird := .Values.sites.third }}
{{- if and $isThird (not (and .Values.labelHolder .Values.sites.own)) }}{{ fail "with `sites.third`, set `labelHolder` and `sites.own`" }}{{ end }}
{{- if and (not .Values.data) (or (not $isThird) .Values.updates.secret) }}{{ fail "set `data` to the volume that holds your table" }}{{ end }}
{{- if eq (empty .Values.store.url) (empty .Values.store.volume) }}{{ fail "set either `store.url` or `store.volume`" }}{{ end }}
{{- if not (or .Values.labelHolder .Values.coordinators) }}{{ fail "list the bank's `coordinators`, or set `labelHolder` if you are the bank" }}{{ end }}
{{- if and .Values.sites.own (not (and .Values.etcd.urls .Values.store.url .Values.coordinators (or $isThird .Values.trainer.hosts) .Values.embedder.hosts)) }}
{{- fail "with `sites.own`, set `etcd.urls`, `store.url`, the other site's `coordinators`, `trainer.hosts` and `embedder.hosts`" }}
{{- end }}
{{- if gt (len .Release.Name) 38 }}{{ fail "the release's name may have 38 characters at most, since the pods' names begin with it" }}{{ end }}

{{- $ports := dict "trainer" 7001 "embedder" 7002 }}
{{- if .Values.worker.replicas }}{{ $_ := set $ports "worker" 7007 }}{{ end }}
{{- if .Values.labelHolder }}
  {{- $_ := merge $ports (dict "coordinator" 7003 "gateway" 7004) }}
  {{- if not .Values.etcd.urls }}{{ $_ := set $ports "ledger" 7005 }}{{ end }}
{{- end }}
{{- if $isThird }}{{ $ports = pick $ports "embedder" }}{{ end }}
{{- $roles := dict }}
{{- range $role, $port := $ports }}
  {{- $it := deepCopy (get $.Values $role) }}
  {{- $name := printf "%s-%s" $.Release.Name $role }}
  {{- $replicas := int (ternary 1 $it.replicas (eq $role "ledger")) }}
  {{- if and $it.hosts (ne (len $it.hosts) $replicas) }}{{ fail (printf "`%s.hosts` must have one entry for each of the %d replicas" $role $replicas) }}{{ end }}
  {{- $pods := list }}
  {{- range $number := until $replicas }}
    {{- $pod := printf "%s-%d" $name $number }}
    {{- $host := printf "%s.%s.svc.%s" $pod $.Release.Namespace $.Values.clusterDomain }}
    {{- $outside := $host }}
    {{- with $it.hosts }}{{ $outside = index . $number }}{{ end }}
    {{- $pods = append $pods (dict "name" $pod "address" (printf "%s:%d" $host $port) "advertises" (printf "%s:%d" $outside $port)) }}
  {{- end }}
  {{- $mounts := include "tribunal.mounts" (dict "role" $role "name" $name "it" $it "Values" $.Values) | fromYamlArray }}
  {{- $_ := set $roles $role (merge (dict "name" $name "port" $port "pods" $pods "mounts" $mounts) $it) }}
{{- end }}
{{- toYaml $roles }}
{{- end }}

{{/* Secrets are mounted as whole folders, so that a node sees a renewed certificate or token without a restart. */}}
{{- define "tribunal.mounts" -}}
{{- $secrets := dict "identity" .it.certificate }}
{{- $store := .Values.store }}
- {name: config, path: /etc/tribunal/config, volume: {configMap: {name: {{ quote .name }}}}}
- {name: charter, path: /etc/tribunal/charter, volume: {configMap: {name: {{ quote .Values.charter }}}}}
- {name: tmp, path: /tmp, writable: true, volume: {emptyDir: {}}}
- {name: disk, path: /var/lib/tribunal, writable: true {{- if not .it.disk }}, volume: {emptyDir: {}}{{ end }}}
{{- if has .role (list "trainer" "embedder" "coordinator") }}{{ $_ := set $secrets "member" .Values.secrets.member }}{{ end }}
{{- if and (eq .role "embedder") .Values.updates.secret }}{{ $_ := set $secrets "updates" .Values.updates.secret }}{{ end }}
{{- if or (has .role (list "trainer" "coordinator" "worker")) (hasKey $secrets "updates") }}
- {name: data, path: /srv/tribunal/data, volume: {{ toJson .Values.data }}}
{{- end }}
{{- if ne .role "ledger" }}
  {{- with $store.credentials }}{{ $_ := set $secrets "s3" . }}{{ end }}
  {{- with $store.authority }}
- {name: s3-authority, path: /etc/tribunal/s3-authority, volume: {configMap: {name: {{ quote . }}}}}
  {{- end }}
  {{- with $store.volume }}
- {name: store, path: /srv/tribunal/store, writable: true, volume: {{ toJson . }}}
  {{- end }}
{{- end }}
{{- if has .role (list "coordinator" "gateway") }}
  {{- $_ := set $secrets "tokens" .Values.secrets.tokens }}
  {{- if .Values.etcd.urls }}{{ $_ := set $secrets "etcd" .Values.etcd.certificate }}{{ end }}
{{- end }}
{{- if eq .role "gateway" }}{{ $_ := set $secrets "https" .Values.secrets.https }}{{ end }}
{{- if eq .role "coordinator" }}
  {{- $_ := set $secrets "operator" .Values.secrets.operator }}
- name: https
  path: /etc/tribunal/https
  volume: {secret: {secretName: {{ quote .Values.secrets.https }}, items: [{key: ca.crt, path: ca.crt}]}}
  {{- with .Values.updates.secret }}
- name: updates
  path: /etc/tribunal/updates
  volume: {secret: {secretName: {{ quote . }}, defaultMode: 0440, items: [{key: ca.crt, path: ca.crt}, {key: tokens.toml, path: tokens.toml}]}}
  {{- end }}
{{- end }}
{{- range $name, $secret := $secrets }}
- {name: {{ $name }}, path: /etc/tribunal/{{ $name }}, volume: {secret: {secretName: {{ quote $secret }}, defaultMode: 0440}}}
{{- end }}
{{- end }}

{{/*
Takes the root and a role. Gives the name of the pod that an upgrade would delete although no other is ready, if any.
Kubernetes replaces the highest pod first, whatever the others' state, and goes on only once its successor is ready.
So only that first step can take the last ready pod.
*/}}
{{- define "tribunal.lastReady" -}}
{{- $root := first . }}
{{- $pods := (last .).pods }}
{{- $ready := list }}
{{- range $pod := $pods }}
  {{- $found := lookup "v1" "Pod" $root.Release.Namespace $pod.name }}
  {{- range dig "status" "conditions" list $found }}
    {{- if and (eq .type "Ready") (eq .status "True") (not $found.metadata.deletionTimestamp) }}{{ $ready = append $ready $pod.name }}{{ end }}
  {{- end }}
{{- end }}
{{- if and (gt (len $pods) 1) (eq (len $ready) 1) (has (last $pods).name $ready) }}{{ first $ready }}{{ end }}
{{- end }}

{{/* Takes the release and a role. */}}
{{- define "tribunal.labels" -}}
app.kubernetes.io/name: tribunal
app.kubernetes.io/instance: {{ quote (first .).Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tribunal.gatewayHost" -}}
{{ .Values.gateway.host | default (printf "%s-gateway.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain) }}
{{- end }}

{{/* The part of a Service's specification that says who can reach it. */}}
{{- define "tribunal.exposure" -}}
type: {{ .type | default "ClusterIP" }}
{{- if eq (toString .type) "LoadBalancer" }}
# A node tells floods apart by their source addresses, which this preserves.
externalTrafficPolicy: Local
{{- end }}
{{- with .loadBalancerSourceRanges }}
loadBalancerSourceRanges: {{ toJson . }}
{{- end }}
{{- end }}
