data: /data
credentials: /etc/pemba/secret

clients:
  keys: /etc/pemba/secret/keys.txt
  tls_cert: /etc/pemba/secret/api.crt
  tls_key: /etc/pemba/secret/api.key
  stop_notice: 5s # for the Service's routes to change

voters:
  - {name: pemba-voter-a-0, region: a, address: "pemba-voter-a-0.pemba-peers:7000"}
  - {name: pemba-voter-b-0, region: b, address: "pemba-voter-b-0.pemba-peers:7000"}
  - {name: pemba-voter-c-0, region: c, address: "pemba-voter-c-0.pemba-peers:7000"}

# In each api, replace "default" with your namespace. The certificate must name these hosts.
nodes:
  - {name: pemba-node-a-0, region: a, address: "pemba-node-a-0.pemba-peers:7001", api: "pemba-node-a-0.pemba-peers.default.svc:50051"}
  - {name: pemba-node-a-1, region: a, address: "pemba-node-a-1.pemba-peers:7001", api: "pemba-node-a-1.pemba-peers.default.svc:50051"}
  - {name: pemba-node-b-0, region: b, address: "pemba-node-b-0.pemba-peers:7001", api: "pemba-node-b-0.pemba-peers.default.svc:50051"}
  - {name: pemba-node-b-1, region: b, address: "pemba-node-b-1.pemba-peers:7001", api: "pemba-node-b-1.pemba-peers.default.svc:50051"}
  - {name: pemba-node-c-0, region: c, address: "pemba-node-c-0.pemba-peers:7001", api: "pemba-node-c-0.pemba-peers.default.svc:50051"}
  - {name: pemba-node-c-1, region: c, address: "pemba-node-c-1.pemba-peers:7001", api: "pemba-node-c-1.pemba-peers.default.svc:50051"}
