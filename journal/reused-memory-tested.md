# Trying to see reused memory

Nodes and proxies now reuse memory that the collector used to protect: [the skeleton's records](reusing-memory.md), the log's pages, the requests of checks and writes, and the buffers of merges.
An independent tester (a model), who wrote none of that, tried to make a reader see another request's or record's bytes. It found no loss and no wrong answer.

## What it read

It followed each borrowed string and slice to its last use, through f5b1339c.

| Memory | Who could have kept it | Why none does |
|---|---|---|
| A page of the log | The observers, the store, the disk's queue, the skeleton's saved changes, and relays | They keep IDs and copied payloads. The covers' cache copies its names, and a watch marks the page as kept |
| A write's message | Its proposal, a later attempt, a hedge, and the set of full objects | A proposal is encoded at once, and a write that has had a goroutine is never reused |
| A check's message | Probes, contexts, tokens, errors, slow lines and spans | A probe's flight and a context are copied. The rest are used before the reply |
| A proxy's request | Hedges, auditions and resends | The first two are copied before the receiver is called, and a resend comes before that call |
| The skeleton's words | Batches, passes, memos, folds, saves, hubs, and the reading on all cores | Each holds a pin. Only the memo compares entries across pins, and a reused slab changes its table |
| A segment writer's buffers | The next writer | Only a writer that has finished without an error gives them back |

## What it ran

Its own gRPC client recorded every write and answer, replayed the writes in a small model, and judged each answer at that answer's revision.
That covered single, bulk, traced and streamed checks, both lookups, reads, two watches of which one was slow, and a last export from each endpoint.
The load rewrote the same groups and folders all the time. It had conditions with contexts, expiries, metadata, ids of up to 900 bytes, keyed writes of 1 to 1,000 updates, and calls that were cancelled after a few milliseconds.
It also had deletions by filter, imports and changes of schema. Later runs added wildcards, and documents whose viewers crossed 4,096.

The clusters were `pemba serve`, one node, a cell of three, two cells of two, three regions, and a region of 20 nodes with relays. All but the first had a proxy. Nodes had one to four threads, and as little as 32 MiB, so that one run shed its subjects and another needed a halo.
Two runs used the ordinary build, and two the race detector. The rest used a build with invariants, which poisons freed memory.

The 18 runs lasted 20 to 150 s each, and had 97 kills, stops, pauses and series of short pauses. They confirmed 380,000 writes, and 3.8 million checks were judged. None was wrong, no process died by itself, and no race was reported.
The first eight runs did not judge the answers that were given while an import was under way.

- **The checker can fail.** It failed when it was made to forget one write in 200. It also found wrong answers within 30 s in a build that ignored pins, and none in the real code with the same seed.
  It did not notice a build that borrows payloads from the log, in one run of 15 s on a single node with no poison.
- **The paths were reached.** Four runs counted coverage. They reused over 200,000 holes, about 100 slabs of edits and about 100 pages, sent about 1,000 probes, made 133 hedges and 628 auditions in one proxy, and edited about 11,000 lists in merges.

## What it did not try

- Audits, covers, backups, quotas, several keys, TLS, a full or slow disk, and a node whose clock was frozen. Covers were only read.
- Expiries that pass during a run. Each was long past or far ahead.
- Writes near 1 MiB, and a merge with over 4,096 edits of one list.
- In one run with the race detector and faults, an import took over its deadline of 60 s, and succeeded when it was sent again. The cause was not looked for. That run's answers were nearly all left unjudged.

## The tests that changed

The tester broke the code under a test where the table says so, and read the others.

| Test | Change | Verdict |
|---|---|---|
| `wantUnset` in `voter` | It requires `Unbounded` in place of `Forever` | As strict: still one exact value. It fails if the record is marked as ahead, and if it is not marked |
| `TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap` | After the gap it requires a doubt, and accepts the clock before it asks for the true time | As strict on tokens, and it fails if the hardware clock's gap is ignored. **It no longer requires the true time at once**, on purpose: that was [the fault](bugs/paused-lone-voter-keeps-expired-grants.md) |
| `TestAMessageIsOverwrittenOnlyIfNoCheckCouldKeepItsStrings` | Deleted with its rule | Covered. The flight's test fails without its copy, and the Go client's tests fail if a message is freed while a check waits. The tests of streams in `api` do not notice that |
| `TestRecordsStayIntactWhileTheyAreKeptOrBorrowed` | New, and then cut to half its revisions | It still fails if a kept page is reused, and if a borrower is not counted |
| `TestWritesAreLimitedButNotStoppedWhileChecksQueue` | Its floor is now written as 32 MiB less a byte | The same floor. Its ceiling is the same in cores, and so **half as high again in bytes**, since a core is now taken to follow more |
| The others in `feed`, `front`, `delta`, `skeleton` and `api` | They follow a signature, or add a case or an assertion | As strict |
