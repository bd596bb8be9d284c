# One set of rules for slow peers

## The problem

Five packages each decided when a peer is late, when it is slow, and when it is trusted again. Each had its own words and its own copy of the arithmetic.

| Where | Late, beside the others | Then |
|---|---|---|
| The router | 4 times their median, and 50 ms | Strikes, and a probation that doubles |
| `feed/lag` | Twice the best, and 100 ms | A count of time, and a probation that doubles |
| `fetch` | 4 times the median, from 10 to 500 ms | Slow until its next timely answer |
| `replica` | Twice the last scan, up to 2 s | Asked last for 2 s |
| `bulk` | 16 times, and 2 s | A shorter allowance for 2 minutes |

## The options

| Option | Verdict |
|---|---|
| One table in each node, which all five write to | Rejected by reading. They measure different results. A node whose disk hangs is a straggler for imports, and still the best place for a list. A scan that was merely long would send checks to another cell. The router and `feed` do not even judge the same processes |
| One rule with one set of numbers | Rejected. The router's test has two stalls of 0.5 s, 2 s apart, which must not count, and a voter's must |
| **One pure package of rules, and a record for each job** | Chosen |

Package `peers` has `Patience`, which says when to hedge; `Usual`, a running median; `Standing`, with the count and the probation; and `Suspects`. The router's and the feed's probations turned out to have the same numbers, 5 to 80 s, once periods were written as seconds.
The leader's fitness stays apart, since a voter judges itself there.

## What changed

The five lost 205 lines and gained 84, and the package has 100. So the code is only 21 lines shorter, which is far less than was hoped: most of each "table" was the measuring, which differs.

Three small differences in behaviour came with it. A relapse in the router now counts for 60 s, and not 80. A voter that is excused forgets its last probation. A suspicion in `replica` is not prolonged while it lasts. No test changed, but for names.
