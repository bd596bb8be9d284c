# A schema for sharing documents, with its tests. Run them with: pemba validate examples/sharing.yaml
schema: |
  use expiration

  definition user {}

  definition group {
    relation member: user | group#member
  }

  caveat on_network(ip ipaddress, network string) {
    ip.in_cidr(network)
  }

  definition folder {
    relation parent: folder
    relation viewer: user | group#member
    permission view = viewer + parent->view
  }

  definition doc {
    relation parent: folder
    relation owner: user
    relation viewer: user | user:* | user with on_network | user with expiration
    relation banned: user
    permission view = (owner + viewer + parent->view) - banned
  }
relationships: |
  group:eng#member@user:ana
  group:eng#member@user:bo
  folder:plans#viewer@group:eng#member

  doc:roadmap#parent@folder:plans
  doc:roadmap#banned@user:bo
  doc:roadmap#viewer@user:cy[on_network:{"network":"10.0.0.0/8"}]
  doc:roadmap#viewer@user:dee[expiration:2020-01-01T00:00:00Z]

  doc:handbook#viewer@user:*
  doc:handbook#banned@user:bo
assertions:
  assertTrue:
    - doc:roadmap#view@user:ana
    - doc:handbook#view@user:anyone
    - 'doc:roadmap#view@user:cy with {"ip": "10.1.2.3"}'
  assertCaveated:
    - doc:roadmap#view@user:cy
  assertFalse:
    - doc:roadmap#view@user:bo
    - doc:roadmap#view@user:dee
    - 'doc:roadmap#view@user:cy with {"ip": "192.0.2.1"}'
validation:
  doc:roadmap#view:
    - "[group:eng#member] is <folder:plans#viewer>"
    - "[user:ana] is <group:eng#member>"
    - "[user:cy[...]] is <doc:roadmap#viewer>"
  doc:handbook#view:
    - "[user:* - {user:bo}] is <doc:handbook#viewer>"
