{{- range $role, $it := include "tribunal.roles" . | fromYaml }}
{{- $labels := include "tribunal.labels" (list $.Release $role) | fromYaml }}
---
# It names each pod within the cluster, and is where Prometheus finds the metrics. The alert rules
# need the label app.kubernetes.io/component to be relabelled as `role`.
apiVersion: v1
kind: Service
metadata: {name: {{ .name }}-pods, labels: {{ toJson $labels }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports: [{name: metrics, port: 9700, targetPort: metrics}]

{{- /* Clients may have any gateway that is ready. Nodes choose among each other's replicas by themselves. */}}
{{- $isGateway := eq $role "gateway" }}
{{- $service := .service | default dict }}
{{- range ternary (list .) .pods $isGateway }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{ toJson $labels }}
  annotations: {{ $service.annotations | default dict | toJson }}
spec:
  {{- include "tribunal.exposure" $service | nindent 2 }}
  {{- if $isGateway }}
  selector: {{ toJson $labels }}
  {{- else }}
  selector: {{ merge (dict "statefulset.kubernetes.io/pod-name" .name) $labels | toJson }}
  # An embedder is not ready while the coordinators are away, and must go on answering the gateways all the same.
  publishNotReadyAddresses: true
  {{- end }}
  ports: [{name: node, port: {{ $it.port }}, targetPort: node}]
{{- end }}
{{- end }}

{{- if .Values.updates.secret }}
{{- $labels := include "tribunal.labels" (list .Release "embedder") | fromYaml | toJson }}
---
# Updates have a Service of their own, because the embedders' others are open to the bank.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-updates
  labels: {{ $labels }}
  annotations: {{ .Values.updates.service.annotations | default dict | toJson }}
spec:
  {{- include "tribunal.exposure" .Values.updates.service | nindent 2 }}
  selector: {{ $labels }}
  ports: [{name: updates, port: 7006, targetPort: updates}]
{{- end }}
