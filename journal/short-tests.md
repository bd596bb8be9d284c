# A short run of the tests, and a full one

## The problem

The README's `go test ./...` had not finished after 24 minutes on two cores, because it ran the whole fault campaign. The aim was five minutes there, with no test made smaller and nothing lost to CI.

## Where the time goes

There were 2,319 tests. We timed them one at a time, without the race detector, on a busy machine. That left out `lab/sim`, `lab/e2e`, `lab/bench` and the tests that `.ci/costs.txt` lists at 15 s or more, which are long anyway.

| Of the rest, the tests that take under | Take together | And leave out |
|---|---|---|
| 0.3 s | 87 s | 884 tests |
| 1 s | 366 s | 402 |
| 2 s | 692 s | 172 |
| 5 s | 1,101 s | 33 |

We had guessed that a few dozen seeds were the trouble. They are not enough: hundreds of tests start a simulated cluster, and take about a second each.

## Options

| Way | Verdict |
|---|---|
| `testing.Short` | The plain command would still be the long one |
| A call at the top of each long test | The usual way. It needs over 600 edits, in files that others were changing at the time |
| A build tag on files | Long and short tests share files and helpers, and a plain `go vet` would no longer see the tagged ones |
| A skip in `testcluster.Simulate` and its like | It misses long tests of other kinds, and the short run needs a few clusters |
| **One file in each package, which names its long tests** (`lab/longtest`) | Chosen. It took 30 new files, and one changed line in each of two old ones |

A test counts as long from 1 s, in packages where that saves 7 s or more. Nine packages in which nearly every test starts a cluster name their short tests instead, so a new test there does not lengthen the short run.
The price is that a list can go out of date. A long test that is renamed joins the short run, which costs only time. A short test that is renamed fails its package, since the short run would check less than it claims.

`TestMain` applies the list through `-test.run` and `-test.skip`. A test that the command line selects always runs, so `tools/testqueue` and the commands that replay a failure needed no change.

## A trap

The go command caches a result under the variables that the tests read, but it notes only what is read once `m.Run` has begun. With `PEMBA_TESTS` read in `TestMain` alone, a full run would report the short run's result as `(cached)`.
So each such package has a test, `TestLongTestsRan`, which reads the variable again. It is also what shows a short run as a skip.

## CI

`.ci/run` sets `PEMBA_TESTS=all`, and also runs the short command. `tools/testreport` reads the full run's verdicts, and fails on any skip whose reason is not in `.ci/skips.txt`. Before that, no skip of any kind would have been noticed.

## Result

Each row is one run on two cores, which passed. The packages were compiled already, and the times include linking the test programs. Other work shared the machine, more so in each row than in the last.

| Run | Seconds | Of processor time |
|---|---|---|
| The first lists, without `go vet` | 223 | 422 |
| With the tests that were added in the next hour, and with `go vet` | 280 | 508 |
| After seven packages had listed their tests from 0.5 s, and one more package its only long test | 252 | 457 |
