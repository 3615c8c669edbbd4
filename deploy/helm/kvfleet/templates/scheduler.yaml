{{- $node := dict "root" . "component" "scheduler" "values" .Values.scheduler "args" (list "scheduler" "--data-dir=/var/lib/kvfleet") }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .Release.Name }}-scheduler}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.scheduler.replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ include "kvfleet.labels" $node }}}
  template:
    metadata: {labels: {{ include "kvfleet.labels" $node }}}
    spec:
      {{- include "kvfleet.pod" $node | nindent 6 }}
      containers:
        - {{- include "kvfleet.container" $node | nindent 10 }}
            - {name: data, mountPath: /var/lib/kvfleet}
          # A new pod has a new address. The delay outlasts the 30 s for which cluster DNS may serve
          # the old one, so that every node has reconnected before a rollout stops the next replica.
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1, initialDelaySeconds: 45}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "kvfleet.claim" $node | nindent 8 }}
---
{{ include "kvfleet.disruptionBudget" $node }}
