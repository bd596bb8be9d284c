# No write succeeded after two voters of three had been paused for 330 s

State: not reproduced, so the cause is unknown.

**Found by** an independent tester (a model), while it showed [another bug](old-write-lands-after-outage.md).

**How it showed.** In four runs of four, no write succeeded within 60 s of the second voter's waking. After a pause of 130 s, writes resumed in 0.4 s. No logs were kept, and the tester had not ruled out its harness.

**What was tried.** The same script has since run nine times, four of them on de224f49, the last two on a machine with a load of over 100. Writes resumed each time.

It was then seen once more, after a pause of 55 s, again with no logs kept. In the next 104 runs, with pauses of 8 to 55 s and every choice of voters, writes resumed each time.

A further 137 pauses ran on real processes, with three regions. They lasted from 6 to 330 s, and nine were of 330 s. The two voters were chosen at random, and were paused and woken together or up to 35 s apart, so that a demotion was possible.
Meanwhile the nodes got no writes, small ones, or writes of 500 rows, with and without keys. Every node saved a keyed write within 3.3 s of the second voter's waking. The last 44 ran with the rule by which a pause of 45 s counts as a restart.

**Test.** There is none.
