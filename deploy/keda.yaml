# Scales the workers of kubernetes.yaml between 0 and 400. It needs KEDA, and a Prometheus that scrapes the coordinators.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: lineal-worker
spec:
  scaleTargetRef: {name: lineal-worker}
  minReplicaCount: 0
  maxReplicaCount: 400
  pollingInterval: 10
  cooldownPeriod: 300
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleUp:
          policies: [{type: Pods, value: 400, periodSeconds: 15}]
        scaleDown:
          stabilizationWindowSeconds: 300
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus-operated.monitoring:9090
        # Without a leader the result is empty, which is an error, so the workers stay.
        query: max(lineal_demanded_slots and lineal_leader_epoch > 0)
        ignoreNullValues: "false"
        # The slots of one worker.
        threshold: "16"
