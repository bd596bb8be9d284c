{{/* The domain under which each pod has a name. With the namespace in it, a copy elsewhere never calls this cluster. */}}
{{- define "pemba.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{/*
The seconds for which a deleted pod goes on working. A disruption budget lets the next pod go as soon as the last is
ready, whatever minReadySeconds says.
*/}}
{{- define "pemba.notice" -}}
{{ add .Values.dnsCacheSeconds 5 }}
{{- end }}

{{- define "pemba.config" -}}
{{- $voters := list }}
{{- $nodes := list }}
{{- $domain := include "pemba.domain" . }}
{{- range $region, $_ := .Values.zones }}
  {{- $name := printf "%s-voter-%s-0" $.Release.Name $region }}
  {{- $voters = append $voters (dict "name" $name "region" $region "address" (printf "%s.%s:7000" $name $domain)) }}
  {{- range until (int $.Values.nodes.count) }}
    {{- $name = printf "%s-node-%s-%d" $.Release.Name $region . }}
    {{- $host := printf "%s.%s" $name $domain }}
    {{- $nodes = append $nodes (dict "name" $name "region" $region "address" (print $host ":7001") "api" (print $host ":50051")) }}
  {{- end }}
{{- end }}
{{- $clients := dict "keys" "/etc/pemba/secret/keys.txt" "tls_cert" "/etc/pemba/secret/api.crt" "tls_key" "/etc/pemba/secret/api.key" }}
{{- $_ := set $clients "stop_notice" (printf "%ss" (include "pemba.notice" .)) }}
{{- $own := dict "data" "/data" "credentials" "/etc/pemba/secret" "clients" $clients "voters" $voters "nodes" $nodes }}
{{- toYaml (merge $own .Values.config) }}
{{- end }}

{{/*
These give what the StatefulSets of voters and of nodes have in common. Each takes a dict of the root, the role, the region
and the role's values.
*/}}

{{- define "pemba.labels" -}}
{app: {{ quote .root.Release.Name }}, role: {{ .role }}, zone: {{ quote .region }}}
{{- end }}

{{- define "pemba.set" -}}
serviceName: {{ .root.Release.Name }}-peers
podManagementPolicy: Parallel
selector:
  matchLabels: {{ include "pemba.labels" . }}
volumeClaimTemplates:
  - metadata:
      name: data
      labels: {zone: {{ quote .region }}}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ quote .values.storage }}}}
      {{- with .values.storageClassName }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{- define "pemba.podMetadata" -}}
labels: {{ include "pemba.labels" . }}
annotations: {{ toJson (merge (dict "pemba/config" (include "pemba.config" .root | sha256sum)) .root.Values.podAnnotations) }}
{{- end }}

{{- define "pemba.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson (merge (dict "topology.kubernetes.io/zone" (get .root.Values.zones .region)) .values.nodeSelector) }}
tolerations: {{ toJson .values.tolerations }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - {name: config, configMap: {name: {{ quote .root.Release.Name }}}}
  - {name: secret, secret: {secretName: {{ quote .root.Values.secret }}}}
{{- end }}

{{- define "pemba.container" -}}
name: pemba
image: {{ quote .root.Values.image }}
resources: {{ toJson .values.resources }}
env:
  - name: NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /data}
  - {name: config, mountPath: /etc/pemba/config}
  - {name: secret, mountPath: /etc/pemba/secret}
{{- end }}
