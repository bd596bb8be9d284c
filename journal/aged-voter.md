# A voter's restart after an hour of the peak's keyed writes

**The question.** After an hour of 20,000 keyed writes a second, does a voter that restarts beside a dead one let writes resume within 5 s? How much memory does it have by then?

**Why several machines.** The run needs about 45 GB of disk, and the one machine at hand had 38 free. The smallest cluster that holds it has three voters on two cores each, a node on two, and a node with the generator on four. The steps are those of `scripts/measure/aged-voter.sh`, which was rehearsed at a low rate.
