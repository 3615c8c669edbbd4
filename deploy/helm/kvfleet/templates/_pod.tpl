{{/* The schedulers in rank order, as $.prefix + host + ":" + $.port. The namespace tells the lists of two releases with one name apart. */}}
{{- define "kvfleet.schedulers" -}}
{{- $name := .root.Release.Name -}}
{{- range $index := until (int .root.Values.scheduler.replicas) -}}
{{ if $index }},{{ end }}{{ $.prefix }}{{ $name }}-scheduler-{{ $index }}.{{ $name }}.{{ $.root.Release.Namespace }}:{{ $.port }}
{{- end -}}
{{- end }}

{{/* Helm reads every number as a float64, which `quote` writes with an exponent from 1000000 on. */}}
{{- define "kvfleet.argument" -}}
{{ kindIs "string" . | ternary . (toJson .) | quote }}
{{- end }}

{{/* The templates below take root, component (the value of the label `role`) and values. */}}
{{- define "kvfleet.labels" -}}
{app: {{ .root.Release.Name | quote }}, role: {{ .component | quote }}}
{{- end }}

{{/* The fields that all pods share. It ends within `initContainers`. */}}
{{- define "kvfleet.pod" -}}
{{- $chart := .root.Values -}}
serviceAccountName: {{ .root.Release.Name }}
securityContext: {fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
# Variables for a service such as `vllm` would be taken for settings.
enableServiceLinks: false
imagePullSecrets: {{ toJson $chart.imagePullSecrets }}
nodeSelector: {{ toJson .values.nodeSelector }}
tolerations: {{ toJson .values.tolerations }}
topologySpreadConstraints:
  {{- range compact (list $chart.topology.zoneLabel "kubernetes.io/hostname") | uniq }}
  # DoNotSchedule would exclude every node that lacks the label.
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: {matchLabels: {{ include "kvfleet.labels" $ }}}
  {{- end }}
volumes:
  - {name: location, emptyDir: {}}
  - {name: shared-memory, emptyDir: {medium: Memory}}
  - {name: scripts, configMap: {name: {{ .root.Release.Name }}}}
  # A subPath would keep a changed secret from reaching a running node.
  - name: config
    projected:
      sources:
        - secret: {name: {{ $chart.configSecret }}}
        - secret:
            name: {{ $chart.certificateSecret }}
            items:
              {{- $files := list "ca.pem" "node.pem" "node.key" }}
              {{- if eq .component "gateway" }}{{ $files = concat $files (list "gateway.pem" "gateway.key") }}{{ end }}
              {{- range $files }}
              - {key: {{ . }}, path: certs/{{ . }}}
              {{- end }}
initContainers:
  - name: location
    image: {{ $chart.image | quote }}
    command: {{ list "sh" "/opt/kvfleet/write-location" $chart.topology.zoneLabel $chart.topology.domainLabel | toJson }}
    securityContext: {runAsNonRoot: true, allowPrivilegeEscalation: false}
    env: [{name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
    volumeMounts:
      - {name: scripts, mountPath: /opt/kvfleet}
      - {name: location, mountPath: /var/run/kvfleet}
{{- end }}

{{/* The fields that all nodes' containers share. It also takes args, and ends within `volumeMounts`. */}}
{{- define "kvfleet.container" -}}
name: kvfleet
image: {{ .root.Values.image | quote }}
# A label's value has no space or wildcard, so the file splits into whole flags.
command: [sh, -c, 'exec kvfleet "$@" `cat /var/run/kvfleet/location`', kvfleet]
args:
  {{- toYaml .args | nindent 2 }}
  - --name=$(POD_NAME)
  - --config=/etc/kvfleet/config.toml
  - --listen=[$(POD_IP)]:7000
  - --admin-listen=[::]:9100
  - --schedulers={{ include "kvfleet.schedulers" (dict "root" .root "prefix" "" "port" 7000) }}
  - --log-format=json
  {{- if has .component (list "gateway" "scheduler") }}
  {{- range $tenant, $settings := .root.Values.tenants }}
  {{- range $key, $value := $settings }}
  {{- /* Null removes a key, but Helm does that only for the keys that values.yaml has. */}}
  {{- if not (kindIs "invalid" $value) }}
  - {{ printf "--set=tenants.%s.%s=%s" $tenant $key (toJson $value) | quote }}
  {{- end }}
  {{- end }}
  {{- end }}
  {{- end }}
  {{- range .values.extraArgs }}
  - {{ include "kvfleet.argument" . }}
  {{- end }}
securityContext: {runAsNonRoot: true, allowPrivilegeEscalation: false}
envFrom: [{{ range .values.envSecrets }}{secretRef: {name: {{ . }}}}, {{ end }}]
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  {{- if eq .component "scheduler" }}
  # For commands that an operator runs in this pod.
  - {name: KVFLEET_ADMIN_TOKEN, valueFrom: {secretKeyRef: {name: {{ .root.Values.configSecret }}, key: admin-token}}}
  {{- end }}
ports:
  - {name: node, containerPort: 7000}
  - {name: admin, containerPort: 9100}
  {{- if eq .component "gateway" }}
  - {name: https, containerPort: 8000}
  {{- end }}
resources: {{ toJson .values.resources }}
volumeMounts:
  - {name: config, mountPath: /etc/kvfleet}
  - {name: scripts, mountPath: /opt/kvfleet}
  - {name: location, mountPath: /var/run/kvfleet}
{{- end }}

{{- define "kvfleet.claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .values.storage | quote }}}}
{{- with .values.storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "kvfleet.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .root.Release.Name }}-{{ .component }}}
spec:
  maxUnavailable: {{ dig "maxUnavailable" 1 .values }}
  selector: {matchLabels: {{ include "kvfleet.labels" . }}}
{{- end }}
