apiVersion: apps/v1
kind: StatefulSet
metadata: {name: pemba-node}
spec:
  replicas: 2
  minReadySeconds: 5
  selector:
    matchLabels: {app: pemba, role: node}
  template:
    metadata:
      labels: {app: pemba, role: node}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: pemba, role: node}
      containers:
        - name: pemba
          args: [node, --config=/etc/pemba/config/cluster.yaml, --name=$(NAME), --bind=0.0.0.0, --log-format=json]
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          # The first start after an upgrade may migrate the data.
          startupProbe:
            httpGet: {path: /livez, port: 50051, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 3600
          livenessProbe:
            httpGet: {path: /livez, port: 50051, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: "/healthz?service=pemba.v1.ChangeService", port: 50051, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 2
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
