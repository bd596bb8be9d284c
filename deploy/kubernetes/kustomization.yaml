# A cluster whose three regions are the zones of one Kubernetes cluster. See docs/deploying.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [services.yaml, zone-a, zone-b, zone-c]
images:
  - {name: pemba, newName: registry.example/pemba, newTag: 0.1.0}
configMapGenerator:
  - {name: pemba, files: [cluster.yaml]}
