{{- $scales := gt (int .Values.replicas.max) 0 }}
{{- $least := add .Values.nodes.count .Values.replicas.min }}
{{- $most := add .Values.nodes.count .Values.replicas.max }}
{{- if gt $least $most }}
  {{- fail "replicas.min is above replicas.max" }}
{{- end }}
{{- if and $scales (gt (int .Values.nodes.count) (int (.Values.config.cells | default 2))) }}
  {{- fail "a replica holds all of the data, so replicas need cells of one node: set nodes.count to 2, or replicas.max to 0" }}
{{- end }}
{{- range $region, $_ := .Values.zones }}
{{- $set := dict "root" $ "role" "node" "region" $region "values" $.Values.nodes }}
{{- $name := printf "%s-node-%s" $.Release.Name $region }}
{{- $host := printf "$(NAME).%s" (include "pemba.domain" $) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  {{- include "pemba.set" $set | nindent 2 }}
  {{- /* An upgrade keeps the number that the autoscaler has chosen. Any other would be a conflict, and none would make it 1. */}}
  replicas: {{ $scales | ternary (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name | dig "spec" "replicas" $least) $least }}
  minReadySeconds: {{ include "pemba.notice" $ }}
  template:
    metadata:
      {{- include "pemba.podMetadata" $set | nindent 6 }}
    spec:
      {{- include "pemba.pod" $set | nindent 6 }}
        - name: pod
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
              - downwardAPI:
                  items:
                    - {path: name, fieldRef: {fieldPath: metadata.name}}
                    - {path: namespace, fieldRef: {fieldPath: metadata.namespace}}
      serviceAccountName: {{ $.Release.Name }}-node
      # A node that is scaled in waits until others have its data. For a replica, they usually have it already.
      terminationGracePeriodSeconds: {{ add (include "pemba.notice" $) 600 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ quote $.Release.Name }}, role: node}
      containers:
        - args:
            - node
            - --config=/etc/pemba/config/cluster.yaml
            - --name=$(NAME)
            - --region={{ $region }}
            - --address={{ $host }}:7001
            - --listen={{ $host }}:50051
            - --bind=0.0.0.0
            - --rejoin
            - --log-format=json
          {{- include "pemba.container" $set | nindent 10 }}
            - {name: pod, mountPath: /etc/pemba/pod}
          ports:
            - {name: api, containerPort: 50051}
          lifecycle:
            preStop:
              exec: {command: [/pemba, leave, --config=/etc/pemba/config/cluster.yaml, --if-scaled-in=/etc/pemba/pod]}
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
---
# Each zone has its own budget, so that a zone which is down blocks no drain in the others.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "pemba.labels" $set }}
{{- if $scales }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ $least }}
  maxReplicas: {{ $most }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ int $.Values.replicas.cpuPercent }}}
  behavior:
    # A new replica copies from the others, so few join at a time. A brief rise, as from an import, adds none.
    scaleUp:
      stabilizationWindowSeconds: 120
      policies: [{type: Percent, value: 50, periodSeconds: 300}]
    scaleDown:
      stabilizationWindowSeconds: {{ int $.Values.replicas.scaleInAfterSeconds }}
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
{{- end }}
{{- end }}
