apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -d
labels:
  - {pairs: {zone: d}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    patch: |
      - op: add
        path: /spec/template/spec/nodeSelector
        value: {topology.kubernetes.io/zone: us-east-1d}
  # This zone has only a voter.
  - patch: |
      $patch: delete
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: {name: pemba-node}
