# One queue for the tests

## The problem

At 0388a78 `.ci/run` took 17 to 18 minutes on 32 cores. Under `testing/synctest` the race detector needs one processor for each process, so a package's simulated tests ran as one chain.
Three packages were divided by test, four processes each. The other steps ran one after another beside them, and most cores were idle for most of the run.

## What the work is

The simulated tests take 97 CPU-minutes with the race detector at 0388a78, and 124 with the tests of slow parts and of the port. That is 4 minutes of 32 cores.
A seed of `TestSeeds` takes 5.7 s without the detector and 37.8 s with it. Profiles showed the detector itself, and no hot helper.

## Options

| Way | Result |
|---|---|
| Make the tests cheaper with `GOGC=300` | 36.2 s against 37.8. Not taken |
| A process for every parallel subtest | Wrong: the store's subtests share a tally, and `TestEveryReadEqualsTheModel/seed=1` fails alone |
| **A process for each test and each seed, longest first** (`tools/testqueue`) | Chosen. The longest job takes about 200 s. One test of 355 s has independent subtests, which are listed so that they are divided |
| The whole queue at the lowest priority | Not tried. Some of its packages also have tests on the real clock, which would starve. Only six packages that have none give way |
| Every step at once | Not tried, for the same reason: a cold `go test ./...` fills every core for its first minutes |
| The steps on the real clock after all of `go test ./...` | `lab/sim` alone ran for 220 s after every other package had ended, on a busy machine. They now start when `lab/e2e` ends |

The binaries name the tests, and a divided test also gets a job for all its other subtests, so a list of costs that is out of date drops nothing.

## A wrong guess

We named the tag for our own assertions `invariants`, as Pebble does. That turned on Pebble's too. It is now `pemba_invariants`.

## Result

With empty caches, the run took 874 s on a971cbf, while other work had about a quarter of the 32 cores for the first five minutes. The queue began its first test at 170 s, after compiling, and ended at 653 s.
Two chains are as long. In `go test ./...`, `lab/sim` runs its seeds one after another, which took 543 s. The tests in real time with the race detector started at 323 s, and ended last.

On e274ec0, with nothing else running, it took 738 s.

## Shortening the two chains

| Change | Before | After |
|---|---|---|
| `lab/sim` gives each seed a process, four at a time | 394 s | 232 s, with more seeds |
| The three chaos tests overlap on 16 cores or more (`lab/e2e`, without the detector) | 206 s | 128 s |

On 887e7250 every step but the queue had then ended by 511 s. The queue ended at 684 s, with other work beside it for the last three minutes. It now has the tests of the proxy, subproblems and loads, and it gets only what the other steps leave, so the run is bound by processor time and no longer by a chain.

Starting the chaos tests earlier had a cost. With the detector, on a full machine, an import of theirs took 4 to 17 s, and `kill-layering` used up its two minutes without catching a merge of layers.
We first gave it more tries. A reviewer (a model) objected that this loosened a fault test, so the limit stays, and those tests run at a higher priority instead.

## Looking for a quarter less processor time

We did not find it. Profiles of eight tests with the race detector are flat: apart from the detector, the largest part is the voters' envelopes, at 5 to 21% in the tests that have voters.
Each figure below is processor time from one pair of runs side by side, on a busy machine.

| Try | Before | After | Kept |
|---|---|---|---|
| Build each shard's set of slots once (`TestStorageSeeds/0`, with the next row and other changes of that hour) | 65.4 s | 61.7 s | Yes |
| Convert a stream's runs only when they change (`TestWritesGoRoundASlowLinkToTheVoter`). We had guessed that they were most of an envelope's cost | 71.0 s | 70.1 s | No. See "voter: convert a stream's runs only when they change" and "voter: convert the runs of every envelope again" |
| Huge pages for the heap and the detector's shadow (`TestSeeds/0`) | 48.2 s | 44.8 s | No. That is within the noise, as the next row shows |
| `GORACE=clear_shadow_mmap_threshold`, raised | 48.2 and 51.8 s | 44.8 and 52.0 s | No |
| `GOGC=400`, `GOGC=50`, and no shrinking of stacks | 48.2 s | 46.7, 47.1 and 47.6 s | No |
| Four processors in place of 32 for `lab/sim`, without the detector | 481 s | 452 s | No |

Each step now prints its processor time. On a busy machine, compiling took 2,190 s, the plain tests 2,390, the upgrades 1,750, the tests in real time with the detector 460, lint 410 and the answers on the real clock 140.

## A cheaper detector and compiler

`perf` showed the detector's own loads and clocks, and Go ships a second build of it that uses vector instructions. Each figure is processor time from one pair of runs side by side, on a busy machine.

| Try | Before | After | Kept |
|---|---|---|---|
| `GOAMD64=v3` for the builds with the detector (`TestSeeds/0`) | 38.2 s | 34.2 s | Yes |
| Compiling gRPC with no collection below 1 GiB | 75 s | 66 s | Yes |
| The same with no tables for debuggers | 75 s | 67 s | Yes |
| The same with `GOGC=400` | 75 s | 76 s | No |
