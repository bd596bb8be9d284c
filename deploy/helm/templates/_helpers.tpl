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

{{/*
The number of pods to state for a zone that an autoscaler sizes, or nothing. It takes a dict of the root, the name of the
StatefulSet, the set as it is now, and the least and the most pods.

A rollback applies a stored manifest, so a number in it would undo the autoscaler's work. It is therefore left out,
unless that would make Kubernetes shrink a running zone to one pod. The zone then keeps the size that it has.
*/}}
{{- define "pemba.handedOverSize" -}}
{{- if .live }}
  {{- $applies := false }}
  {{- $scaled := false }}
  {{- range .live.metadata.managedFields }}
    {{- $applies = or $applies (and (eq .manager "helm") (eq .operation "Apply")) }}
    {{- $scaled = or $scaled (eq (default "" .subresource) "scale") }}
  {{- end }}
  {{- /* A server-side apply may drop a field that another manager owns. A client-side one would clear it. */}}
  {{- if not (or (dig "metadata" "annotations" "pemba/autoscaled" "" .live) (and $applies $scaled)) }}
    {{- .live.spec.replicas }}
  {{- end }}
{{- else }}
  {{- /* The set may have been deleted without its pods, to change a field that is fixed. */}}
  {{- $size := 0 }}
  {{- range until (int .most) }}
    {{- if lookup "v1" "Pod" $.root.Release.Namespace (printf "%s-%d" $.name .) }}
      {{- $size = max $.least (add1 .) }}
    {{- end }}
  {{- end }}
  {{- $size | default "" }}
{{- end }}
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
  - {name: temporary, emptyDir: {}}
  - {name: secret, secret: {secretName: {{ quote .root.Values.secret }}}}
{{- end }}

{{- define "pemba.container" -}}
name: pemba
image: {{ quote .root.Values.image }}
resources: {{ toJson .values.resources }}
env:
  - name: NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  {{- range .values.env }}
  - {{ toJson . }}
  {{- end }}
{{- with .values.envFrom }}
envFrom: {{ toJson . }}
{{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /data}
  - {name: temporary, mountPath: /tmp}
  - {name: config, mountPath: /etc/pemba/config}
  - {name: secret, mountPath: /etc/pemba/secret}
{{- end }}
