# Tests that failed without a fault

## The problem

About one run of `.ci/run` in three failed, each time in another test, and nearly always in one on the real clock.
We read those tests for races, and repeated them in shuffled order on a machine with three to seven runnable threads for each core.

## The causes

| Test | Cause | How we knew | Change |
|---|---|---|---|
| `TestANodeThatMissedASwapFindsTheVoterInItsConfigFile` | With the race detector the node is away for 5 s, so its proof of freshness lapses. A write needs only the voter, and its reply can come before the records that the node missed | On the simulated clock the same two calls failed 1 time in 12 | A fully consistent check comes first, since that waits. It then passed 200 times in 200 there |
| `TestRollingUpgrade` | The witness imports about every 40 s. An import between the last restart and the rise of the format is refused, as the changelog says, but the test allowed that only while versions were mixed | It failed 1 of 6 upgrades. An import forced at that point was refused in 2 of 3 | That one refusal is allowed if the call began before status showed the format |
| `TestChaosOnSegments` | If SIGQUIT interrupts the race detector's code, Go can crash in its own traceback. With no stacks, a kill that hit counts as a miss. `kill-layering` may need six imports for each chance | A victim's log had `unknown pc` and `panic during panic` | Under the detector the test's processes panic on that signal. 6 kills of 6 then counted, against 5 of 6 |

`TestActiveUsersCanBeOffboarded` had not failed, but it applied a bound of 2 s of simulated time on the real clock too.

We considered making the node wait for a check's token before it asks whether it is fresh. But a node that is a minute behind would then hold each such check for 5 s, where it now sends the client elsewhere at once.

A second reader (a model) found that the first change no longer asked the trailing node with the token, so a wrong answer there would go unseen. That check now comes first again, and may only be allowed or `UNAVAILABLE`.

`kill-layering` also depended on the processor. An import took up to 26 s on four cores, and a victim that merged over a second after the sixth did so unseen.
Now the victim gets enough checks to count as busy, so it merges after two imports. Its disk holds a trap, which tells the harness when that work begins a file, and stops the work from removing its inputs. `kill-joining` uses the trap too. The victim's stacks still decide whether a kill counts.
With the detector on four cores, the episode of `kill-layering` took 7 to 10 s in three runs, against 24 s in one run before.

A slow run of `TestChaosOnSegments` also grew slower, which was [a fault of the scans](rewritten-rows.md).

## Starvation

Nothing but the queue gave way to the tests on the real clock. They ran beside the compiler, and beside the simulations of the plain run.
Now the tests are compiled first, and `.ci/prioritize` gives each package one priority in every step.
The run with `-real-clock` also repeated the tests that never use that clock, in the same process. It now skips those that use `testcluster.Simulate`, about 90.

To find short deadlines, we stopped each package's test process for 0.1 to 0.6 s, about twice a second. No test failed. That left out `lab/sim`, `lab/e2e`, `gateway` and `skeleton`.
At the lowest priority on the full machine, `TestANodeJoinsAndAnotherLeavesWithoutAFailure` once missed its 3 s of traffic, and the floor's test once timed out in a dial. Their packages now come first too.

## A sound node was taken for the frozen one

`TestANodeWhoseClockStoodStillIsNotBelievedUntilItHasCaughtUp` failed 13 of 192 runs. In each of 17 traced failures the frozen node had answered nothing, and no simulated time had passed.
The client had rightly turned to the third node, which had yet to apply the revocation. The check had no token, so that broke no promise, and the test was wrong.
It now first checks that both sound nodes have the revocation.

The proxy's `TestHeadersDeadlinesAndStreamsArePassedOn` made the same mistake, and failed 7 of 192 runs, or 12 of 256 at 7574183c. Its read now has the write's token.

## The race detector and simulated time

`TestEachOfManyCallersWithAWrongKeyIsToldSo` crashed inside the race detector in 2 of 8 runs on 32 cores, and in none on one. In Go 1.26, a bubble's timers share one context of the detector.
A timer that is already due runs on the thread that sets or reads it, so two threads can use that context at once (`unlockAndRun` in runtime/time.go). `tools/testqueue` gives each simulated test one processor, so `.ci/run` could not meet this.

A build that printed the stack of each such timer showed two sources. `httputil.ReverseProxy` sets one to flush each response of unknown length, a hundred at once here, and the merger of probes set one for a probe that need not wait.
The proxy now flushes by itself, and the merger starts a goroutine. The test is unchanged. Five of six batches of four runs crashed before, and none of 40 such batches after.

One run of `./client` with the detector on many cores later crashed, and its output was lost. The same kind of build found two sources of such timers there: a link's alarm, 2,617 times, and gRPC's own keepalive, 428 times.
Eight runs of the tests with the most alarms passed, with 32 threads on three cores. A trial test that only kept 100 clients idle crashed inside the detector in four runs of four, and in none of two with one thread.
So the same fault of Go's is the likely cause, though that is not proved for the lost run. gRPC's timer is not ours to change, so give the simulated tests one processor under the detector, as `.ci/run` does.

## The simulated clock does not fix the order of events

A whole run failed in `TestASchemaWriteEndsIfItsKeysTypesChange`, and a real sleep was blamed. That was a wrong guess: the test has a simulated clock, and failed 36 of 300 runs on its own, and 14 of 30 under the race detector, which shuffles the goroutines that are ready.
So about 550 tests that had been added or changed since version 6 were repeated, most with and without the detector, up to 60 times each. The slowest ran only once. Another 1,076 quick, older tests were repeated without the detector, and none failed. Tests on the real clock were repeated while their process was stopped for up to 0.4 s at a time.
Those that start real processes were left out.

| Test | Cause | Change |
|---|---|---|
| `TestASchemaWriteEndsIfItsKeysTypesChange` | The lagging node had sometimes not applied the cluster's format when its links were slowed. The call then waited before its admission, and was rightly judged by the new key alone | The node catches up first, and the key changes once the call is blocked |
| `TestAnUnsetClockIsAcceptedUntilTheNextBoot` | The log's time is rounded to a microsecond at each start. After a boot that took no time, it was 1 or 2 µs ahead in 6 of 60 runs under the detector | A boot takes 10 µs |
| `TestChecksMakeNoGarbage` | A message that took over 100 ms had each of its checks reported as slow, which allocates. A wait for freshness had been blamed, and the test had been made to count two rounds | No check is slow in that test, which counts one round again. With pauses, 6 of 6 runs failed before, and none after |
| Three tests of the store | They had not failed, but they had real time limits in a package that gets the processor last | Two run on the simulated clock. There the third passed even with its fault put back, since no slice of work takes any time. It now notes whether the work asks for a processor |

Two other tests had been loosened. The voter's test of damage harmed one table in 32, and now harms all but under the detector, which takes it two minutes.
The limit of writes in a flood of checks had a ceiling that rose with the cost of a core's writes, from 64 to 96 MiB. That rise stands, so 8 cores now allow 48 MiB a second where they allowed 32. The test now demands the exact limit at five sizes.

## Choosing the order of goroutines

Three whole runs in a row failed, each in another test. So every simulated test and unit test was run again and again, mostly with 32 threads.
Plain repetition finds little for its cost. One pass over these tests takes about 3,200 s of processor time, and the race in the first row below showed in only 3% of its test's runs.

We therefore built the tests with an overlay of Go's scheduler (`go test -overlay`). `.ci/slow` keeps the order that slows one package. Each of its orders is one that Go may choose. These are the failures that each gave, for the first two rows of the next table:

| Order, on one processor | The removed check | The new type |
|---|---|---|
| Goroutines that are ready are shuffled, as under the race detector | 0 of 150 | |
| A goroutine now and then yields once at a channel | 0 of 300 | |
| It yields up to 1,024 times there | 6 of 360 | |
| A random few goroutines run only when no other can | | 2 of 180 |
| All goroutines of storage, the log and queries run only when no other can | | 0 of 20 |
| Only those that one package has started do so, here `storage/replica` | | 20 of 20 |
| For comparison, Go's own order with 4 or 32 threads | 10 of 300 | 1 of 6 |

We had guessed that random yields would make races far likelier, and they did not. Slowing many packages at once fails too, since the slow goroutines keep their order among themselves.
Slowing one package is the only order that turned a rare failure into a certain one. So about 1,300 tests ran with `storage/replica` slowed, and about 1,100 under each of four other choices. Twelve more choices were tried on the new tests alone. The slowest tests were left out.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestTheGoClientsWatcherFailsWhenItsNodeFallsSilent` | 10 of 300 | A write overtook the removal of a watched check, so the node answered that check once more | The Go client drops the answers of a removed check. The test is unchanged |
| `TestWatchedChecksAreHeldToTheirKeyAsThatIsNow` | 1 of 16 | The write of a schema returned before its node had applied it. A watch with no token then rightly began at the older schema | A fully consistent check comes first. It then passed 400 of 400, a quarter of them with the replica slowed |

Three tests failed only in a chosen order, and are unchanged. Each judges many events, so one late goroutine does not fail it. The bias must last.

| Test | Failures in Go's own order | Why a lasting bias fails it |
|---|---|---|
| `TestCallersThatEachWaitForAnAnswerAreNotHeldBack` | 0 of 460 | Most late checks wait a millisecond, probably because a port's trial of ticks then passes |
| `TestWritesAreGatheredWheneverThatPays` | 0 of 600 | A write probably arrives at the very instant at which the last is committed, and then none counts as overlapping |
| `TestOnOneProcessorAFewDeclinedChecksBeginBeforeTheirBatchAndManyDoNot` | 0 of 435 | It tests Go's order. A handler came first in 95 to 100 ticks of 100, or in none, and the limit is 50 |

One process of `TestARemovalThatIsHeldButNotKnownToBeCommittedLosesNoWrite` ended halfway with no output, and its exit status was not recorded. A signal from outside is the likely cause, but that is not proved. Its other 40 runs passed.
`TestChecksMakeNoGarbage` failed once, when starvation made its rounds take 100 ms each. A link's timer then fired in most rounds.

## Tests with real processes

These were repeated on six shared cores, with about 150 runnable threads on the machine.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestChaosOnSegments` with the race detector | 2 of 2 runs, on about 1.5 and 4 cores | Its load is open-loop and needs more than four cores under the detector. With fewer, reads queue until their 8 s deadline, imports time out ("never caught in Stage"), and each minute adds data. Without the detector, version 6 and 7 used the same processor time side by side (259 and 249 s), so it is no regression. In CI it ran beside two other runs of chaos and eight upgrades, which left it about three cores | It runs alone under the detector, and `.ci/run` runs the upgrades only after that step. No limit or load changed |
| Tests with SeaweedFS | Not seen; found by reading | Eight ports were released seconds before the server bound them. Of 20,000 listens on any port, 21 took one of eight such ports | An open connection holds each port. Then none of 20,000 took one |
| Waits for a process to end, in `lab/e2e` | Not seen; found by reading | They polled a process number, and Linux reuses its 32,768 numbers every few minutes on a busy machine | They follow the process through a pidfd |
| The lint step | Not seen; found by reading | A limit of 10 minutes, at a low priority on a full machine | The limit is gone |
| `TestChaosWithSlowParts`, `TestAWidelySharedDocumentIsDeletedAndItsBansLast`, `TestEveryWorkloadIsVerifiedThroughEveryClient`, `TestANodeJoinsAndAnotherLeavesWithoutAFailure`, all with the detector | Once each, in 2 to 4 runs. The last then passed 90 of 90 | Probably starvation: each had about a core or less, and ran several times slower than usual | None but the order of the steps |

## The tests of version 8

New and changed tests were repeated as they landed, with four threads on two crowded cores, with the race detector on one thread, and with `.ci/slow`. So were about 200 older tests of the code that had changed.
Quick tests ran dozens or hundreds of times. Those that take seconds ran only a few times to a few dozen, and mostly without the detector. The tests that start a cluster of real processes were left out.
Use both orders. Four threads found the first race below, which `.ci/slow` did not. The second was certain under `.ci/slow`, and rare without it.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `TestStatusSaysThatAVotersDiskIsFull` | 6 of 50 with four threads, and 0 of 10 with the voter slowed | It restarted the voter and waited only for the node, which had never stopped serving. So the disk could fill before the voter had started, and status then said that it was starting | The disk fills once the voter serves. It then passed 200 of 200 |
| `TestQuestionsThatFailBesideOthersAreLogged` | 30 of 30 with `platform/mesh` slowed. A later case of the same kind failed 1 of 32 with four threads | The retry of a change reached its node before the first try's record. The node then checked the required permission at the earlier snapshot, and truly logged that | The retry waits a second, in both cases. The test then passed 30 of 30 |
| `TestEveryWorkloadIsVerifiedThroughEveryClient` | Once, in a whole run, under the detector | A busy node may answer from before an import until its skeleton has that, and the run cannot verify such answers | The fixture waits for the skeleton |
| `TestAMergeAllocatesLittleButItsLists` | Once, in the same run | The detector has pools drop values at random, and none of ten merges was spared | It tries up to 100 merges. The bound is unchanged |

## A halo that begins by chance

`TestSearchesOfTheHaloThatRepeatEachOtherGiveWayToAWalk` failed once in some hundreds of runs. Each cluster has a random hash key, so the asking node's halo began a random number of levels up the chain, and each level below it cost a round and a pass. In 150 runs one such level took up to 91,000 steps, seven took 288,000, and nine took 482,000, against a limit of 300,000. The test now asks the owner of the first folder, with the same limit, and took at most 92,000.
