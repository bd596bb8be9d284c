apiVersion: v2
name: pemba
description: A Pemba cluster whose regions are the zones of one Kubernetes cluster
version: 0.1.0
kubeVersion: ">=1.31.0-0"
