{{- $roles := include "tribunal.roles" . | fromYaml }}
{{- range $role, $it := $roles }}
{{- $labels := include "tribunal.labels" (list $.Release $role) | fromYaml | toJson }}
{{- $context := dict "root" $ "roles" $roles "role" $role }}
{{- $files := dict }}
{{- range .pods }}{{ $_ := set $files (printf "%s.toml" .name) (include "tribunal.node" (set $context "pod" .)) }}{{ end }}
{{- if eq $role "coordinator" }}{{ $_ := set $files "operator.toml" (include "tribunal.operator" $context) }}{{ end }}
{{- if and $.Values.updates.secret (has $role (list "embedder" "coordinator")) }}{{ $_ := set $files "updates.toml" (include "tribunal.updates" $) }}{{ end }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .name }}, labels: {{ $labels }}}
data: {{- toYaml $files | nindent 2 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .name }}, labels: {{ $labels }}}
spec:
  serviceName: {{ .name }}-pods
  replicas: {{ len .pods }}
  selector: {matchLabels: {{ $labels }}}
  # Under OrderedReady, no pod is replaced or added while a lower one is down.
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 1, partition: {{ ternary (len .pods) 0 (not (empty (include "tribunal.lastReady" (list $ $it)))) }}}
  # The gateways need a few seconds to hear of a restarted embedder, before its sibling may go.
  minReadySeconds: 10
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ merge (dict "checksum/config" (toJson $files | sha256sum)) (.podAnnotations | default dict) | toJson }}
    spec:
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets: [{{ range . }}{name: {{ quote . }}}, {{ end }}]
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      nodeSelector: {{ .nodeSelector | default dict | toJson }}
      tolerations: {{ .tolerations | default list | toJson }}
      topologySpreadConstraints:
        - {topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, nodeTaintsPolicy: Honor, labelSelector: {matchLabels: {{ $labels }}}}
      {{- if and $.Values.labelHolder (not $.Values.shareMachines) (has $role (list "gateway" "embedder")) }}
      # Each holds one of the two copies of a decision.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ include "tribunal.labels" (list $.Release (ternary "embedder" "gateway" (eq $role "gateway"))) | fromYaml | toJson }}}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ $role }}
          image: {{ required "set `image.repository` to where you pushed the image" $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          args: [node, --config, /etc/tribunal/config/$(POD).toml]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: node, containerPort: {{ .port }}}
            - {name: metrics, containerPort: 9700}
            {{- if and (eq $role "embedder") $.Values.updates.secret }}
            - {name: updates, containerPort: 7006}
            {{- end }}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          {{- /* Before 1.34, Kubernetes may ignore minReadySeconds under Parallel, so the probe makes the same wait. */}}
          {{- $successes := ternary 6 1 (and (eq $role "embedder") (semverCompare "<1.34.0-0" $.Capabilities.KubeVersion.Version)) }}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2, successThreshold: {{ $successes }}}
          {{- if eq $role "gateway" }}
          # It goes on answering until the Service has stopped sending it new clients.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- end }}
          resources: {{ toJson .resources }}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            {{- range .mounts }}
            - {name: {{ .name }}, mountPath: {{ .path }}, readOnly: {{ not .writable }}}
            {{- end }}
      volumes:
        {{- range .mounts }}
        {{- if .volume }}
        - {{ merge (dict "name" .name) .volume | toJson }}
        {{- end }}
        {{- end }}
  {{- with .disk }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  volumeClaimTemplates:
    - metadata: {name: disk}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .size }}}}
        {{- with .storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
{{- if gt (len .pods) 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .name }}, labels: {{ $labels }}}
spec: {maxUnavailable: 1, selector: {matchLabels: {{ $labels }}}}
{{- end }}
{{- end }}
