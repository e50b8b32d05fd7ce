# A cluster in three zones, for the namespace throng on Kubernetes 1.35 or later. See docs/kubernetes.md.
apiVersion: v1
kind: ConfigMap
metadata: {name: throng}
data:
  THRONG_ENSEMBLE: throng-core-1.throng-peers.throng.svc:7404,throng-core-2.throng-peers.throng.svc:7404,throng-core-3.throng-peers.throng.svc:7404,throng-core-4.throng-peers.throng.svc:7404,throng-core-5.throng-peers.throng.svc:7404
  THRONG_EMBEDDED_GATEWAY: "false"
  THRONG_NODE_CAPACITY: "1200"
---
# Servers must find each other before they are ready.
apiVersion: v1
kind: Service
metadata: {name: throng-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: throng}
---
# The address for logins. Sessions then use each gateway's own.
apiVersion: v1
kind: Service
metadata: {name: throng-login}
spec:
  type: LoadBalancer
  selector: {app: throng, role: gateway}
  ports:
    - {name: client, port: 7400, targetPort: client}
---
# The cluster tolerates two failures, which leaves one for a fault during maintenance.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: throng}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: throng}
---
# Nodes 1 to 5 embed ZooKeeper. A set of their own keeps at most two of them in a zone.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: throng-core}
spec:
  serviceName: throng-peers
  replicas: 5
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # A server is ready before its replicas have caught up.
  minReadySeconds: 30
  selector:
    matchLabels: {app: throng, set: throng-core}
  template:
    metadata:
      labels: {app: throng, set: throng-core, role: node}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      # Longer than drain-timeout-seconds.
      terminationGracePeriodSeconds: 75
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {set: throng-core}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: throng, role: node}
      containers:
        - name: throng
          image: throng
          args: [node]
          envFrom:
            - configMapRef: {name: throng}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: THRONG_HOST, value: $(POD_NAME).throng-peers.throng.svc}
            - {name: THRONG_NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: THRONG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: THRONG_FAILURE_DOMAIN, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: admin, containerPort: 7401}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          startupProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /ready, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/throng/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            - {name: data, mountPath: /var/lib/throng}
      volumes:
        - {name: credentials, secret: {secretName: throng-credentials, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
# Further nodes. Decommission the last ones before you scale down.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: throng-node}
spec:
  serviceName: throng-peers
  replicas: 6
  ordinals: {start: 6}
  podManagementPolicy: Parallel
  # A server is ready before its replicas have caught up.
  minReadySeconds: 30
  selector:
    matchLabels: {app: throng, set: throng-node}
  template:
    metadata:
      labels: {app: throng, set: throng-node, role: node}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      # Longer than drain-timeout-seconds.
      terminationGracePeriodSeconds: 75
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {set: throng-node}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: throng, role: node}
      containers:
        - name: throng
          image: throng
          args: [node]
          envFrom:
            - configMapRef: {name: throng}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: THRONG_HOST, value: $(POD_NAME).throng-peers.throng.svc}
            - {name: THRONG_NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: THRONG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: THRONG_FAILURE_DOMAIN, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: admin, containerPort: 7401}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          startupProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /ready, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/throng/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            - {name: data, mountPath: /var/lib/throng}
      volumes:
        - {name: credentials, secret: {secretName: throng-credentials, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
# Dedicated gateways.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: throng-gateway}
spec:
  serviceName: throng-peers
  replicas: 6
  ordinals: {start: 2001}
  podManagementPolicy: Parallel
  # A server is ready before its replicas have caught up.
  minReadySeconds: 30
  selector:
    matchLabels: {app: throng, set: throng-gateway}
  template:
    metadata:
      labels: {app: throng, set: throng-gateway, role: gateway}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      # Longer than drain-timeout-seconds.
      terminationGracePeriodSeconds: 75
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {set: throng-gateway}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: throng, role: gateway}
      containers:
        - name: throng
          image: throng
          args: [gateway]
          envFrom:
            - configMapRef: {name: throng}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: THRONG_HOST, value: $(POD_NAME).throng-peers.throng.svc}
            - {name: THRONG_NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: THRONG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: THRONG_FAILURE_DOMAIN, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Each of these names must lead to the public address of the pod's machine.
            - {name: THRONG_CLIENT_URL, value: "wss://$(POD_NAME).play.example:7400"}
          ports:
            - {name: client, containerPort: 7400, hostPort: 7400}
            - {name: client-udp, containerPort: 7400, hostPort: 7400, protocol: UDP}
            - {name: admin, containerPort: 7401}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /ready, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/throng/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: credentials, secret: {secretName: throng-credentials, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
