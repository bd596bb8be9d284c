# A cluster of five regions. Every machine gets the same copy, as /etc/pemba/cluster.yaml.
# docs/deploying.md explains each field.

data: /var/lib/pemba
credentials: credentials

clients:
  keys: keys.txt
  tls_cert: api.crt
  tls_key: api.key

voters:
  - {name: us-east-log, region: us-east, address: "10.1.0.10:7000"}
  - {name: us-west-log, region: us-west, address: "10.2.0.10:7000"}
  - {name: eu-west-log, region: eu-west, address: "10.3.0.10:7000"}
  - {name: eu-north-log, region: eu-north, address: "10.4.0.10:7000"}
  - {name: asia-east-log, region: asia-east, address: "10.5.0.10:7000"}

nodes:
  - {name: us-east-1, region: us-east, address: "10.1.0.11:7001", api: "10.1.0.11:50051"}
  - {name: us-east-2, region: us-east, address: "10.1.0.12:7001", api: "10.1.0.12:50051"}
  - {name: us-west-1, region: us-west, address: "10.2.0.11:7001", api: "10.2.0.11:50051"}
  - {name: us-west-2, region: us-west, address: "10.2.0.12:7001", api: "10.2.0.12:50051"}
  - {name: eu-west-1, region: eu-west, address: "10.3.0.11:7001", api: "10.3.0.11:50051"}
  - {name: eu-west-2, region: eu-west, address: "10.3.0.12:7001", api: "10.3.0.12:50051"}
  - {name: eu-north-1, region: eu-north, address: "10.4.0.11:7001", api: "10.4.0.11:50051"}
  - {name: eu-north-2, region: eu-north, address: "10.4.0.12:7001", api: "10.4.0.12:50051"}
  - {name: asia-east-1, region: asia-east, address: "10.5.0.11:7001", api: "10.5.0.11:50051"}
  - {name: asia-east-2, region: asia-east, address: "10.5.0.12:7001", api: "10.5.0.12:50051"}
