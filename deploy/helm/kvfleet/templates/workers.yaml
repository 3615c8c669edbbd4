{{- range $component, $overrides := .Values.workers }}
{{- if not (kindIs "invalid" $overrides) }}
{{- if has $component (list "scheduler" "gateway") }}{{ fail (printf "workers.%s: that name is reserved" $component) }}{{ end }}
{{- $values := mergeOverwrite (deepCopy $.Values.workerDefaults) $overrides }}
{{- range keys $overrides }}
{{- if not (hasKey $.Values.workerDefaults .) }}{{ fail (printf "workers.%s.%s is not a key of workerDefaults" $component .) }}{{ end }}
{{- end }}
{{- $name := printf "%s-%s" $.Release.Name $component }}
{{- /* The first volume has no suffix, so that it stays in use when driveCount grows. */}}
{{- $suffixes := list "" }}
{{- range untilStep 1 (int $values.driveCount) 1 }}{{ $suffixes = append $suffixes (printf "-%d" .) }}{{ end }}
{{- $args := list "worker" (print "--role=" $values.role) "--set=worker.drain_timeout=50s" }}
{{- range $suffixes }}{{ $args = append $args (print "--data-dir=/var/lib/kvfleet" .) }}{{ end }}
{{- if $values.vllm.model }}{{ $args = append $args "--engine=vllm" }}{{ end }}
{{- $node := dict "root" $ "component" $component "values" $values "args" $args }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $.Release.Name }}
  {{- if not $values.autoscaling.enabled }}
  replicas: {{ $values.replicas }}
  {{- else }}
  {{- /* Removing the field would reset it to 1, and the other workers would erase their disks. */}}
  replicas: {{ dig "spec" "replicas" $values.replicas (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name) }}
  {{- end }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ include "kvfleet.labels" $node }}}
  template:
    metadata: {labels: {{ include "kvfleet.labels" $node }}}
    spec:
      terminationGracePeriodSeconds: {{ int $values.terminationGracePeriodSeconds }}
      {{- include "kvfleet.pod" $node | nindent 6 }}
        {{- with $values.vllm }}
        {{- if .model }}
        # As a sidecar, it stops only after the worker has drained.
        - name: vllm
          restartPolicy: Always
          image: {{ required (printf "workers.%s.vllm.image is required with vllm.model" $component) .image | quote }}
          command: [vllm, serve]
          args:
            - {{ quote .model }}
            - --host=127.0.0.1
            - --port=8001
            - --middleware=kvfleet.vllm.frontend.Frontend
            - --kv-transfer-config
            - {{ dict "kv_connector" "KvfleetWorkerConnector" "kv_connector_module_path" "kvfleet.vllm" "kv_role" "kv_both" "kv_load_failure_policy" "recompute" | toJson | quote }}
            {{- range .extraArgs }}
            - {{ include "kvfleet.argument" . }}
            {{- end }}
          envFrom: [{{ range .envSecrets }}{secretRef: {name: {{ . }}}}, {{ end }}]
          resources: {{ toJson .resources }}
          volumeMounts: [{name: shared-memory, mountPath: /dev/shm}]
        {{- end }}
        {{- end }}
      containers:
        - {{- include "kvfleet.container" $node | nindent 10 }}
            {{- range $suffixes }}
            - {name: data{{ . }}, mountPath: /var/lib/kvfleet{{ . }}}
            {{- end }}
          lifecycle:
            preStop:
              exec:
                command:
                  - sh
                  - /opt/kvfleet/decommission-if-scaled-away
                  - /apis/apps/v1/namespaces/{{ $.Release.Namespace }}/statefulsets/{{ $name }}
                  - {{ include "kvfleet.schedulers" (dict "root" $ "prefix" "http://" "port" 9100) }}
                  {{- /* The worker's drain needs the rest of the grace period. */}}
                  - {{ sub (int $values.terminationGracePeriodSeconds) 60 | quote }}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1}
  volumeClaimTemplates:
    {{- range $suffixes }}
    - metadata: {name: data{{ . }}}
      spec: {{- include "kvfleet.claim" $node | nindent 8 }}
    {{- end }}
---
{{ include "kvfleet.disruptionBudget" $node }}
{{- with $values.autoscaling }}
{{- if .enabled }}
{{- if or (ne $values.role "auto") (not $.Values.monitoring.enabled) (and (not .model) (gt (values $.Values.workers | compact | len) 1)) }}
{{- fail (printf "workers.%s.autoscaling needs the role auto, monitoring.enabled, and autoscaling.model unless it is the only entry in workers" $component) }}
{{- end }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {kind: StatefulSet, name: {{ $name }}}
  minReplicaCount: {{ $values.replicas }}
  maxReplicaCount: {{ .maxReplicas }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # Each removed worker sends its whole cache to the others.
        scaleDown:
          stabilizationWindowSeconds: 600
          policies: [{type: Percent, value: 2, periodSeconds: 60}, {type: Pods, value: 1, periodSeconds: 60}]
  triggers:
    - type: prometheus
      # The desired replicas are the query's value divided by the threshold.
      metricType: AverageValue
      metadata:
        serverAddress: {{ required (printf "workers.%s.autoscaling.prometheusUrl is required" $component) .prometheusUrl | quote }}
        {{- /* A label is NAME or NAME@VERSION, and the versions of a rollout share the StatefulSet. */}}
        {{- $pattern := ternary ".*" (printf "%s(@.*)?" (regexQuoteMeta .model)) (empty .model) }}
        query: {{ printf "sum(max by (deployment) (kvfleet_scheduler_deployment_needed_workers{namespace=%q,job=%q,deployment=~%q}))" $.Release.Namespace $.Release.Name $pattern | quote }}
        threshold: {{ quote .targetUtilization }}
        # Missing samples must not shrink the fleet.
        ignoreNullValues: "false"
{{- end }}
{{- end }}
{{- end }}
{{- end }}
