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
