apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [voter.yaml, nodes.yaml]
patches:
  - {path: pod.yaml, target: {kind: StatefulSet}}
