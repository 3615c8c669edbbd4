# Built from the repository's Dockerfile.
image: kvfleet:0.6.0
imagePullSecrets: []

# Has config.toml, without scheduler.addresses, and its security.admin_token again as admin-token.
configSecret: kvfleet-config
# Has the files that `kvfleet certs` writes.
certificateSecret: kvfleet-certs

# Keys of [tenants.NAME], such as {acme: {requests_per_minute: 600}}. They override config.toml, and a change
# restarts the gateways and the schedulers. Limits in config.toml need only a reload.
tenants: {}

# The labels of a pod's Kubernetes node that become its --zone and --domain. A missing label sets no flag.
topology:
  zoneLabel: topology.kubernetes.io/zone
  # Names a rack or pod with a non-blocking network. Kubernetes has no standard label for it.
  domainLabel: ""

scheduler:
  # Lowering it can hide the stored blocks and refuse deletions until you run `kvfleet confirm-roster`.
  replicas: 3
  storage: 1Gi
  storageClassName: ""
  resources: {requests: {cpu: "2", memory: 1Gi}}
  nodeSelector: {}
  tolerations: []
  extraArgs: []
  # Secrets whose keys become environment variables.
  envSecrets: []

gateway:
  replicas: 2
  serviceType: ClusterIP
  # Writes usage records to standard output, for your log collector. Logs go to standard error.
  usageLog: false
  # With an OTLP/HTTP endpoint, such as http://collector:4318, gateways export traces. Put OTEL_* variables in envSecrets.
  tracing: {endpoint: "", sampleRatio: 0.01}
  resources: {requests: {cpu: "2", memory: 2Gi}}
  nodeSelector: {}
  tolerations: []
  extraArgs: []
  envSecrets: []

# One StatefulSet for each entry, which overrides workerDefaults. null removes an entry.
workers:
  prefill: {role: prefill, replicas: 2}
  decode: {role: decode, replicas: 3}

workerDefaults:
  role: auto
  replicas: 2
  # How many workers an eviction, such as a node's drain, may stop at once.
  maxUnavailable: 5%
  # Each drive is a volume of this size.
  driveCount: 1
  storage: 1Gi
  storageClassName: ""
  resources: {requests: {cpu: "1", memory: 512Mi}, limits: {memory: 512Mi}}
  nodeSelector: {}
  tolerations: []
  extraArgs: []
  envSecrets: []
  # A scaled-away worker hands its blocks over and erases its disk within this time. A stop late in a rollout can take
  # as long, and any other takes under a minute.
  terminationGracePeriodSeconds: 3600
  vllm:
    # With a model, each worker gets a vLLM server. Otherwise its compute is simulated.
    model: ""
    # Needs vLLM and the repository's Python package.
    image: ""
    resources: {limits: {nvidia.com/gpu: 1}}
    extraArgs: []
    envSecrets: []
  # Needs KEDA, monitoring.enabled, the role auto, and no other entry in `workers` with the same model.
  autoscaling:
    enabled: false
    # The model.name of these workers. It is required if `workers` has several entries.
    model: ""
    prometheusUrl: ""
    maxReplicas: 1000
    # The fleet is sized so that the needed_workers of its model are this share of it. `replicas` is the minimum.
    targetUtilization: 0.9

# A ServiceMonitor and alert rules. Needs the Prometheus Operator.
monitoring:
  enabled: false
  # For the selectors of your Prometheus.
  labels: {}
  # The alert on late first tokens compares with this. Keep it equal to requests.first_token_target.
  firstTokenTargetSeconds: 2
