# Conditional writes: what a write says that it read

## The problem

Voters hold no graph, so they cannot evaluate a CREATE, a precondition, a deletion by filter or a schema change. A node
evaluates it at a snapshot, and the log rejects the proposal if a later record invalidated that. Between regions, the
gap from snapshot to commit is 100 to 300 ms, about a hundred times a single-site database's. Anything that is written
five times a second is therefore a hot key, and optimistic concurrency starves on it.

## What counts as a conflict

**First version (9e014a3): a proposal lists filters, and any update that matches one conflicts.** It already narrowed a
MUST_MATCH to the one relationship that it found, since that witness alone proves it.

**Kept (9b4da09): a proposal lists claims, and only an update that can falsify one conflicts.** "Present" is falsified by
a delete or an expiring touch. "Absent" is falsified by a touch, and for a schema change only by a touch with the
caveat and expiry that the change drops. Only a complete deletion still reads a whole filter, because its count must be
exact.

Both ran in the simulated five-region cluster for 20 s of simulated time. Thirty clients each touched one relationship
under the precondition that it exists, and one second in, a schema change dropped an unused kind of subject from the
same relation. (For the first row, claims were turned back into filters just before proposing.)

| | Writes made | ABORTED | p50 | p99 | The schema change |
|---|--:|--:|--:|--:|--:|
| Filters | 252 | 45 | 168 ms | 11,074 ms | 3,740 ms |
| Claims | 2,898 | 0 | 204 ms | 320 ms | 168 ms |

The filters' better median is starvation: the clients next to the leader won nearly every round. Claims cost the
leader one more comparison for each matching update, and the proposal format two more lists.

A true race, such as many clients swapping one value, still has one winner a round trip. The losers fail their
precondition at the next attempt rather than retry, so 24 attempts are reached only if a condition flips back and forth.

## A deletion that never won

An outside test of 4706286 could not offboard an active user. With one matching row touched 20 times a second, a deletion by filter lost all 24 attempts.
`TestActiveUsersCanBeOffboarded` showed three more forms: new matching rows, repeated DELETEs of an absent one, and a partial deletion whose rows' expiry keeps being renewed.

| Option | |
|---|---|
| Ignore a touch of a row that the deletion removes anyway | Not built. It mends only the reported form, and would make a 64-bit fingerprint decide what is safe |
| Let the leader add the late rows to the record | Not built. It would win at once, but the leader keeps only hashes, and would have to count, apply limits and judge expiry |
| **Hold the rivals back for one attempt**, as imports already did | Kept. Safety still rests on the claims alone |

Imports had one reservation between them. Now there is one for each *ticket*, a random number that a request puts in its later attempts. Two deletions of the same
rows would each hold back the other, so a proposal waits only for reservations older than its own. That also bounds a held write's wait to one reservation's life.

| Five simulated regions, from the two farthest | The deletion takes |
|---|---|
| No ticket (4706286) | ABORTED |
| A ticket from the first attempt | 0.6 to 0.7 s |
| **From the second** | 1.0 to 1.2 s |

The faster one was a change of one condition, and was not committed. We chose the slower because most first conflicts are a stale node or a lost compare-and-swap,
whose loser then fails its precondition. It would have held up the winner's next write for nothing.

On `pemba local`, beside 20 touches a second, one row went in 1.2 s and 99,000 in 2.1 s. No touch failed, and the slowest took 0.6 and 1.0 s, against a median of 0.18.

### The cursor

authzed-go 1.11 lets a partial deletion resume. The obvious cursor, the last row's position, is wrong under an idempotency key: a repeat finds the *next* rows, gets the
first try's receipt, and would return a cursor past rows that nobody deleted. So the cursor names the deletion's revision, and the next call reads the position from that record.
The round that reaches the end starts over, so `COMPLETE` still means that no match is left, and a lost or wrong position costs only time.

## Refusals

The log vouches for a commit, but it never sees a refusal. A node that is 300 ms behind would report ALREADY_EXISTS for
a relationship that the same client has just deleted. Starting every conditional write from a fully consistent snapshot
would fix that, at one more trip between regions for each. Instead the first attempt uses the node's own snapshot, and
only a failure pays for the trip and is evaluated again. The same loop covers a stale schema, so a plain TOUCH needs no
read at all.

One case slipped past the first reasoning: a witness can expire, and no record marks that. A stale node would let a
write through on the strength of a relationship that had gone. The first fix sent such a write to the fully consistent
attempt, but the witness could still expire between that snapshot and the commit. The proposal now carries the earliest
expiry among its witnesses, and the log rejects it from that time on.

## Scans that outlast the log's memory

The log remembers conflicts for 10 to 60 s. Proving that no relationship uses a dropped relation can take longer on a
large type, and then every attempt would be rejected as too old, however quiet the cluster. So a retry does not scan
again: it reads the records since the last attempt from the log and applies them to the result. Large deletions share
the mechanism. An import in between forces a new scan, because its record does not list its rows.

A fence (a record that forbids the dropped kinds, then the scan, then the schema) was considered and not built: a node
that died after the fence would leave writes refused until someone cleaned up.

## Deleting by filter

The record names every relationship, so that nodes, caches and watchers need only one kind of write. A record that
carried just the filter would have no size limit, but every node would have to end every cached list that it might
touch, and a watcher could not be told what went. The price is a limit on one call.

That limit was first 500,000, because it took only 2.5 s on one node and fitted a proposal. A cluster under load showed
that to be the wrong test. Three regions of two nodes, on a machine that other work had overloaded, took 3,000 checks
and 1,000 writes a second:

| Deleted | The call took | Worst second's p99, checks | Writes | Failed checks | Elections |
|---|--:|--:|--:|--:|--:|
| 500,000, first run | 3.0 s | over 3 s | 1.1 s | 82 | not counted |
| 500,000, two more runs | 30 and 32 s | 0.5 and 0.8 s | 5.3 and 3.1 s | 0 | 6 each |
| 100,000, the same two runs | 2.0 and 2.5 s | 1.3 and 0.8 s | 0.8 s | 0 | 0 |

After the first run, one record was limited to half of a node's queue to its disk: it had filled the queue, which stops
the node's head until the disk catches up. The later runs had three to four times the background load, and in them
the leader lost its place again and again until the record committed. No run gave a wrong answer. The limit is now
100,000. Going further needs the rows staged outside the log, as large imports are.

In the first run, a schema change that had to read the documents and groups of 5 million relationships committed in
5.5 s under the same writes.
