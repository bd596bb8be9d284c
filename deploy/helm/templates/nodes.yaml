{{- $scales := gt (int .Values.replicas.max) 0 }}
{{- $least := add .Values.nodes.count .Values.replicas.min }}
{{- $most := add .Values.nodes.count .Values.replicas.max }}
{{- if gt $least $most }}
  {{- fail "replicas.min is above replicas.max" }}
{{- end }}
{{- if and $scales (gt (int .Values.nodes.count) (int (.Values.config.cells | default 2))) }}
  {{- fail "a replica holds all of the data, so replicas need cells of one node: set nodes.count to 2, or replicas.max to 0" }}
{{- end }}
{{- if and (dig "decision_log" "bucket" "" .Values.config) (not (or .Values.nodes.env .Values.nodes.envFrom)) }}
  {{- fail "config.decision_log.bucket needs the bucket's AWS_* variables: give them in nodes.env or nodes.envFrom" }}
{{- end }}
{{- $names := list }}
{{- range keys .Values.zones | sortAlpha }}
  {{- $names = append $names (printf "%s-node-%s" $.Release.Name .) }}
{{- end }}
{{- range $region, $_ := .Values.zones }}
{{- $set := dict "root" $ "role" "node" "region" $region "values" $.Values.nodes }}
{{- $name := printf "%s-node-%s" $.Release.Name $region }}
{{- $host := printf "$(NAME).%s" (include "pemba.domain" $) }}
{{- $live := lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- if eq (dig "spec" "podManagementPolicy" "" $live) "Parallel" }}
  {{- fail (printf "the StatefulSet %s has a policy that is unsafe in a rollback, and cannot be changed. Run `kubectl delete statefulset --cascade=orphan --namespace %s %s`, which stops no pod, and upgrade again" $name $.Release.Namespace (join " " $names)) }}
{{- end }}
{{- $size := $least }}
{{- if $scales }}
  {{- $size = include "pemba.handedOverSize" (dict "root" $ "name" $name "live" $live "least" $least "most" $most) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  {{- if not $size }}
  annotations: {pemba/autoscaled: "true"}
  {{- end }}
spec:
  {{- include "pemba.set" $set | nindent 2 }}
  # No pod is deleted while another is unready. With Parallel, a rollback could delete a zone's only ready pod.
  podManagementPolicy: OrderedReady
  {{- with $size }}
  replicas: {{ . }}
  {{- end }}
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
            - {name: data, mountPath: /var/log/pemba, subPath: decisions}
            - {name: pod, mountPath: /etc/pemba/pod}
            - {name: pod, mountPath: /var/run/secrets/kubernetes.io/serviceaccount}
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
          # This passes during a restore, which needs the later pods, and the Service to reach this one.
          readinessProbe:
            httpGet: {path: "/healthz?service=pemba.v1.ImportService", port: 50051, scheme: HTTPS}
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
