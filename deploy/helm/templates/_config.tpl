{{/* A node's configuration. It takes the chart's `root`, its `roles`, and the `role` and the `pod` of the node. */}}
{{- define "tribunal.node" -}}
{{- $values := .root.Values }}
{{- $it := get .roles .role -}}
name = "{{ include "tribunal.owner" $values }}-{{ .pod.name }}"
{{- with $values.sites.own }}
site = {{ quote . }}
{{- end }}
listen = "0.0.0.0:{{ $it.port }}"
metrics = "0.0.0.0:9700"
data_dir = "/var/lib/tribunal/node"
threads = {{ $it.threads }}
identity = {{ include "tribunal.identity" "identity" }}

[role.{{ .role }}]
{{- if eq .role "ledger" }}
file = "/var/lib/tribunal/ledger.redb"
{{- else }}
store = {{ include "tribunal.store" $values.store }}
{{- end }}
{{- if has .role (list "trainer" "coordinator" "worker") }}
data = "/srv/tribunal/data"
{{- end }}
{{- if and (eq .role "trainer") $values.consent }}
consent = { raw_columns = {{ $values.consent.rawColumns | default false }}, trainings_a_year = {{ dig "trainingsAYear" 24 $values.consent | int64 }}
{{- if hasKey $values.consent "newIdsAMonth" }}{{ $most := $values.consent.newIdsAMonth }}, new_ids_a_month = {{ kindIs "string" $most | ternary (quote $most) (int64 $most) }}{{ end }} }
{{- end }}
{{- if has .role (list "trainer" "embedder" "coordinator") }}
secret = "/etc/tribunal/member/secret.toml"
{{- end }}
{{- if has .role (list "trainer" "embedder") }}
{{- $coordinators := $values.coordinators }}
{{- with .roles.coordinator }}{{ if not $values.sites.own }}{{ $coordinators = list }}{{ end }}{{ range .pods }}{{ $coordinators = append $coordinators .address }}{{ end }}{{ end }}
enlist = { advertise = {{ quote .pod.advertises }}, coordinators = {{ toJson $coordinators }} }
{{- end }}
{{- if eq .role "worker" }}
advertise = {{ quote .pod.address }}
{{- range $role, $employer := pick .roles "trainer" "coordinator" }}
{{- $addresses := list }}{{ range .pods }}{{ $addresses = append $addresses .address }}{{ end }}
{{ $role }}s = {{ toJson $addresses }}
{{- end }}
{{- end }}
{{- if eq .role "embedder" }}
journal_megabytes = {{ dig "journalMegabytes" 512 $values.updates | int64 }}
{{- if not $values.sites.own }}
advertise_to_peers = {{ quote .pod.address }}
{{- end }}
{{- end }}
{{- if and (eq .role "embedder") $values.updates.secret }}
intake.listen = "0.0.0.0:7006"
intake.data = "/srv/tribunal/data"
intake.tokens = "/etc/tribunal/updates/tokens.toml"
intake.tls = { certificate = "/etc/tribunal/updates/tls.crt", key = "/etc/tribunal/updates/tls.key" }
{{- end }}
{{- if has .role (list "coordinator" "gateway") }}
ledger = {{ include "tribunal.ledger" . }}
{{- end }}
{{- if eq .role "gateway" }}
tokens = "/etc/tribunal/tokens/tokens.toml"
tls = { certificate = "/etc/tribunal/https/tls.crt", key = "/etc/tribunal/https/tls.key" }
{{- range $name, $limit := $it.limits }}
limits.{{ $name }} = {{ int64 $limit }}
{{- end }}
{{- end }}
{{- end }}

{{- define "tribunal.operator" -}}
identity = {{ include "tribunal.identity" "operator" }}
store = {{ include "tribunal.store" .root.Values.store }}
ledger = {{ include "tribunal.ledger" . }}

[gateways]
urls = ["https://{{ include "tribunal.gatewayHost" .root }}:{{ .roles.gateway.port }}"]
tokens = "/etc/tribunal/tokens/tokens.toml"
authority = "/etc/tribunal/https/ca.crt"
{{- $sites := .root.Values.sites }}
{{- with $sites.servers }}

[sites]
{{- range $url, $site := . }}
{{ quote $url }} = {{ quote $site }}
{{- end }}
{{- end }}
{{- range $sites.otherNodes }}

[[nodes]]
name = {{ quote .name }}
role = {{ quote .role }}
metrics = {{ quote .metrics }}
{{- end }}
{{- range $role, $it := ternary (omit .roles "trainer" "embedder") .roles (empty $sites.own) }}
{{- range .pods }}

[[nodes]]
name = "{{ include "tribunal.owner" $.root.Values }}-{{ .name }}"
role = "{{ $role }}"
metrics = "http://{{ .name }}.{{ $it.name }}-pods.{{ $.root.Release.Namespace }}.svc.{{ $.root.Values.clusterDomain }}:9700/metrics"
{{- end }}
{{- end }}
{{- end }}

{{/* What a node's name begins with. Two sites' pods may have the same names, and their nodes may not. */}}
{{- define "tribunal.owner" -}}
{{ .member }}{{ with .sites.own }}-{{ . }}{{ end }}
{{- end }}

{{/* What `tribunal update` and `tribunal erase` read. */}}
{{- define "tribunal.updates" -}}
[{{ quote .Values.member }}]
urls = ["https://{{ .Values.updates.host | default (printf "%s-updates.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain) }}:7006"]
tokens = "/etc/tribunal/updates/tokens.toml"
authority = "/etc/tribunal/updates/ca.crt"
{{- end }}

{{- define "tribunal.identity" -}}
{ charter = "/etc/tribunal/charter/charter.toml", certificate = "/etc/tribunal/{{ . }}/tls.crt", key = "/etc/tribunal/{{ . }}/tls.key" }
{{- end }}

{{- define "tribunal.store" -}}
{ url = {{ .url | default "file:///srv/tribunal/store" | quote }}
{{- with .endpoints }}, endpoints = {{ toJson . }}{{ end }}
{{- with .region }}, region = {{ quote . }}{{ end }}
{{- with .decisionLogUrl }}, decision_log_url = {{ quote . }}{{ end }}
{{- with .garageVersion }}, garage_version = {{ quote . }}{{ end }}
{{- if .credentials }}, credentials = "/etc/tribunal/s3/key.toml"{{ end }}
{{- if .authority }}, authority = "/etc/tribunal/s3-authority/ca.crt"{{ end }} }
{{- end }}

{{- define "tribunal.ledger" -}}
{{- with .roles.ledger -}}
{ urls = ["embedded://{{ (first .pods).address }}"] }
{{- else -}}
{ urls = {{ toJson .root.Values.etcd.urls }}, tls = { authority = "/etc/tribunal/etcd/ca.crt", certificate = "/etc/tribunal/etcd/tls.crt", key = "/etc/tribunal/etcd/tls.key" } }
{{- end }}
{{- end }}
