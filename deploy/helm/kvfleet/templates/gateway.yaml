{{- $args := list "gateway" "--http-listen=[::]:8000" }}
{{- if .Values.gateway.usageLog }}{{ $args = append $args "--set=gateway.usage_log=-" }}{{ end }}
{{- with .Values.gateway.tracing }}
{{- if .endpoint }}{{ $args = concat $args (list (print "--set=gateway.trace_endpoint=" .endpoint) (print "--set=gateway.trace_sample_ratio=" .sampleRatio)) }}{{ end }}
{{- end }}
{{- $node := dict "root" . "component" "gateway" "values" .Values.gateway "args" $args }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-gateway}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector: {matchLabels: {{ include "kvfleet.labels" $node }}}
  template:
    metadata: {labels: {{ include "kvfleet.labels" $node }}}
    spec:
      terminationGracePeriodSeconds: 165
      {{- include "kvfleet.pod" $node | nindent 6 }}
      containers:
        - {{- include "kvfleet.container" $node | nindent 10 }}
          # Load balancers still send requests for some seconds after a pod begins to terminate.
          lifecycle: {preStop: {exec: {command: [sleep, "15"]}}}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1}
---
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-api}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{ include "kvfleet.labels" $node }}
  ports: [{name: https, port: 443, targetPort: https}]
---
{{ include "kvfleet.disruptionBudget" $node }}
