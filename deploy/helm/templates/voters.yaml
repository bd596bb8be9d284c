apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-voters}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ quote .Release.Name }}, role: voter}
{{- range $region, $_ := .Values.zones }}
{{- $set := dict "root" $ "role" "voter" "region" $region "values" $.Values.voters }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $.Release.Name }}-voter-{{ $region }}}
spec:
  {{- include "pemba.set" $set | nindent 2 }}
  podManagementPolicy: Parallel
  replicas: 1
  # Otherwise a change would restart every zone's voter at once.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      {{- include "pemba.podMetadata" $set | nindent 6 }}
    spec:
      {{- include "pemba.pod" $set | nindent 6 }}
      terminationGracePeriodSeconds: {{ add (include "pemba.notice" $) 30 }}
      containers:
        - args: [voter, --config=/etc/pemba/config/cluster.yaml, --name=$(NAME), --bind=0.0.0.0, --log-format=json, "--probes=0.0.0.0:7002"]
          {{- include "pemba.container" $set | nindent 10 }}
          lifecycle:
            preStop: {sleep: {seconds: {{ include "pemba.notice" $ }}}}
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
{{- end }}
