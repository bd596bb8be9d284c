apiVersion: apps/v1
kind: StatefulSet
metadata: {name: pemba-voter}
spec:
  replicas: 1
  # Otherwise a change would restart every zone's voter at once. Delete their pods one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: pemba, role: voter}
  template:
    metadata:
      labels: {app: pemba, role: voter}
    spec:
      containers:
        - name: pemba
          args: [voter, --config=/etc/pemba/config/cluster.yaml, --name=$(NAME), --bind=0.0.0.0, --log-format=json, "--probes=:7002"]
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          startupProbe:
            httpGet: {path: /livez, port: 7002}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: 7002}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /healthz, port: 7002}
            periodSeconds: 2
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
