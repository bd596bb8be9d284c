{{- if not (has (len .Values.zones) (list 3 5)) }}
  {{- fail "set zones to three or five regions, as in --set zones.a=us-east-1a,zones.b=us-east-1b,zones.c=us-east-1c" }}
{{- end }}
{{- range $field := list "data" "credentials" "voters" "nodes" }}
  {{- if hasKey $.Values.config $field }}
    {{- fail (printf "remove config.%s, which the chart sets itself" $field) }}
  {{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ quote .Release.Name }}}
data:
  cluster.yaml: |
    {{- include "pemba.config" . | nindent 4 }}
