# Fitting a process to its container

## The problem

`pemba serve` in a cgroup of 512 MiB, with 5 million tuples, 3,000 writes and 3,000 checks a second, was killed after about 100 s of writes. Its caches were
within their 256 MiB. We expected the delta, or the second heap of a build with cgo. A heap profile just before the end showed neither:

| Held | MB | Counted by |
|---|---|---|
| Lists, delta and copies | 200 | `--memory` |
| The resolver's touches, and imports' fingerprints | 87 | Nothing |
| Pebble's write buffers, mostly the log's | 75 | Nothing |
| The log's newest entries, and the ids of recent proposals | 55 | Nothing |

The voter's bounds were constants that add up to nearly 500 MB. The build with cgo was the one that survived, narrowly, with the collector running without pause.

## Options

| Option | Verdict |
|---|---|
| Reserve the voter's whole 480 MiB | No `serve` under about 700 MiB |
| Make the constants smaller for everyone | The resolver would hold 5 s at full rate, and slow conditional writes would starve |
| **Scale them by one size** | An eighth of the limit in `serve`, half in a voter's own process |
| Refuse a `--memory` that does not fit | Lowering a container's limit would then stop the node at its next start |
| **Lower it, and log that** | Chosen |
| Reserve the whole budget for requests | Under a cap of 351 MiB the caches would get 60. We reserve the half that one key can take |

When the cgroup's limit cannot be read, no default is safe: the machine's memory may get the node killed, and a small guess would quietly cripple a large one.
So the node asks for `--memory`. A voter works at any size, and takes the least.

## Results

One run each, on a shared machine. `pemba bench --tuples 5000000 --rate 3000 --write-rate 3000`, verified.

| Build | Limit | Outcome |
|---|---|---|
| 4706286, default or `--memory 400MiB` | 512 MiB | Killed, in both |
| Now, without cgo; with cgo and `--memory 400MiB` | 512 MiB | Both ran 300 s with no failed call, and peaked at 461 MiB with the program's pages. Checks' p99 6.7 and 6.6 ms; writes' 290 and 280 ms |
| Now, after the new delta and the skeleton | 512 MiB | 240 s with no failed call. Checks' p99 15 ms, writes' 70 ms |
| The same at the same time, with the same `--memory` | 4 GiB | 7.2 ms and 24 ms |
| A separate voter at 5,000 writes/s, 4706286 | 256 MiB | Killed |
| The same, now | 256 MiB | 120 s with no failed call |

So a tight limit costs latency. We did not find how that divides between the smaller write buffers, the collector and the lost page cache.

Still open: one large call of each kind may overdraw the budget for requests by up to 1 GiB, and the ids and keys that the log has promised to keep grow with
the rate of writes, whatever the voter's size. Neither is in the sum.

## Details that the manual leaves out

| Share of `--memory` | Use |
|---|---|
| A sixteenth, up to 8 MiB | Pebble's block cache and write buffers |
| A sixteenth, and as much again up to 128 MiB, or twice that under heavy writes | The delta, which holds the writes that have not been merged |
| Seven eighths of the rest | The skeleton, any halo, and then the node's own lists |
| What those leave | Copies of lists |

| In a process's limit | Gets |
|---|---|
| The program itself | 80 MiB |
| A voter | Half, or an eighth in `pemba serve`, up to 480 MiB |
| `--memory` | By default half of a machine, or all that fits under a cgroup's limit. A value that does not fit is lowered with a warning |
| Requests | All that is left |

If the cgroup's limit cannot be read, a node needs `--memory`, and a voter takes the least that it can.
