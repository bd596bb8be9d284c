# One budget of memory for requests

## The problem

Each kind of call had its own cap, by count: 16 large imports, 8,192 writes, 16,384 waiting checks, and 512 MiB for lookups. None knew a
call's size or the node's memory, and exports, request bodies and unsent responses had none.

One node on 4 cores, `--memory 256MiB`, a million tuples, peak resident size, one run each (`go run ./tools/hoard`). The node took 175 to 220 MiB before the load.

| Load | 96acf78 | With the budget |
|---|---|---|
| 1,000 exports that are never read | 4,495 MiB | 325 MiB; 7 began, 993 refused |
| 32 writes of 15.7 MiB at once | 3,428 MiB | 936 MiB; 7 written, 25 refused |
| 32,768 health watches without a key, on 9 connections | 403 MiB, 1.75 cores | 202 MiB, 0.07 cores; 63 accepted |

The writes ran one at a time, charged about 95 MiB each. We did not break the other 650 MiB down. The voter and the store, which keep what was written, are outside this budget.

## Options

| Option | Verdict |
|---|---|
| One weighted semaphore | One key's exports would stop everybody's writes |
| Fixed shares by key and kind | They must be small enough for all to be full at once, and keys come and go |
| **An account may hold no more than it leaves free** | Chosen. One rule, with no count of keys. Accounts that fill one after another leave a half, a quarter, an eighth, so an eighth is kept for checks |
| A floor that fits the largest legal request | That is over 500 MiB: a lookup, or 16 MiB of empty values. So one call of each kind may overdraw, counted against nobody |
| A charge of a fixed multiple of a message's bytes | Decoding multiplies a long string by 1 and a list of nulls by 20 to 40. We count the values by walking the wire form first |
| A lock for each inline check | Not built. A connection keeps an atomic tally, and goes to the budget in steps of 64 KiB |

Top rates on one core, three pairs of runs side by side on a busy machine, with steps of 4 s: 34,000, 26,000 and 36,000 before; 30,000, 27,000 and 40,000 after. The noise
is far larger than any difference, so this shows only that the cost is not large.

## Wrong guesses

- We charged a large import its whole spool, 48 MiB, at once. With the least budget the third of three small imports was then refused, and an old test failed. The spool now grows, and is charged as it does.
- We answered an HTTP body that did not fit at once. A client that was still sending saw a broken pipe, not the 503. The body is now read past first.
- We charged a watcher only for its message. Each decodes the log's records for itself, and a stalled one keeps them.

Still outside the budget: a pass's own working memory and its trace, and the buffers of idle connections that have shown a key.

## Imports that wait

Four streams of 20,000 rows at the least budget were reported to abort with "no more room". We could not make four do so, but 8 streams
of 100,000 rows lost 15 to 23 of 48. The guess was a deadlock among holders. But those runs took 7 to 10 s in all, and a
deadlock takes the whole 20 s. There were two faults:

- The rows of a waiting stream go on arriving, up to its window, and are charged at once. The waiters had filled the account to the
  byte, so that charge failed. Only streams with messages over 64 KiB had reserved a window. Reserving one for all would only move the
  refusal to the start of the next stream, so an import that can wait now leaves a margin for what cannot.
- The deadlock is real too, in a unit test: a call too small to overdraw, first in line, kept those behind it from overdrawing and
  finishing. All waiting imports are now tried. Other kinds keep strict order, since thousands of writes may wait.

The 7 MiB for staging was charged from the first row, and is now charged when the stream ends. Streams that failed, in six rounds on one
node with `--memory 512MiB`, on a shared machine:

| Streams, rows, rows a message | Before | After |
|---|---|---|
| 4, 20,000, 1,000 | 0 of 24 | 0 |
| 16, 20,000, 100 | 35 of 96 | 0 |
| 16, 20,000, 10,000 | 14 of 96 | 0 |
| 8, 100,000, 1,000 | 15 of 48 | 0 |
| 8, 100,000, 10,000 | 22 of 48 | 0 |
| 32, 20,000, 1,000 | 120 of 192 | 2 |

Two rounds of 8 streams of 500,000 lost none. The margin holds 16 windows at the least budget, so more streams than that can still be refused.

## Callers without a key

A cap on connections that refuses new ones would let strangers shut out callers with keys, since every connection starts as a stranger's. So a new one displaces
an old one. Plain oldest-first would displace long health watches before anything else, so the victim comes from the largest group of one address, with silent connections and
those that have asked in separate groups.

A pool of memory shared by all strangers could be filled by one of them, and health checks would then fail. Each connection has its own 64 KiB instead, and its own trickle of bytes.
A refused call starts no goroutine, a health check is inline, and all watches share one poll.

What remains: accepting and closing a connection is not paced, because that would delay callers with keys. And behind one proxy address, a flood of TLS handshakes
delays the handshakes of others, since nothing tells them apart until they end. Connections that have shown a key are not affected.
