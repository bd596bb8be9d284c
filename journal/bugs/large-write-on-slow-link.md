# A large write on a slow link has checks refused

State: open. X32.

Found by earlier tests and a reading of the journal and documents.

**How it shows.** A legal write of 16 MiB takes over 4 s to reach a region on a link of under about 4 MB/s. That region's nodes refuse checks until they have applied it. No answer is wrong.

**Cause.** A record travels whole, and the records that carry later times are behind it. The proof of a node that waits for it must lapse, since it knows neither what the write revokes nor a newer time.
Since [proofs count the age of the log's time](expired-grant-allows.md), the commit counts too, so slow links between all the voters have the same effect everywhere.

**What would fix it.** The payload must reach every region before the record that orders it is appended, as an import's rows do. Splitting the record alone would not do, unless other records could pass between the parts.
That changes the log's format, its trimming and its recovery, and was not attempted. Nor was a bound on how long a large record holds up the leader's heartbeats.

Holding the write's acknowledgement until the region has it would not do either. Later writes and the ticks that carry the time are still behind it, so the region could judge no expiry, and every other write would have to be held too.

**Test.** `TestALargeRecordOnASlowLinkCostsNoNodeItsFreshness` is expected to fail.
