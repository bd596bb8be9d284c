# The main job, verified while schemas change

## The problem

Three wrong answers came from numbers that outlived a schema or a sweep, and no run of the benchmark had ever changed its schema. [generations.md](generations.md) has the fixes.

## The runs

`pemba local --regions 5 --nodes 3 --cells 1 --threads 1` ran with the generator on three cores of a busy machine. The data was 3 million `quillhouse` relationships with seed 7, and the scenarios `deep`, `hot-folder` and `huge-group`.
Each run took 180 s, with 2% of checks fully consistent, and `--failover --retry`.

Meanwhile a script wrote a schema to a random node every 2 to 8 s. Each had its types in a new order, and three in four also had a new nested type in front, a new relation and permission on groups and folders, or a new type with an arrow to folders. None changed an answer, so the benchmark's verifier held as it was.

| `--memory` | What a node had | Checks a second | Schemas | Failed | Answers verified | Wrong |
|---|---|---|---|---|---|---|
| 256 MiB | The whole skeleton, with subjects | 2,000 | 35 | 0 | 149,961 | 0 |
| 8 MiB | One type left out, no subjects, and a halo of 52,000 lists that was cut | 500 | 35 | 0 | 92,392 | 0 |
| 2 MiB | Two types left out, and an empty halo | 1,000 | 29 | 32.8% | 101,336 | 0 |

Each also verified over 41,000 writes, and read back 15,000 relationships.

The last run was meant to be the one without room. It left none for a halo either, so 29% of its checks took three rounds or more, and it used up its three cores. Nearly all of its failures passed their deadline of 3 s and were not refused, which is the known queueing of an overloaded cell.

## Repeated after later fixes

The first two were repeated after the changes to the reading of long lists and to overloaded streams. They ran side by side for 100 s on three cores, with other work there.

| `--memory` | Checks a second | Schemas | Failed | Answers verified | Wrong |
|---|---|---|---|---|---|
| 256 MiB | 1,000 | 22 | 3 | 104,591 | 0 |
| 8 MiB | 300 | 19 | 0 | 31,534 | 0 |

The three failures passed their deadline of 3 s at one node. We did not find why.

## What they do not show

No node was killed, no schema changed what a permission means, and no run is known to have had homes. The simulation covers the first two. The rates are those that three cores allow, and say nothing of speed.
