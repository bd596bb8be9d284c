# Reading the skeleton on all cores

## The problem

A node read 3 million tuples a second whatever its cores, so 30 billion would take three hours. The aim is 40 million, which leaves 25 ns a tuple for whatever only one core can do.
A profile of `tools/bigskeleton` at 40 million tuples showed about 250 ns: numbering 89, writing records 73, staging 41, sorting 25, and up to 15 for labels.
Growing one of the dictionary's shards would also have held up the log for some 60 ms at 30 billion.

## Options

| Option | Verdict |
|---|---|
| Number all objects in one pass, and write each record once in a second | Not built. It scans every table twice, and the rows are by resource, so links up and subjects' links must still be staged. Reads of imports and new schemas would have kept the old path beside it |
| Put the log in a backlog, and let the writer use all cores | Not built. Subjects are read while the rest of the graph serves |
| Reserve numbers under the writer's lock, and enter them in the dictionary afterwards | Not built. Two goroutines that meet the same new object leave a number with no object, which a save could record |
| **Keep the one path, and move each step's work from under the lock** | Built |

| Step | How | What the writer still does |
|---|---|---|
| Numbering | Up to 256 *banks*, by an ID's first bits, each with a lock and its own blocks. The counts choose how many | Adds a block for each 1,024 objects |
| The dictionary | A crowded shard is copied beside its users, and those that came meanwhile are added at the end | Grows a shard that gets full first |
| Staging | A page's links are sorted into 256 stripes, each with a lock | Nothing |
| Sorting and merging | A crew takes a block each | Copies the block's records as one run, and stores the entries |
| Labels | A crew settles every group that has no cycle or chain of over 64 above it, and joins parts by compare-and-swap. Tarjan's algorithm gets the rest | Writes the labels |

A block's index ends with its bank's bits, so a cell of the dictionary need not hold those. That gives a cell back up to eight bits of its ID. It had none from a billion objects on, so that every probe waited for an ID.

## What it gained

All figures are from four cores of a machine whose load average was 30 to 95, with the generator in place of the disk.

| Version | Time on one core that the others must wait for |
|---|---|
| Before | About 250 ns a tuple |
| With all of the above, but each record written by itself | 56 |
| With a block's records laid out beforehand | 13, at 140 million and at 1 billion |

We had guessed that the middle version would take 12. But each entry's atomic store waited for its record to reach cold memory, and that run's slabs were too small to be made ready in the background.
The other steps were not measured one by one.

| 80 million tuples, in turn | Seconds | Seconds of CPU |
|---|---|---|
| Before | 23.7, 23.5, 22.9 | 40.0, 39.5, 39.0 |
| After | 13.0, 11.4, 10.8 | 35.8, 37.1, 33.3 |

| With five-byte links, once each | Reading | Skeleton | A check: median sample, 5th percentile | Verified |
|---|---|---|---|---|
| 1 billion | 199 s, and 639 of CPU | 5.42 GB | 2.6 µs, 1.9 | 2,000, none wrong |
| 3 billion, beside another run for a minute | 716 s, and 2,203 of CPU | 16.06 GB, where two words took 19.5 | 2.2 µs, 1.7 | 5,000, none wrong |

At 1 billion a save took 25 s for 4.7 GB, and a restore from the page cache 18 s.

## What is left

**Nothing has run on more than four cores, so 40 million a second is not shown.** By the profile at 1 billion, 32 cores would read about 30 million. A node must also scan its tables, which the tool leaves out.

- One goroutine makes all new blocks ready, which took 14 ns a tuple here. It needs to be several.
- Staged links may take a sixteenth of the budget, so a subject's record is written about eight times.
- `writeLabels` takes 3 ns a tuple on one core, and labelling takes 16 B a group beside the budget.
- A node that starts empty, and is then given a large import, has one bank until its graph is replaced.
- A restore decodes on one core, which would take about nine minutes at 30 billion.
- A schema of thousands of types costs a block of IDs, entries and labels for each type that has any object, in each bank.
