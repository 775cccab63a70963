# Two coordinators and preemptible workers. Set the image, the bucket and the node selector. Create
# cluster.p12 and the clients' client.p12 as in docs/security.md, with these names:
#   -ext SAN=dns:lineal,dns:lineal-coordinator-0.lineal-coordinators,dns:lineal-coordinator-1.lineal-coordinators
# Then:
#   kubectl create secret generic lineal --from-literal=LINEAL_TOKEN=$(openssl rand -hex 32) \
#     --from-literal=LINEAL_WORKER_SECRET=$(openssl rand -hex 32) --from-literal=LINEAL_TLS_PASSWORD=$LINEAL_TLS_PASSWORD
#   kubectl create secret generic lineal-tls --from-file=cluster.p12
#   kubectl apply -f kubernetes.yaml
# On EKS, add to both pod specs a serviceAccountName whose IAM role can access the bucket.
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
  # Workers stay connected to the standbys too.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: lineal-coordinator}
  ports: [{name: control, port: 7401}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lineal-coordinator
spec:
  serviceName: lineal-coordinators
  replicas: 2
  # A standby is never ready, so ordered start-up and rolling updates would wait for it forever.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: lineal-coordinator}
  template:
    metadata:
      labels: {app: lineal-coordinator}
    spec:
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
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom: [{secretRef: {name: lineal}}]
          livenessProbe: {httpGet: {path: /health, port: 7400, scheme: HTTPS}, initialDelaySeconds: 10}
          readinessProbe: {httpGet: {path: /ready, port: 7400, scheme: HTTPS}, periodSeconds: 2}
          resources:
            limits: {cpu: "4", memory: 8Gi}
          volumeMounts: [{name: tls, mountPath: /etc/lineal, readOnly: true}]
      volumes: [{name: tls, secret: {secretName: lineal-tls}}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: lineal-worker
spec:
  replicas: 4
  selector:
    matchLabels: {app: lineal-worker}
  template:
    metadata:
      labels: {app: lineal-worker}
    spec:
      nodeSelector: {cloud.google.com/gke-spot: "true"}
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
          resources:
            limits: {cpu: "16", memory: 32Gi}
          volumeMounts: [{name: data, mountPath: /data}, {name: tls, mountPath: /etc/lineal, readOnly: true}]
      volumes: [{name: data, emptyDir: {}}, {name: tls, secret: {secretName: lineal-tls}}]
