# Relationships in a request

## The problem

Applications get a user's groups in a sign-on token, and do not want to copy them. The official clients have no field for that. SpiceDB's maintainers declined it because it breaks their cache.

## Where they travel

In a header, since an application may copy its users' input into a check's context. A thousand relationships between UUIDs take 91 KB, and the port allows 64. So ids that share the rest of a relationship are written together, in 37 KB.
The ids come *before* the `#`. With `group:eng#member@user:ana,ops` somebody would have written `...@user:ana,bo` and got a group named `bo`.

## How a check sees them

| Option | Outcome |
|---|---|
| A second evaluator that reads by name | Rejected: a second judge of cycles and conditions, and a read for every set |
| Edit the lists and the skeleton for the request | Rejected: those are shared |
| Always walk every set, looking in the request at each | Right, but a walk costs as much as the hierarchy is large, and the main use is large companies' groups |
| Add memberships to the pass's own copy of the subject's list, and walk only for other relationships of inner objects | Chosen |

Searches, subproblems and the halo never depend on the subject, so they stay shared. A home is sent the subject's list with each search, and so gets the memberships too.
Lookups merge the relationships into their scans, and keep a walk between pages only [under those relationships](bugs/assumed-pages-quadratic.md). Covers add them after the cache, and name one by one the resources whose assumed parent the application lacks.

Conditions and expiry are not taken. If an assumed copy replaced a stored ban with one that had expired, a caller could remove a relationship, and not only add one.

## Never ignored

An ignored ban would allow. The guard refuses the header on every call that does not use it, the inline paths leave it to the guard, and a lagging node hands such a call to a peer only [from format 5](bugs/assumed-check-waits-on-lag.md).

The released version ignores unknown headers, which cannot be mended. Three things narrow that: new nodes refuse the header until the whole cluster is upgraded, the released version cannot read a key with `assume`, and
the proxy and the Go client discard an answer that lacks the node's confirmation. What remains is an official client that sends the header straight to an old node, with a key that the node already had.

## Cost

Median ms over HTTP from Python, on one node with 4.3 million relationships, in one run on a busy machine.

| Groups | One check | A filter of 1,000 |
|---|--:|--:|
| One, stored | 0.44 | 2.8 |
| One, assumed | 0.40 | 5.2 |
| 200 | 0.76 | 5.7 |
| 1,000 | 2.5 | 9.6 |

A check without them pays one comparison in its batch, and in the Go client one look at its context. That was not timed.

## Tests

Random cases are compared with the reference on every shape of cluster, with each kind of relationship assumed alone, then all, then none. They passed on 60 seeds for each shape.
Seven of eight deliberate faults failed them. The eighth needed a type that nothing leads to, which random schemas seldom have, so a fixed case was added.
