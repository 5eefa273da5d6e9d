# Three nodes for a port of up to 5,000 ships. docs/containers.md says how to use this. It needs Kubernetes 1.31 or later.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node, namespace: harbor-watch}
spec:
  replicas: 3
  # So that a pod's number is its node's id.
  ordinals: {start: 1}
  serviceName: peers
  # No node is ready until most are running.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: {matchLabels: {app: harbor-watch}}
  template:
    metadata: {labels: {app: harbor-watch}}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: harbor-watch}}}
      containers:
        - name: node
          image: registry.example/harbor-watch:VERSION
          # kubectl port-forward connects to the pod's loopback address.
          args: [node, /etc/harbor-watch/$(POD).yaml, --state, /var/lib/harbor-watch, --listen, 0.0.0.0]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: https, containerPort: 8401}
            - {name: peers, containerPort: 8701}
          # The heap is sized from these.
          resources:
            limits: {cpu: '2', memory: 4Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 60
          # Of this node alone. A Service with no ready pod would shut out distress too.
          readinessProbe:
            httpGet: {path: '/readyz?node=true', port: https, scheme: HTTPS}
            periodSeconds: 2
          volumeMounts:
            - {name: files, mountPath: /etc/harbor-watch, readOnly: true}
            - {name: state, mountPath: /var/lib/harbor-watch}
            - {name: marks, mountPath: /dev/shm}
      volumes:
        - {name: files, secret: {secretName: nodes, defaultMode: 288}} # Octal 440.
        # It outlives the container, so the node can tell a restart from a reboot.
        - {name: marks, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
---
# Gives each pod its name. The nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata: {name: peers, namespace: harbor-watch}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: harbor-watch}
  ports: [{name: peers, port: 8701}]
---
# One address for clients. Every node's certificate has this name.
apiVersion: v1
kind: Service
metadata: {name: harbor-watch-node, namespace: harbor-watch}
spec:
  selector: {app: harbor-watch}
  ports: [{name: https, port: 8401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: node, namespace: harbor-watch}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: harbor-watch}}
