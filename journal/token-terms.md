# Tokens that name their leader

## The problem

A leader is cut off with records that it cannot commit, and all disks are copied. The next leader gives those revisions to other writes, among them a revocation.
The copy is put back, and its records are committed, in the epoch that they were written in. The revocation's token then [passed, and the check allowed](bugs/reused-revisions.md).

We had thought of this as one unlucky moment. Under steady writes it is the whole time for which the old leader's disk has its tail. `TestTermSeeds` takes three copies a seed, at random times around a change of leader, and got a wrong answer in 12 of 20 seeds.

A fix must let no good token expire, keep no list that grows with elections, and make an election no dearer.

## Options

| Option | Result |
|---|---|
| An epoch at every election | Tried earlier. An epoch renames every connection and is a new placement. With the leader killed eight times, the slowest check took 540 ms in place of 29, and the slowest write 1.6 s in place of 1.0. The Go client would also [refuse unused endpoints](bugs/unused-endpoint-after-cold-start.md) after any failover |
| Begin the cold start's epoch before the doubtful records | The same disks can come from a power cut just after those were acknowledged, so good tokens would be refused |
| A random name for each term | The list could never be cut. A lost history's revisions overlap any later stretch, so a stretch that has forgotten its names must refuse all tokens or accept all |
| A new field in the token | The released Go client cannot read a longer token, and its `Newer` keeps every token that it cannot read. It would also order two tokens of one epoch by revision, and could drop the lost one |
| **Raft's term number, XORed into the epoch's random name** | Chosen |

Only the first and the last were built.

## Why the list can be cut

The names of one epoch's terms form a range, so one entry can stand for all of them up to a number. Every lost token falls outside that range:

- A leader writes nothing until all that it inherited is committed. So only the last term of a copy can have records that were replaced, and whoever replaced them had a higher number.
- The copy goes on in a new epoch, so the old epoch's range never grows to include that number.
- A lost token of the last term itself has a revision in a later epoch. It passes there with a chance of that epoch's highest term number in four billion.

We expected to keep the terms on both sides of each cold start for ever. By this argument one merged entry for each epoch is enough. The last 64 are kept apart all the same, so that a repeated write or a Watch gives the same text as the write did.

A merged term issues tokens under its highest number. The lowest looks more natural, and is wrong: it would give a later leader's record the name of an earlier leader, whose tail some copy may hold.

## How a node learns of a term

The list travels in a tick, which is the leader's first record, and in checkpoints. In the placement it would have rebuilt every routing table, and made imports, trims and moves in flight conflict.

A node makes a write's token before it has the write's record. So a proposal says where the node's last term began, and the reply carries what the node lacks. That adds no trip, and no write is rejected.

A token of an unknown epoch costs a trip to a quorum. One of a later term of the same epoch is known by its range, and the node only waits for the record.
For a node 2 s from the voters, the trip made that check take 4 s (`TestANodeThatLagsWaitsForTheTokenOfANewLeader`).

A backup lists the end of each term as an ancestor. A merged term takes two entries with one revision, which no earlier lineage has, so earlier backups read as they did.

## Cost

- One record of about a kilobyte at most for each election, plus a dozen bytes for each epoch.
- Judging a decoded token takes 5 ns in the last term and 11 ns in an old one (`BenchmarkTermsHas`, on a busy machine). It is the same comparison or binary search as before, beside about 100 ns for decoding.
- Tokens from either side of an election have no order for a client, so `client.Newer` joins them, up to 24. A session drops the older at its next check.
- A backup's lineage grows by up to 2 KB.

## Tests

`TestTermSeeds` passed seeds 0 to 299. A model of logs that are put back after up to 192 elections checks the list and the lineage of backups past the bound.
`TestTokensAreToldApartAfterMoreElectionsThanTheListHolds` does so with real voters, one of them refilled from a snapshot.

## What a review found

A second model, which had written none of this, tried to break it.

It upgraded three regions of real processes from 0388a78, one process at a time. It then killed each voter twice, and all three together. Throughout, 0388a78's Go client wrote, checked and repeated keyed writes.
All 2,572 tokens gave the right answer at once and at the end, and all 861 repeats gave their first token. But once the name had changed, 1,392 exact checks with the result of `client.Newer` were refused as garbled.

| Fault | Fix |
|---|---|
| `Newer` joined tokens after any election, so a program that used its result for an exact snapshot or a Watch broke. A note in the changelog was the only remedy | A joined token stands for its newest part everywhere, once the node has judged every part. That also mends released clients |
| A node that lagged handed no call with a joined token to a peer, and waited for the log | It hands it over by the newest part |
| A node's disk from a lost term was taken as sound if the log was trimmed exactly to its last record | The store keeps the terms, and they are compared. It costs a node one sync for each election, off the path of checks |
| A running node took the copy's epoch if it had only a receipt from the lost term, or if the trail no longer had its last record | It requires the log to have its last term |

Discarding any disk that ends at the trim was rejected: the log may be trimmed to just where a majority of the disks end.

## Why format 5 cuts it no more

Merging forgets where each term ended. That matters in one case. A copy is started, commits its tail, and gives out a token for one of those records, by a Watch, the audit trail or a repeated write.
The real log, which replaced that record, refuses the token until it merges that term, and accepts it afterwards. The token of any new write or check at the copy names the copy's own epoch, and is refused for ever.

Closing this takes either the end of every term, or a second name for the last records before each cold start. With the second, a write that is repeated across a power cut would get another token than it did at first.
There is no third way. The copy cannot tell its start from a power cut, so if repeats keep their tokens, it signs just what the real log would have signed had the record been committed. Only the term's end tells those apart, and each election adds one.
So format 5 gives up the bound on the list, and [keeps every term](bugs/copys-token-passes-after-merge.md).

## What is left

Voters that are put back with their memory go on in their term [until a clock shows the gap](bugs/reused-revisions.md).
