# A node's hook may read how many pods the nodes' StatefulSets are to have, and nothing else.
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ .Release.Name }}-node}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ .Release.Name }}-node}
rules:
  - apiGroups: [apps]
    resources: [statefulsets/scale]
    verbs: [get]
    resourceNames:
      {{- range $region, $_ := .Values.zones }}
      - {{ $.Release.Name }}-node-{{ $region }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ .Release.Name }}-node}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-node}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-node, namespace: {{ quote .Release.Namespace }}}
