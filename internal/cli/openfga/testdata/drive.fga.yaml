name: A drive
model: |
  model
    schema 1.1
  type user
  type Team
    relations
      define member: [user, user:*, Team#member]
  type team
    relations
      define member: [user]
  type ws
    relations
      define parent: [ws]
      define canRead: [user with in-term, Team#member, team#member] or canRead from parent
  type doc
    relations
      define at: [ws]
      define blocked: [user]
      define permission: [user with on_site]
      define can_read: [user]
      define canRead: (canRead from at or can_read) but not blocked
      define sign: canRead and permission
  condition in-term(now: timestamp, start: timestamp, length: duration, seats: uint) {
    now < start + length && seats > 0u
  }
  condition on_site(ip: ipaddress, networks: list<string>) {
    networks.exists(n, ip.in_cidr(n))
  }
tuple_files: [tuples.csv, tuples.jsonl]
tuples:
  - {user: "user:*", relation: member, object: "Team:all"}
  - {user: "Team:all#member", relation: canRead, object: "ws:public"}
  - {user: "ws:public", relation: parent, object: "ws:press"}
  - {user: "ws:press", relation: at, object: "doc:news.md"}
  - {user: "ws:legal", relation: at, object: "doc:deal"}
  - user: user:temp
    relation: canRead
    object: ws:legal
    condition: {name: in-term, context: {start: "2030-01-01T00:00:00Z", length: 24h, seats: 2}}
tests:
  - name: reading
    tuples:
      - {user: "user:guest", relation: can_read, object: "doc:deal"}
    check:
      - users: ["user:ana@acme.com", "user:guest", "user:temp"]
        objects: ["doc:news.md", "doc:deal"]
        context: {now: "2030-01-01T12:00:00Z"}
        assertions: {canRead: true}
      - {user: "user:temp", object: "doc:deal", context: {now: "2030-01-03T00:00:00Z", length: 999h}, assertions: {canRead: false}}
      - {user: "user:bob", object: "doc:news.md", assertions: {canRead: false, blocked: true}}
      - {user: "team:law#member", object: "ws:legal", assertions: {canRead: true}}
      - {user: "user:ana@acme.com", object: "doc:deal", context: {ip: 10.1.1.1}, assertions: {sign: true, can_read: false}}
      - {user: "user:ana@acme.com", object: "doc:deal", context: {ip: 11.1.1.1}, assertions: {sign: false}}
    list_objects:
      - {user: "user:stranger", type: doc, assertions: {canRead: ["doc:news.md"], sign: []}}
    list_users:
      - object: doc:deal
        user_filter: [{type: user}]
        context: {now: "2030-01-03T00:00:00Z"}
        assertions: {canRead: {users: ["user:ana@acme.com", "user:guest"]}}
      - {object: "ws:press", user_filter: [{type: user}], assertions: {canRead: {users: ["user:*"]}}}
      - {object: "ws:press", user_filter: [{type: Team, relation: member}], assertions: {canRead: {users: ["Team:all#member"]}}}
