# docs/kubernetes.md explains how to install and run the chart.

# The image that you have built and pushed, such as registry.example/pemba:0.1.0.
image: ""
imagePullSecrets: []

# Each of Pemba's regions, with the topology.kubernetes.io/zone in which it runs. Give three or five, such as
# {a: us-east-1a, b: us-east-1b, c: us-east-1c}. Each gets one voter and its own nodes.
zones: {}

# The Secret that has ca.crt, member.pem, keys.txt, api.crt and api.key.
secret: pemba

# Further fields of the config file, such as {history: 7d, clients: {slow_check: 50ms}}.
config: {}

# How long the cluster's DNS remembers an answer. A pod that is deleted goes on working for 5 s more than this, so that
# all can find the pod that was replaced before it.
dnsCacheSeconds: 30

# Annotations of every pod, as for a metrics agent.
podAnnotations: {}

voters:
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 1Gi}
  storage: 50Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []

nodes:
  # The nodes that each zone always has. They are dealt into two cells.
  count: 2
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  # Further variables, in the forms that a container takes, such as envFrom: [{secretRef: {name: pemba-bucket}}].
  env: []
  envFrom: []
  storage: 100Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []

# Each zone's further nodes. Each has all of the data. With a max above 0, the zone's use of CPU decides their number.
replicas:
  min: 0
  max: 0
  # The share of the nodes' requested CPU to aim for. At 40, two nodes can take over from each other.
  cpuPercent: 40
  # How long the load must stay low before a replica leaves.
  scaleInAfterSeconds: 900
