# A voter's restart after an hour of the peak's keyed writes

**The question.** After an hour of 20,000 keyed writes a second, does a voter that restarts beside a dead one let writes resume within 5 s? How much memory does it have by then?

**The answer: in each of ten restarts, a write was saved 1.5 to 4.85 s after the start. Each voter held 520 to 550 MiB after the hour, and never over 670.**
The slowest left almost no margin, and one rehearsal on a starved machine missed the 5 s.

**Why several machines.** We expected the run to need 45 GB of disk, and the one machine at hand had 38 free. It took 31. The smallest cluster that holds it has three voters on two cores each, a node on two, and a node with the generator on four.
The machines were virtual, and had no delay between them. The steps follow `scripts/measure/aged-voter.sh`, but each restart is of whichever voter then follows or leads.

## Two runs that did not answer it

**The first was lost** when its machines were taken back half-way. Its first quarter of an hour failed no write, and each voter's resident memory stayed between 574 and 612 MiB from minute 5, while its disk grew by 165 MiB a minute.

**The second** saved about 66 million keyed writes. Each voter held 554 to 594 MiB from minute 20 on, with a peak of 677, and ended with 4.8 GB on disk.
No write failed for 40 minutes. Then about 6 million did, while the host withheld about half of the machine of the generator and its node. We did not prove that to be the cause.
Our script then spoiled the restart: it started a voter before its old port was free, and a leftover loop killed it again. With all three voters started again, writes resumed within 4 s.

## The third run

It saved 72.0 million keyed writes in twelve runs of five minutes, and none failed. Each run's p99 was 61 to 148 ms. The hour used the shipped build of 213abcee, and cost 14 core-hours with the restarts. Its checks' answers were not verified.

| | Resident memory from minute 5 on, MiB | Its peak | Disk after the hour, MiB |
|---|---|--:|--:|
| The voter that was then killed for good | 506 to 541 | 649 | 4,819 |
| The leader | 539 to 627 | 669 | 4,939 |
| The other follower | 547 to 552 | 551 | 4,876 |

The memory does not grow with age. (The kernel's peak is approximate, so a sample can pass it.) The nodes' memory did grow, from 1,000 to 1,700 MiB of the 2,048 that they were given, as the writes added relationships.

With the writes still coming, we killed one follower for good. It was the voter whose host had been worst. Every 20 s from 6 s later, we killed one of the other two, and started it as soon as it had ended.
A probe sent a keyed write of a new relationship every 50 ms. The last six restarts were into a development build with nearly all of version 8's last fixes, which opened the same disks.

| Restart | The voter | Build | From its start to a saved write, s | Until no write took over 250 ms, s | Its memory 14 s later, MiB | Withheld from the worse voter's machine, % |
|--:|---|---|--:|--:|--:|--:|
| 1 | A follower | 213abcee | **4.85** | 5.0 | 518 | 7, and 30 just before |
| 2 | The leader | 213abcee | 3.2 | 10.9 | 584 | 32 to 46 |
| 3 | A follower | 213abcee | 3.9 | 7.5 | 539 | 41 to 46 |
| 4 | The leader | 213abcee | 2.9 | 8.9 | 658 | 38 |
| 5 | A follower | The later one | 1.6 | 1.9 | 516 | 7 to 22 |
| 6 | The leader | The later one | 2.6 | 2.8 | 580 | 5 |
| 7 | A follower | The later one | 1.5 | 1.8 | 619 | 2 |
| 8 | The leader | The later one | 3.0 | 3.1 | 607 | 2 |
| 9 | A follower, with its page cache dropped | The later one | 1.9 | 2.1 | 633 | 2 |
| 10 | The leader, likewise | The later one | 3.3 | 5.0 | 534 | 7 |

All of the probe's 4,240 writes were acknowledged, and all were read back. We sent 424 of them again under their keys, and each got its first answer.

**The table does not compare the builds.** The dead voter lost its vote during the fourth restart, and the hosts grew quieter then too.

**Where the slowest went.** The voter had checked its watermark after 1.2 s, and asked for votes after 3.3. The old leader asked 75 ms later. Neither won, and the next try, 1.1 s later, did. We take that for a split vote, and did not confirm it. A second one would have passed 5 s.

**The rehearsals** killed the leader beside a dead voter, half a minute after an empty start. In the first, the host withheld 50 to 60% of that leader's machine. It took 3.2 s to check its watermark, the log had a leader after 5.0 s, and **a write was saved after 5.3 s**. We replaced that machine, and in the second the log had a leader after 2.3 s.

**Not measured:** how many of the generator's own writes failed during the restarts. We interrupted it to give the machines back, and it then wrote no report. In the second rehearsal 3,539 failed, which is about a fifth of a second's worth. The log went on growing by about 20,000 writes a second over the restarts.
