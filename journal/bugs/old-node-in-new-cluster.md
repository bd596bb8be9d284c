# A node of another cluster answered this one's reads

State: fixed. X50, and the half of X52 that concerns who answers at an address.

Found by an independent tester (a model), working on restores and membership.

**How it showed.** After a restore into a new cluster, one old node was left running. Deletions that scanned through it said COMPLETE and deleted nothing, and backups held revoked rows.
A node that was started at a dead node's address took that node's share of an import.

**Cause.** Calls between nodes named an address and a revision. Nothing said which node was meant, or whose revisions were counted.

**Fix.** A node dials another by name (`mesh.Named`), and the greeting carries that name and the name of the caller's history: its cluster, its epoch and any accepted loss.
The other end refuses a mismatch. A node whose history changes closes its streams before it takes a record of the new one. Status names the stranger and says how it differs.
A node stops once most voters have confirmed another cluster. One voter is not enough, since any one address may lead to a stray process.
Nodes of earlier releases cannot be greeted so. They are taken at their address until the format is raised, and refused after that.

**Considered.** Looking the name up by the address needs no change to callers, but two members can have one address, which is X52's very case. Refusing a join at a used address would stop two nodes from swapping addresses.

**Cost.** One more trip to a quorum as a node starts. After a cold start of the voters, nodes connect to each other again, and one that cannot reach a voter is not read from.

**Tests.** `TestANodeOfAnotherHistoryAnswersNoOtherNode`, `TestANodeAtAnothersAddressIsNotThatNode` and `TestANamedStreamReachesOnlyThatNodeOfThatHistory` fail with the greeting's check taken out.
The scripts `old-node-in-new-cluster` and `import-counts-one-node-twice` pass.
