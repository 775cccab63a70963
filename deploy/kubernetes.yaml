# Two coordinators and preemptible workers, for a namespace with the Pod Security level "restricted".
# Set the image, the bucket and the node selector. Create cluster.p12 and the clients' client.p12 as in
# docs/reference/security.md, with these names:
#   -ext SAN=dns:lineal,dns:lineal-coordinator-0.lineal-coordinators,dns:lineal-coordinator-1.lineal-coordinators
# Then:
#   kubectl create secret generic lineal --from-literal=LINEAL_TOKEN=$(openssl rand -hex 32) \
#     --from-literal=LINEAL_WORKER_SECRET=$(openssl rand -hex 32) --from-literal=LINEAL_TLS_PASSWORD=$LINEAL_TLS_PASSWORD
#   kubectl create secret generic lineal-tls --from-file=cluster.p12
#   kubectl create secret generic lineal-tokens --from-literal=tokens.json='{}'   # or your named tokens
#   kubectl apply -f kubernetes.yaml
#   kubectl scale deployment lineal-worker --replicas=4   # or apply keda.yaml
apiVersion: v1
kind: ServiceAccount
metadata:
  # Bind it to a role that can access the bucket; on EKS with the annotation eks.amazonaws.com/role-arn.
  name: lineal
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: lineal
spec:
  # Only the leader is ready, so this name always reaches it.
  selector: {app: lineal-coordinator}
  ports: [{name: https, port: 7400}]
---
apiVersion: v1
kind: Service
metadata:
  name: lineal-coordinators
spec:
  # Workers stay connected to the standbys too, and Prometheus scrapes them.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: lineal-coordinator}
  ports: [{name: https, port: 7400}, {name: control, port: 7401}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lineal-coordinator
spec:
  serviceName: lineal-coordinators
  replicas: 2
  # A standby is never ready, so ordered start-up and rolling updates would wait for it forever.
  # For the same reason, a disruption budget would forbid every eviction of the leader.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lineal-coordinator}
  template:
    metadata:
      labels: {app: lineal-coordinator}
    spec:
      serviceAccountName: lineal
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: lineal-coordinator}}
      containers:
        - name: coordinator
          image: lineal
          args:
            - coordinator
            - --state=s3://example-bucket/lineal-state
            - --warehouse=s3://example-bucket/warehouse
            - --http-address=0.0.0.0:7400
            - --control-address=0.0.0.0:7401
            - --advertised-host=$(POD_NAME).lineal-coordinators
            - --tls-key-store=/etc/lineal/cluster.p12
            - --named-tokens-file=/etc/lineal-tokens/tokens.json
            # The slots of the workers that a job can expect, although none may run at its submit.
            - --planning-slots=64
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: XDG_STATE_HOME, value: /tmp}
          envFrom: [{secretRef: {name: lineal}}]
          ports: [{name: https, containerPort: 7400}, {name: control, containerPort: 7401}]
          livenessProbe: {httpGet: {path: /health, port: 7400, scheme: HTTPS}, initialDelaySeconds: 10}
          readinessProbe: {httpGet: {path: /ready, port: 7400, scheme: HTTPS}, periodSeconds: 2}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          resources:
            requests: {ephemeral-storage: 4Gi}
            limits: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/lineal, readOnly: true}
            - {name: tokens, mountPath: /etc/lineal-tokens, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: tls, secret: {secretName: lineal-tls}}
        - {name: tokens, secret: {secretName: lineal-tokens}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lineal-worker
spec:
  # Without replicas, applying this file again keeps the count that an autoscaler has set.
  selector:
    matchLabels: {app: lineal-worker}
  template:
    metadata:
      labels: {app: lineal-worker}
    spec:
      serviceAccountName: lineal
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      nodeSelector: {cloud.google.com/gke-spot: "true"}
      # Every worker reads from every other, and clouds charge for traffic between zones. The first
      # worker may start in any zone, and the others follow it.
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: {matchLabels: {app: lineal-worker}}
      # Longer than --drain-timeout, which is 25 s.
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: lineal
          args:
            - worker
            - --coordinator-address=lineal-coordinator-0.lineal-coordinators:7401,lineal-coordinator-1.lineal-coordinators:7401
            - --shuffle-address=0.0.0.0:7402
            - --data-directory=/data
            - --tls-key-store=/etc/lineal/cluster.p12
          env:
            - {name: LINEAL_WORKER_SECRET, valueFrom: {secretKeyRef: {name: lineal, key: LINEAL_WORKER_SECRET}}}
            - {name: LINEAL_TLS_PASSWORD, valueFrom: {secretKeyRef: {name: lineal, key: LINEAL_TLS_PASSWORD}}}
          ports: [{name: shuffle, containerPort: 7402}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          resources:
            requests: {ephemeral-storage: 250Gi}
            limits: {cpu: "16", memory: 32Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/lineal, readOnly: true}
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: tls, secret: {secretName: lineal-tls}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lineal-worker
spec:
  # An evicted worker copies its segments to the store, so node upgrades should take few at a time.
  maxUnavailable: 10%
  selector:
    matchLabels: {app: lineal-worker}
