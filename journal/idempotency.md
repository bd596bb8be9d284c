# Idempotency keys: where the window lives

## The problem

An outside test of 96acf78 let a share time out after it had landed, revoked it, and retried the share: access came back.
No precondition helps, since the state after the revocation is the state before the share. The log already knew a proposal by a
random id, but the id was made anew for each attempt, and its window shrank from 60 s to 10 s under load.
`TestARetriedShareDoesNotUndoARevocation` reproduces it.

## Where the keys are kept

| Option | Why not, or why |
|---|---|
| Derive the proposal's id from the key, and lengthen the window of ids | An id is looked for only above the proposal's snapshot, and a repeat has a newer one. Every unkeyed write would pay for the longer window too |
| On the nodes, in the store, as a row that the write creates | It would cost every node of every region a row and its deletion for each write, and a read before each write |
| In the Raft snapshot | At 20,000 writes/s a snapshot would be 250 MB, and one is written every 10 s |
| **In the Raft entry, beside the record; voters rebuild the table from the log** | Kept. It is how ids work, nodes and records do not change, and a snapshot stays small. The log is cut no later than the oldest key, which the default `log_tail` of an hour far exceeds. The price is that a voter's start reads up to 8 minutes of log, not 1 |

The first table (until 4706286) was Go maps without pointers, each dropped whole. A key is 96 bits, since 128 takes the map's tables from 32 to 40 KiB.
`BenchmarkKeys`, ten minutes at 20,000 writes/s, on a loaded shared machine: at most 9.0 million keys and 428 MB of heap, the ids included.
A new key must miss in every map: the leader spent 6.5 µs a write in all with maps of 400,000 keys, and 4.1 with 800,000.
A lone voter with 3 million keyed writes on disk opened in 2.1 s, from the page cache, so a full window should add about 6 s to a start.
When the table is full the log refuses new keys. Forgetting old ones early would break the promise just when retries are likeliest.

## A day, in half the memory

An outside test of 4706286 repeated a write after seven minutes, and access came back. Queues and people retry for much longer than five minutes.

The maps could not be kept for longer. A map is forgotten cheaply only as a whole, a new key must miss in every one, and a day has 1,900 of them.
But keys leave in the order that they came, so the table is now 65,536 queues of 16-byte entries, chosen by hash and searched from end to end: about 128
entries at the peak, in adjacent cache lines. A queue grows by an eighth, since `append` would leave a quarter of the table empty.

| `BenchmarkKeys`, both at once on a shared machine | Keys | Heap | Leader's time a write |
|---|--:|--:|--:|
| Maps (4706286) | 9.0 million | 428 MB | 2.9 µs |
| Queues, when every write is a deletion with a count | 8.4 million | 329 MB | 2.2 µs |
| Queues, ordinary writes | 8.4 million | 167 MB | 2.1 µs |

Part of the gain is that a keyed record's id no longer enters the window of ids, where nothing ever looked for it.

How small is sound? With 64 bits a new key meets one of 8 million about once in four years at 20,000 writes/s, and is refused. With 80 (16 of them the
queue's number) that is once in 200,000 years. The digest only catches a client's own misuse, so 32 bits do. The revision is its low half.

Memory turned out not to be the only bound. Keys are rebuilt from the log, so one keyed write among 20,000 unkeyed ones a second would have held a day of
log, and made a voter read it all at each start. So a key past its six minutes also goes once 512 MiB have been logged after it. We did not time a start at that bound.
Storing the table would lift it, but a voter with an empty disk would then need it sent, in the Raft snapshot that the first design avoided.

Only the leader decides, so two releases cannot diverge. They could still contradict each other: a new leader refuses a reused key at ten minutes, the client is
told that nothing was written, and an old leader then accepts a late copy. So the longer life begins with the new format.

## Quotes

The IETF draft makes the header a structured string, `"k"`, and most clients send `k`. They were two keys. Stripping the quotes changes the stored hash, so a client
that always quotes would have had its retry applied twice during an upgrade, whatever moment we chose for the switch. A quoted key's proposal therefore carries both
hashes, and the raise of the format rejects every proposal prepared before it. The draft's text (the working copy of its ninth revision) says nothing of an empty string.
We refuse it, since all clients with an unset variable would otherwise share one key.

## "Nothing was written"

The Go client could say so after its first try was saved: it returned the last try's error, and a node that could not reach the log spoke only of its own try.
Any client that retries would have been misled in the same way, so nodes now word it differently for a keyed request, and the Go client never passes it on.

## Which clock

The log's time was the first idea. It is the median of wall clocks, so on `pemba serve` one step of the clock would empty the window, and a step
back would stop expiry until the table filled. Each batch now carries the leaders' accumulated monotonic time. An outage does not count, which errs the safe way.

Age alone was not enough either. A repeat sent in time can wait in a paused node, or in a cut link, until its key is forgotten, and would then commit.
So a node stops choosing snapshots for a keyed request after 40 s, and a key that is old enough is dropped only once the horizon has passed that moment.
The late repeat then finds either its key or that it is too old (`TestARepeatThatArrivesLateIsNeverCommitted`). A deletion whose scan takes over a minute
therefore cannot succeed with a key. What no server can cover is a repeat that is delayed before any node reads it.

## A repeat that would be refused

A repeated CREATE meets its own first try. Asking the log about the key before every write would add a trip between regions to each. So the node
prepares the write as usual, and asks only when it is about to refuse it. The question is a proposal that commits nothing, which orders it after any try that the leader has.

Refusals are not remembered: a client that fixes the cause and retries expects the write. So a try that is still in flight can be saved after a
later try was refused, if its precondition comes true again. It is still saved at most once, and only where its precondition holds.

## Whose keys

Keys belong to the name of the client key. With one namespace, two services that both count from 1 would have a revocation taken for a repeat and dropped,
and could probe each other's keys. The secret would be the wrong owner, because replacing it would forget the keys.

## Details that the manual leaves out

- `"k"`, as the IETF draft writes it, and `k` are the same key. An empty key is refused.
