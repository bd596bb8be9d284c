# Processes must find each other before any of them is ready, and while one is stopping.
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ quote .Release.Name }}}
---
apiVersion: v1
kind: Service
metadata: {name: {{ quote .Release.Name }}}
spec:
  selector: {app: {{ quote .Release.Name }}, role: node}
  trafficDistribution: {{ semverCompare ">=1.34.0-0" .Capabilities.KubeVersion.Version | ternary "PreferSameZone" "PreferClose" }}
  ports:
    - {name: api, port: 50051}
