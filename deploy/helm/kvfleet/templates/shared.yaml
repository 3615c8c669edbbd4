{{- $name := .Release.Name }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  {{- /* A checkout can have CRLF line endings, which sh does not accept. */}}
  {{- range $path, $_ := .Files.Glob "scripts/*" }}
  {{- dict (base $path) ($.Files.Get $path | replace "\r\n" "\n") | toYaml | nindent 2 }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}, labels: {app: {{ quote $name }}}}
spec:
  clusterIP: None
  # A scheduler becomes ready only after workers have resolved its name and connected.
  publishNotReadyAddresses: true
  selector: {app: {{ quote $name }}}
  ports: [{name: node, port: 7000}, {name: admin, port: 9100}]
