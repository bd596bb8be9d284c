# One way from a call to a snapshot

**Problem.** Each handler repeated three duties by hand: the token, freshness, and the doubt about the log's time. Four bugs were a path that had dropped one: [a backup](bugs/wrong-clock-backup-drops-ban.md), [an AuthZEN batch](bugs/authzen-batch-denies-by-old-schema.md), [the format](bugs/refilling-node-demands-upgrade.md) and [health](bugs/healthy-while-clock-refuses.md).

**Decision.** Package `server/api/proved` makes every snapshot that a call answers from. Its `Snapshot` gives rows only while the time is beyond doubt, and a caller that needs only the schema must say so. `Judge` lets the node's own head pass a request, but has the latest snapshot confirm any refusal.
`TestNoCallGoesRoundTheProofOfItsSnapshot` reads the API's source, and fails for any other use of the head that is not listed there with its reason. Writes have their own home for this, `judgeByTime`, since the leader proves their snapshots.

**Options that lost.** Making the evaluator take the proved type would let the compiler do that test's job. But peers, exact snapshots and writes all evaluate at snapshots that are not the present, so each would need a way round it. Asking the log before every judgement would cost each change and each AuthZEN batch a trip to a majority.
