# A 2+3 fleet. docs/operations.md creates the two secrets that it mounts. They use no
# subPath, which would keep a changed secret from reaching a running node.
# After the first start, run `kvfleet confirm-roster` once, as that page shows.
apiVersion: v1
kind: ConfigMap
metadata: {name: kvfleet}
data:
  SCHEDULERS: kvfleet-scheduler-0.kvfleet:7000,kvfleet-scheduler-1.kvfleet:7000,kvfleet-scheduler-2.kvfleet:7000
---
apiVersion: v1
kind: Service
metadata: {name: kvfleet}
spec:
  clusterIP: None
  # A scheduler becomes ready only after workers have resolved its name and connected.
  publishNotReadyAddresses: true
  selector: {app: kvfleet}
  ports: [{name: node, port: 7000}, {name: admin, port: 9100}]
---
apiVersion: v1
kind: Service
metadata: {name: kvfleet-api}
spec:
  selector: {app: kvfleet, role: gateway}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kvfleet-scheduler}
spec:
  serviceName: kvfleet
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kvfleet, role: scheduler}
  template:
    metadata:
      labels: {app: kvfleet, role: scheduler}
    spec:
      terminationGracePeriodSeconds: 30
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: kvfleet
          image: kvfleet:0.5.0
          args:
            - scheduler
            - --data-dir=/var/lib/kvfleet
            - --name=$(POD_NAME)
            - --config=/etc/kvfleet/config.toml
            - --listen=[$(POD_IP)]:7000
            - --admin-listen=[::]:9100
            - --schedulers=$(SCHEDULERS)
            - --log-format=json
          envFrom: [{configMapRef: {name: kvfleet}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7000}
            - {name: admin, containerPort: 9100}
          resources: {requests: {cpu: "2", memory: 1Gi}}
          # A new pod has a new address. The delay outlasts the 30 s for which cluster DNS may serve
          # the old one, so that every node has reconnected before a rollout stops the next replica.
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1, initialDelaySeconds: 45}
          volumeMounts:
            - {name: config, mountPath: /etc/kvfleet}
            - {name: data, mountPath: /var/lib/kvfleet}
      volumes:
        - name: config
          projected:
            sources:
              - secret: {name: kvfleet-config}
              - secret:
                  name: kvfleet-certs
                  items:
                    - {key: ca.pem, path: certs/ca.pem}
                    - {key: node.pem, path: certs/node.pem}
                    - {key: node.key, path: certs/node.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvfleet-gateway}
spec:
  replicas: 2
  selector:
    matchLabels: {app: kvfleet, role: gateway}
  template:
    metadata:
      labels: {app: kvfleet, role: gateway}
    spec:
      terminationGracePeriodSeconds: 165
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: kvfleet
          image: kvfleet:0.5.0
          args:
            - gateway
            - --http-listen=[::]:8000
            - --name=$(POD_NAME)
            - --config=/etc/kvfleet/config.toml
            - --listen=[$(POD_IP)]:7000
            - --admin-listen=[::]:9100
            - --schedulers=$(SCHEDULERS)
            - --log-format=json
          envFrom: [{configMapRef: {name: kvfleet}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7000}
            - {name: admin, containerPort: 9100}
            - {name: https, containerPort: 8000}
          # Load balancers still send requests for some seconds after a pod begins to terminate.
          lifecycle: {preStop: {exec: {command: [sleep, "15"]}}}
          resources: {requests: {cpu: "2", memory: 1Gi}}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1}
          volumeMounts:
            - {name: config, mountPath: /etc/kvfleet}
      volumes:
        - name: config
          projected:
            sources:
              - secret: {name: kvfleet-config}
              - secret:
                  name: kvfleet-certs
                  items:
                    - {key: ca.pem, path: certs/ca.pem}
                    - {key: node.pem, path: certs/node.pem}
                    - {key: node.key, path: certs/node.key}
                    - {key: gateway.pem, path: certs/gateway.pem}
                    - {key: gateway.key, path: certs/gateway.key}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kvfleet-prefill}
spec:
  serviceName: kvfleet
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kvfleet, role: prefill}
  template:
    metadata:
      labels: {app: kvfleet, role: prefill}
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: kvfleet
          image: kvfleet:0.5.0
          args:
            - worker
            - --role=prefill
            - --data-dir=/var/lib/kvfleet
            - --set=worker.drain_timeout=50s
            - --name=$(POD_NAME)
            - --config=/etc/kvfleet/config.toml
            - --listen=[$(POD_IP)]:7000
            - --admin-listen=[::]:9100
            - --schedulers=$(SCHEDULERS)
            - --log-format=json
          envFrom: [{configMapRef: {name: kvfleet}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7000}
            - {name: admin, containerPort: 9100}
          resources: {requests: {cpu: "1", memory: 512Mi}, limits: {memory: 512Mi}}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1}
          volumeMounts:
            - {name: config, mountPath: /etc/kvfleet}
            - {name: data, mountPath: /var/lib/kvfleet}
      volumes:
        - name: config
          projected:
            sources:
              - secret: {name: kvfleet-config}
              - secret:
                  name: kvfleet-certs
                  items:
                    - {key: ca.pem, path: certs/ca.pem}
                    - {key: node.pem, path: certs/node.pem}
                    - {key: node.key, path: certs/node.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kvfleet-decode}
spec:
  serviceName: kvfleet
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kvfleet, role: decode}
  template:
    metadata:
      labels: {app: kvfleet, role: decode}
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: kvfleet
          image: kvfleet:0.5.0
          args:
            - worker
            - --role=decode
            - --data-dir=/var/lib/kvfleet
            - --set=worker.drain_timeout=50s
            - --name=$(POD_NAME)
            - --config=/etc/kvfleet/config.toml
            - --listen=[$(POD_IP)]:7000
            - --admin-listen=[::]:9100
            - --schedulers=$(SCHEDULERS)
            - --log-format=json
          envFrom: [{configMapRef: {name: kvfleet}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7000}
            - {name: admin, containerPort: 9100}
          resources: {requests: {cpu: "1", memory: 512Mi}, limits: {memory: 512Mi}}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 1}
          volumeMounts:
            - {name: config, mountPath: /etc/kvfleet}
            - {name: data, mountPath: /var/lib/kvfleet}
      volumes:
        - name: config
          projected:
            sources:
              - secret: {name: kvfleet-config}
              - secret:
                  name: kvfleet-certs
                  items:
                    - {key: ca.pem, path: certs/ca.pem}
                    - {key: node.pem, path: certs/node.pem}
                    - {key: node.key, path: certs/node.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
