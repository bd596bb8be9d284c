# A large write on a slow link has checks refused

State: open. X32.

Found by earlier tests and a reading of the journal and documents.

**How it shows.** A legal write of 16 MiB takes over 4 s to reach a region on a link of under about 4 MB/s. That region's nodes refuse checks until they have applied it. No answer is wrong.

**Cause.** A record travels whole, and the records that carry later times are behind it. The proof of a node that waits for it must lapse, since it knows neither what the write revokes nor a newer time.
Since [proofs count the age of the log's time](expired-grant-allows.md), the commit counts too, so slow links between all the voters have the same effect everywhere.

**Tried.** The commit "log: send a large write's body ahead of its record" has the leader hold a write of 2 MiB or more until every voter and node has fetched its body, on connections of their own. The frames with its record then leave the body out, so nothing stored changes.
That passes the test below. It was run on real processes in three regions, three times with each program, with one write of 16 MB or a burst of sixteen of 0.9 MB. A slow link carried 1.5 MB/s.

| Fault | Without it: the write took | Checks were refused for | With it: the write took | Checks were refused for |
|---|---|---|---|---|
| None | 2.1 to 2.5 s | 0 | 3.4 to 4.2 s | 0 |
| One region's link is slow | 1.5 to 1.7 s | 15 s | 23 to 24 s | 0 |
| One node's link is slow | 1.4 to 1.9 s | 10 s | 12 to 25 s | 0 |
| One node is paused | 1.3 to 1.9 s | 0 elsewhere | 5.0 to 6.8 s | 0 elsewhere |
| One region's link is slow, and the burst | 1.4 to 1.7 s | 16 to 17 s | 1.4 to 1.6 s | 16 s |

The commit "log: send no write ahead of its record" took it out, for two reasons. It breaks the promises that other regions' writes wait for no slow region, and that one slow node slows no write.
And it mends only one form of the fault: the same bytes in smaller writes delay the log just as much.

**Why one of the two must give.** A write that is acknowledged must count everywhere within 5 s. If its bytes take longer to reach a region, then either the write waits for that region, or the region cannot answer what the write may have changed.
A summary of the objects that it touches could go first, and narrow the refusal to those. That was not built, since every fast path would have to know which objects its answer rests on.

Holding the write's acknowledgement until the region has it would not do either. Later writes and the ticks that carry the time are still behind it, so the region could judge no expiry, and every other write would have to be held too.

**Test.** `TestALargeRecordOnASlowLinkCostsNoNodeItsFreshness` is expected to fail.
