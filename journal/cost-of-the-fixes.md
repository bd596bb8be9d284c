# What the fixes cost

0d57b4c against the fixed code, alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each is `scripts/measure/one-node.sh` on 20 million relationships of `quillhouse`, with four cores for the node and the later commit's generator.
The first three loads ran one after another, and the last beside them on other cores. Figures are in the order of the runs. No cluster was timed. What the fixes cost in availability is in each bug's file, and in the changelog.

## Near the end of the round

| Load | | 0d57b4c | 61296b1 |
|---|---|---|---|
| `--rate 200000 --duration 30s` | p99, ms | 6.3, 3.3, 4.0 | 3.4, 7.2, 3.4 |
| | Writes' p99 | 8.1, 7.0, 7.5 | 7.5, 8.3, 7.5 |
| | Checks a CPU-second | 62,000, 62,000, 62,100 | 60,300, 62,500, 60,800 |
| `--rate 300000 --bulk 50 --duration 20s` | p99 | 21, 13, 6.1 | 7.3, 35, 21 |
| | Checks a CPU-second | 99,800, 102,000, 104,500 | 94,600, 97,800, 98,100 |
| `--scenario cold --rate 100000 --duration 10s` | p99 | 88, 69, 55 | 46, 59, 34 |
| `CAP=memory`, `--scenario heavy-writes --rate 120000 --duration 75s` | p99 | 24, 15, 9.4 | 14, 22, 13 |
| | Writes' p99 | 33, 26, 19 | 25, 34, 24 |
| | Checks a CPU-second | 34,700, 35,200, 36,100 | 34,700, 34,700, 34,500 |

Bulk checks cost 4% more CPU, and that is the only row whose ranges do not overlap. The median of checks a CPU-second fell by 2% for single checks, and by 1% beside heavy writes.
No check or write failed in any run. Each load verified about 150,000 answers, and none was wrong. The fixes after 61296b1 were not timed, and none of them is on the path of a check.

## After the first fixes

| Load | | 0d57b4c | 96fefc8 |
|---|---|---|---|
| `--rate 200000 --duration 30s` | p99, ms | 3.4, 2.8, 10.9 | 3.4, 4.5, 5.5 |
| | Writes' p99 | 7.2, 6.4, 9.1 | 7.0, 8.4, 8.9 |
| | Checks a CPU-second | 61,500, 62,200, 61,400 | 61,700, 60,400, 60,300 |
| `--rate 300000 --bulk 50 --duration 20s` | p99 | 4.6, 4.8, 50 | 4.1, 6.1, 53 |
| | Checks a CPU-second | 103,000, 105,000, 92,800 | 105,400, 96,300, 94,900 |
| `--scenario cold --rate 100000 --duration 10s` | p99 | 49, 58, 118 | 65, 80, 93 |
| | Checks failed | 0, 0, 2,698 | 0, 0, 1,741 |
| `CAP=memory`, `--scenario heavy-writes --rate 120000 --duration 75s` | p99 | 15, 5.6, 36 | 8.8, 26, 22 |
| | Checks failed | 0, 0, 2,798 | 0, 0, 0 |
| | Writes' p99 | 26, 14, 34 | 19, over 1% failed, 30 |
| | Checks a CPU-second | 35,700, 37,400, 34,600 | 36,000, 34,300, 34,000 |

The median of checks a CPU-second fell by 2% for single checks, 6% in bulk and 4% beside heavy writes. The ranges overlap in every row, and both commits slowed from run to run, so these runs cannot show a cost of that size, or rule it out.
The first three loads verified about 150,000 answers in each run, and none was wrong.

One run of heavy writes failed over 1% of its writes, which none of 0d57b4c did. We did not keep the errors. [The door on writes](bugs/write-flood.md) refuses a burst that used to wait, and is the likely cause.
