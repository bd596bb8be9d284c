# No write succeeded after two voters of three had been paused for 330 s

State: not reproduced, so the cause is unknown.

**Found by** an independent tester (a model), while it showed [another bug](old-write-lands-after-outage.md).

**How it showed.** In four runs of four, no write succeeded within 60 s of the second voter's waking. After a pause of 130 s, writes resumed in 0.4 s. No logs were kept, and the tester had not ruled out its harness.

**What was tried.** The same script has since run nine times, four of them on de224f49, the last two on a machine with a load of over 100. Writes resumed each time.

It was then seen once more, after a pause of 55 s, again with no logs kept. In the next 104 runs, with pauses of 8 to 55 s and every choice of voters, writes resumed each time.

**Test.** There is none.
