# An application with a proxy beside it, to copy into your own manifests. See docs/proxy.md.
# It needs Kubernetes 1.29 or later, which starts such a container first and stops it last.
apiVersion: apps/v1
kind: Deployment
metadata: {name: my-app}
spec:
  selector:
    matchLabels: {app: my-app}
  template:
    metadata:
      labels: {app: my-app}
    spec:
      initContainers:
        - name: pemba-proxy
          image: registry.example/pemba:0.1.0
          restartPolicy: Always
          # The Service gives a node of the pod's own zone, and the proxy learns the others from that node.
          args:
            - proxy
            - --endpoint=pemba.default.svc:50051
            - --tls-ca=/etc/pemba/ca.crt
            - --probes=:7002
            - --log-format=json
          env:
            # Only this container gets the routing key.
            - name: PEMBA_ROUTING_KEY
              valueFrom: {secretKeyRef: {name: pemba-proxy, key: routing-key, optional: true}}
          ports:
            - {name: pemba-metrics, containerPort: 7002}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 512Mi}
          startupProbe:
            httpGet: {path: /livez, port: 7002}
            periodSeconds: 1
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /livez, port: 7002}
            timeoutSeconds: 5
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: pemba-ca, mountPath: /etc/pemba}
      containers:
        - name: my-app
          image: registry.example/my-app
          env:
            - {name: PEMBA_ENDPOINT, value: "127.0.0.1:50051"}
      volumes:
        - name: pemba-ca
          secret: {secretName: pemba-proxy, items: [{key: ca.crt, path: ca.crt}]}
