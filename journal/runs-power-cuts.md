# Power cuts on real machines

This run is of commit 734fdc8.

Five regions with [real round trips](../docs/local.md) each had a voter and four nodes, on 25 one-core virtual
machines. Five [generators](../docs/internals/benchmarking.md#many-machines) sent 1,000 writes and 2,500 checks a second for 135 s. A cut
killed the machine's processes and dropped what they had not synced, as a file written without syncing showed each time.

| Power cut | Off for | Writes | Checks |
|---|---|---|---|
| The leader | 6 s | None failed; those during the election took up to about 3 s | None failed |
| A node | 5 s | 62 failed | 114 failed, all in its region |
| Another voter | 5 s | None failed | None failed |
| Two regions, with the leader | 12 s | 383 failed, all in the first 3 s | None failed in the other three |
| All 25 machines | 5 s | Resumed 3 s after the restart | The same |
| All 25, with disks slowed to 300 operations a second | 5 s | The same | The same |

No promise was broken, and every failure was `UNAVAILABLE`. All 118,820 acknowledged writes were in the log afterwards,
at their revisions. Of the 15,891 that failed, 457 had been applied, each whole and once. Every tuple that the run
touched was read back (177,405 reads), and all 285,084 answers matched the reference evaluator. This is one run.

```sh
pemba bench run $DATA --part 1/5 --start $UNIX_SECONDS --duration 130s --rate 2500 --write-rate 1000 \
  --sample 4000000 --record 1.rec                                  # cut the power meanwhile
go run ./tools/logcheck -endpoint HOST:PORT -key KEY -record 1.rec
pemba bench merge --state state *.rec
```
