{{- if .Values.monitoring.enabled }}
{{- $fleet := printf "namespace=%q,job=%q" .Release.Namespace .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata: {name: {{ .Release.Name }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  selector: {matchLabels: {app: {{ quote .Release.Name }}}}
  endpoints:
    - port: admin
      authorization: {credentials: {name: {{ .Values.configSecret }}, key: admin-token}}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: {{ .Release.Name }}, labels: {{ toJson .Values.monitoring.labels }}}
spec:
  groups:
    - name: {{ .Release.Name }}
      rules:
        - alert: KvfleetRequestsNotServed
          expr: sum(rate(kvfleet_gateway_requests_total{ {{- $fleet }},outcome=~"failed|refused",reason!="rate_limit_exceeded"}[5m])) / sum(rate(kvfleet_gateway_requests_total{ {{- $fleet }}}[5m])) > 0.01
          for: 5m
          labels: {severity: critical}
          annotations: {summary: Over 1% of the requests fail or are refused.}
        - alert: KvfleetFirstTokensLate
          expr: histogram_quantile(0.99, sum by (le) (rate(kvfleet_gateway_first_token_seconds_bucket{ {{- $fleet }}}[5m]))) > {{ .Values.monitoring.firstTokenTargetSeconds }}
          for: 10m
          labels: {severity: warning}
          annotations: {summary: The p99 time to the first token exceeds its target.}
        - alert: KvfleetUsageRecordsDropped
          expr: increase(kvfleet_gateway_dropped_usage_records_total{ {{- $fleet }}}[15m]) > 0
          labels: {severity: critical}
          annotations: {summary: A gateway cannot write its usage records.}
        - alert: KvfleetNodeDown
          expr: up{ {{- $fleet }}} == 0
          for: 10m
          labels: {severity: warning}
          annotations: {summary: A node does not answer.}
        - alert: KvfleetNoStandby
          expr: sum(kvfleet_scheduler_index_complete{ {{- $fleet }}}) < {{ min 2 .Values.scheduler.replicas }}
          for: 10m
          labels: {severity: warning}
          annotations: {summary: No standby scheduler has a complete index.}
        - alert: KvfleetWorkersDegraded
          expr: max(kvfleet_scheduler_degraded_workers{ {{- $fleet }}}) > 0
          for: 15m
          labels: {severity: warning}
          annotations: {summary: A worker's link or disk is slow. `kvfleet status` names it.}
        - alert: KvfleetCorruptBlocks
          expr: increase(kvfleet_checksum_failures_total{ {{- $fleet }}}[15m]) > 0
          labels: {severity: warning}
          annotations: {summary: A disk or a link corrupts blocks.}
        - alert: KvfleetDeletionsPending
          expr: max(kvfleet_scheduler_pending_deletions{ {{- $fleet }}}) > 0
          for: 1h
          labels: {severity: warning}
          annotations: {summary: A worker has not confirmed a deletion. `kvfleet status` names it.}
        - alert: KvfleetDeletionsUnavailable
          expr: max(kvfleet_scheduler_deletions_available{ {{- $fleet }}}) == 0
          for: 15m
          labels: {severity: critical}
          annotations: {summary: No scheduler accepts deletions. `kvfleet status` has the cause.}
        - alert: KvfleetRosterUnconfirmed
          expr: max(kvfleet_scheduler_roster_unconfirmed{ {{- $fleet }}}) > 0
          for: 15m
          labels: {severity: warning}
          annotations: {summary: Deletions stay pending until an operator runs `kvfleet confirm-roster`.}
{{- end }}
