# Ask the folder's owner, instead of fetching its lists

## The problem, and how we knew

At `7ebbc29`, one cell of four 8-core machines held 200,000 checks/s with every scenario at a p99 of 14 ms, and at 400,000
failed 1 to 2% of them. The machines were only half busy. A node sent its peers about 250 bytes a check, or 8 MB/s to each.

An echo program showed what that costs between these machines (one run of 4 s each, to four peers):

| Messages/s | Bytes each | MB/s to each peer | p50 ms | p99 ms |
|---|---|---|---|---|
| 5,000 | 200 | 0.25 | 1.4 | 1.7 |
| 40,000 | 200 | 2 | 1.6 | 2.8 to 3.5 |
| 80,000 | 200 | 4 | 2.4 | 5.4 to 6.6 |
| 8,000 | 8,000 | 16 | 1.4 | 26 to 62 |
| 16,000 | 8,000 | 32 | 1.5 | 94 |

So packets raise every round trip, and bytes bring stalls of 100 ms. Choosing CUBIC for our own sockets changed nothing. The stalls fit
the tunnel's own BBR, which shrinks its window for 200 ms in every 10 s, but we did not prove that. There is no sharp threshold: one idle pair
carried 12 MB/s cleanly, and busy pairs stalled from about 6.

## Options

| Option | Verdict |
|---|---|
| The folder comes with its ancestors and their groups, some 50 lists | Built: `7ebbc29`. |
| **Send the owner the user's list, and get a yes or no** | Built: `5ae0277`. |
| Pass the check along: user's owner, document's owner, folder's owner, and back | Not built. It is still four hops for the checks that make the tail, and three where there were two. |
| Keep every folder's parents and groups on every node | Not built. It computes to 9.7% of all relationships with 4 nodes, and does not shrink as a cell widens. |
| Send 64-bit or shorter IDs | Rejected: a "yes" would no longer be exact. |

[shared-lists.md](shared-lists.md) had turned questions down as a second path through the evaluator. It took 100 lines, because a
question is an ordinary task that may not wait. Whatever it cannot decide at once (a missing list, a condition, an owner that is behind)
falls back to the lists, in the same reply. A list is copied only when it is wanted twice, and the same filter now chooses between the two.

## What it gained

The same four machines and data, 400,000 checks/s, one run each. The second column also has shorter frames, and a frame every 400 µs.

| | Lists | Questions |
|---|---|---|
| MB/s sent by a node, with 20,000 writes/s | 42.5 | 35.3, and 31.6 once copies had filled |
| Checks that failed, with 20,000 writes/s | 2.2% | 0 to 0.5% in three runs |
| Checks with two rounds | 9.8% | 10.6 to 12.0% |

**We had guessed that bundles were half of the bytes. They were about a fifth.** Most of the rest is users' lists, which the question
sends once more. That is why cells ended up five wide and not four: the same bytes are spread over more pairs.

Two rounds are commoner because a check that lacks both the user and the folder now waits for the first, so that it can ask.

## What is left

A node that lags cannot answer questions, so it sends about 8 MB/s more than its neighbours. It could answer at its own revision and name
the lists that it read, for the asker to check against its recent edits. We guessed that a tenth of those would fail and cost a third round,
and did not build it.
