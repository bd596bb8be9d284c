# A voter's restart after an hour of the peak's keyed writes

**The question.** After an hour of 20,000 keyed writes a second, does a voter that restarts beside a dead one let writes resume within 5 s? How much memory does it have by then?

**Why several machines.** The run needs about 45 GB of disk, and the one machine at hand had 38 free. The smallest cluster that holds it has three voters on two cores each, a node on two, and a node with the generator on four. The steps are those of `scripts/measure/aged-voter.sh`, which was rehearsed at a low rate.

**A first run was lost** when its machines were taken back half-way. Its first quarter of an hour failed no write, and each voter's resident memory stayed between 574 and 612 MiB from minute 5, while its disk grew by 165 MiB a minute.

**A second run saved the hour's writes, and spoiled the restart.** It used five machines, and saved about 66 million keyed writes. Each voter held 554 to 594 MiB from minute 20 on, with a peak of 677, and ended with 4.8 GB on disk.
No write failed for 40 minutes. Then about 6 million did, while the host withheld about half of the machine of the generator and its node. We did not prove that to be the cause.
Our script then started a voter before its old port was free, and a leftover loop killed it again. With all three voters started again, writes resumed within 4 s. So the question was still open for a third run.
