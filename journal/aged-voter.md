# A voter's restart after an hour of the peak's keyed writes

**The question.** After an hour of 20,000 keyed writes a second, does a voter that restarts beside a dead one let writes resume within 5 s? How much memory does it have by then?

**Why several machines.** The run needs about 45 GB of disk, and the one machine at hand had 38 free. The smallest cluster that holds it has three voters on two cores each, a node on two, and a node with the generator on four. The steps are those of `scripts/measure/aged-voter.sh`, which was rehearsed at a low rate.

**A first run was lost** when its machines were taken back half-way. Its first quarter of an hour failed no write, and each voter's resident memory stayed between 574 and 612 MiB from minute 5, while its disk grew by 165 MiB a minute.
