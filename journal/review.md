# An independent, model-made review

The reviewer was a model that wrote none of the service. It read the engine, the client port and the inline path line by
line, looking for a wrong answer, a hang, a crash or unbounded memory. It then read the voter, imports, refill,
conditional writes, the store, the feed's proofs and the Go client. It read only parts of lookups and the steward, and
did not read the schema parser, the benchmark tool or the command line.

## Faults found

| Fault | How it was shown | Fix |
|---|---|---|
| **A wrong allow.** Mending closures searched for cycles once, after the first closure. A later closure could load a cycle that the search had not seen, and its groups then held each other in. One write was enough: detach B from A, put a cycle under B, and touch another hierarchy | `TestACycleFirstMetWhileMendingDoesNotStay`. The random test had missed it in 200 seeds, since it loads nearly every group early | Search after every closure is mended |
| **A hang.** A list queued for the node's own disk had no deadline and no second source. Peers' disks had both | `TestAStalledDiskIsBypassed`: no answer in a minute | Ask another owner after 1 s, and refuse after 4 s |
| Re-nesting added vertices to the graph of nests without a bound. Only a new root checked it | By reading | Both check it |
| A return statement read a flag that a call in the same statement could clear. Go leaves that order open | By reading; the present compiler gets it right | Two statements |

The wrong allow came in with an optimisation, after the rest of the engine had been read and found sound.
Code that removes from a cached set deserves more suspicion than code that drops the set.

## Left as it is

- A condition counts as 16 steps whatever it costs. A schema with a very costly one can hold a connection's goroutine, or
  one that reads a peer's lists, for up to 128 evaluations of 100,000 units each.
- An inline check does not end when its client gives up. It runs to its own limit of 30 s.
- A client with a key can make the port buffer 1 MiB for each of 8,192 calls on a connection.

## Design

| Looked for | Found |
|---|---|
| Dead code (`deadcode -test`) | One function, removed |
| A second engine | None. `reference` is the oracle, and a test keeps it from importing the engine |
| Logic written twice | Waking a goroutine (8 copies) is now `pause.Wake`. Framing a CBOR value (2) is now in `mesh`. A search for repeated runs of lines found little else but import lists and command boilerplate |
| Files with two jobs | Three were split: watching links, keeping ancestors, and reading a request |
| Stale documents | Three thresholds in `docs/internals/checks.md` |

## Fuzzing and comparison

Each of the 21 fuzz targets ran for 10 s on a busy machine, and none failed. The frames between voters had no target, and
now have one. These runs are short: they show that the targets work, and little more.

| Parser | Inputs tried |
|---|---|
| Schema; validation file | 19,871; 2,924 |
| Tuple, as text and as bytes | 248,847; 192,457 |
| Token and cursor | 18,386 |
| HTTP/2 connection; inline request; check stream | 13,082; 117,156; 113,652 |
| Mesh; feed; voter; batch | 29,871; 48,673; 130,105; 339,373 |
| Records; proposals; placement | 70,876; 176,257; 182,742 |
| Frames of lists; a list; transfers of rows | 15,622; 82,102; 6,821 |
| Sizes in a config; the benchmark's history and frames | 34,417; 90,248; 8,821 |

`tools/differential` was run again on the present engine, for seeds 0 to 39. Pemba and SpiceDB agreed on 29,052
requests, and differed only as `docs/compatibility.md` lists.

## Keeping CI steady

Under the race detector, with about twelve runnable threads a core, five tests of answers failed. In each a node had
refused a check as overdue or unprovably fresh, which is what it should do. They moved to a simulated clock.
That alone was weaker, as the author of the fault tests pointed out: simulated work takes no time, so a slow engine would
pass. So CI also runs them on the real clock, without the race detector.

Go's race detector can itself crash under `testing/synctest` (golang/go#78156). The runtime's source shows why: a bubble's
timers share one detector context, and a timer that is already due runs on the caller's thread. Avoiding such timers
everywhere would be fragile, so CI gives those packages one processor each. That makes them the longest step.
CI retries nothing.

Running packages twelve times over found one flaky test, and it was the code's fault: the benchmark's lean client
counted a call as unavailable if the server noticed its deadline first.
Running on two cores found a test that could hang. It assumed that a gRPC client which does not read takes less than
4 MB, but gRPC widens its window by a guess at the bandwidth. The test now fixes the window.

# The review of the change since 4706286

This too is model-made, by a model that wrote none of the change. It is a review of design, against the project's examples of
style. It read the packages' outlines, and parts of the skeleton's keeper, the engine, `fetch`, `resident`, the pacing of
background work and the client port. It did not read line by line for wrong answers: see [skeleton-tests.md](skeleton-tests.md).

## Counts

**The aim was fewer lines, and fewer constants on a check's path. Both were missed.** The skeleton took mechanisms out of `query`,
and put more lines and constants into `storage` than it took.

| | 4706286 | 64f3464 |
|---|---|---|
| Lines in all | 65,009 | 76,944 |
| Lines in `query`, leaving out `write` and `bulk`, which moved, and `audit` | 7,834 | 7,377 |
| Of those, in the packages that answer a check, so without `lookup` and `explain` | 6,194 | 4,750 |
| Lines in `storage` | 10,570 | 15,621 |
| Tuned constants on a check's path | 186 | 223 |
| Of those, in `query` | 112 | 82 |

`go run ./tools/tally FOLDER...` gives each figure. Lines are all those of Go files that are not tests; none is generated.
A tuned constant is a named one whose expression holds a number or a unit of time, outside an enumeration. So sizes that a
format dictates count, and a bare number in a function does not. A check's path is the packages of the second table. The earlier count's method
was not recorded, and this set was chosen because it gives the same 186 for 4706286. For 96acf78 it gives 144, where 146 was reported.
It leaves out the client port, which grew from 2,342 lines and 48 constants to 3,046 and 53.

| Package | Lines then | Now | Constants then | Now |
|---|---|---|---|---|
| `query/arena` | 638 | 592 | 22 | 21 |
| `query/check` | 1,132 | 887 | 25 | 17 |
| `query/eval` | 1,244 | 1,232 | 19 | 14 |
| `query/fetch` | 1,797 | 1,412 | 27 | 23 |
| `query/nest` | 548 | | 9 | |
| `query/resident` | 835 | 627 | 10 | 7 |
| `storage/list` | 731 | 825 | 8 | 9 |
| `storage/delta` | 251 | 1,016 | 6 | 13 |
| `storage/segment` | 1,419 | 1,785 | 16 | 22 |
| `storage/store` | 5,167 | 5,569 | 44 | 53 |
| `storage/skeleton` | | 3,200 | | 44 |
| In all | 13,762 | 17,145 | 186 | 223 |

## Findings

| Looked for | Found | Done |
|---|---|---|
| Packages out of place | `write`, `bulk` and `audit` were under `query`. Four packages of gRPC messages and clients were under `model` | They are in `mutation` and `protocol` |
| Private words | `steward`, `strangers`, `blind`, and three meanings of `gathering`. `audit` had come to mean both the trail of changes and the check of a load. `debut`, `guest`, `haste`, `glance` and `Posed` had gone with their code | Controller, anonymous, `missedImport`, and validation. Only `fetch` has a type called `gathering`. Names that peers send stay as they were |
| Dead code | `deadcode -test` found none, since reflection keeps every exported method alive for it. A search by type for names without a use found six methods | Removed |
| Logic written twice | 70 pairs of like lines, nearly all imports, flags and the outlines of workloads. Copies of the tests' `must` | Five now use `lab/must` |
| Long files | None of serving code is over 400 lines. The store's model test had 608 | Split in three |
| Old beside new | The `nest` package, questions between peers and the files `debut`, `guest`, `sample` and `scout` are gone. A record is resolved once | |

## Left as it is

Each of these would change behaviour, or lies in code that was being tuned.

- There are still two stores of lists (`store` and `arena`), and two memories of edits (`delta` and `resident/recent.go`). The skeleton adds
  one more of each. Three pieces of code load memory ahead of a check, and the skeleton's is called `Warm`, which elsewhere means loaded from disk.
- `fetch` still reads disks, hedges, judges peers, frames and serves, and it still resumes checks through a callback.
- Imports still commit by two protocols. Loads void each other, so sixteen small ones at once took 4.0 s where streams took 0.75 s ([restore.md](restore.md)).
- Background work shares one governor, but long reads (`api/pace.go`) and the copying of slots (`replica/pace.go`) have their own.
- The three readers of bytes remain. One reads strings, one big-endian fields and one little-endian, all in released formats.
- `lab/sim` and `lab/chaos` keep a catalogue of faults each, and their own judges. Independent judges are worth their lines.
- `store` is 5,500 lines in 33 files. Its staging of imports (`share`, `spool`, `frame`, `load`) could be a package.
- `visit`, `survey` and `patience` are still the project's own words.

## What CI found

All of CI had not been run during the change.

| Failure | Cause | Fix |
|---|---|---|
| The race detector crashed in the controller's tests | CI found the packages that need one processor by their import of `testing/synctest`. A shared helper had hidden that import in three | It looks for the helper too |
| A test of huge pages failed under the race detector | It counted advice in the whole process, and the detector gives some | It looks at its own block. It still fails if the block is advised |
| The run on the real clock would have taken over ten minutes | New tests slept for minutes, which costs nothing on the simulated clock | Those three stay on the simulated clock |
| `tools/differential` found unlisted differences | SpiceDB 1.56 ignores a deletion's cursor, and Pemba refuses a bad one, as the API says | Listed. On 30 seeds, 21,276 requests agreed and none differed otherwise |

No run found a data race or a fault of the product. From a fresh clone with an empty build cache, CI passed in 16.6 minutes and 120 CPU-minutes, on 24 cores
shared with other work at a load of 30 to 85. Two steps that mostly wait now overlap, and with its dependencies already compiled 64f3464 passed in 11 minutes.
On two of those cores `go test ./...` passed at 28d203a in 9.3 minutes, and its longest package took 162 s. Nothing was timed on an idle machine.
