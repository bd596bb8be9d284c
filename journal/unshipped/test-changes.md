# Tests that changed since the third release

A failing fault test is mended in the system, and a test that is itself wrong is replaced by one as strict. This page is the check of that rule for everything since 0d57b4c. It was made by a model that wrote none of the changes.

The method was to read every hunk that removes a line in `git diff 0d57b4c -- '*_test.go' internal/lab .ci`. Each change was asked two things: was the old test wrong, or is its mechanism gone? And is the new one as strict?
Changes that only follow a renamed function are not listed. Tests that are new since that release are listed where their author changed them after a failure.

## Where the new test was weaker

| Test | What was lost | Outcome |
|---|---|---|
| `voter`: `TestTheLogKeepsToTheNodesLimit…` | Under overload, no accepted write waited over 2.5 s. Refusals moved from the voter to the node, and the new `feed/TestAFloodIsRefusedAtTheDoor` only logged that wait. It was 4.2 and 5.4 s | The bound is back, and exposed three faults at the node's door, which were mended. It holds from 2 s into a flood. **For the first burst it is still weaker**: see below |
| `simulated`: `TestABusyNodeHoldsChecksBeforeAnImport…` | It made the skeleton wait for an import for longer than a check may be stale. That wait became a constant 5 s, so the test was retimed, and the wait then always ended first. With the test of freshness taken out of `Engine.Snapshot`, which breaks P4, it still passed | The node now hears of the import a second late. Without the test of freshness it fails at 5.06 s, and with it 30 runs of 30 pass. The service was right all along. The skeleton's author read this change, and found it sound |
| `arena`: `TestALargeTableUsesPreparedBlocks…` | The test no longer checked what its name says, since the blocks moved to `hugepage` | It checks that again, and `hugepage` has a test that small arrays share blocks |
| `e2e`: `TestUpgradeRefusesKeysWhileAVoterWouldStopAtThem` | It was deleted with the rolling upgrade from the first release. But one branch that it covered stayed: `pemba status --can-stop` at a node of that release | No supported cluster can reach that branch, which only refuses to answer |
| `store`: faults at any write of the migrations from formats 1 and 2 | They skip writes to the history's files, to save time. No old fault point is lost, since those files are new, and format 3's migration has a fault at each of them | Both were run once without the skip, and passed in 35 s. Left as it is |

**The first burst.** The old voter refused any write that would wait over 2 s. The door cannot tell a flood from a burst until it has lasted, so it accepts 4 MiB for each key and node, however slow the log is.
The test's bound for those writes is 2.5 s plus the time to commit two such bursts, which is 6.4 s at its 300 heavy writes a second. They take 3.9 to 5.4 s. A first draft of that bound was 5.39 s, and was widened after it failed.
The present one follows from the door's constants and not from a measurement, so it was accepted. It is a change of behaviour and not only of a test, and docs/internals/log.md states it.
At 25,000 writes a second a burst takes a quarter of a second. It takes seconds only while merges have cut the log's rate, and a write's own limit of 15 s then applies.

## Fault tests

| Test | Change | Judgement |
|---|---|---|
| `sim`: the judge of a deletion's count | It compared the count with the record's length. It now counts the record's relationships that the reference has as live just before it, at the record's time | The old judge was wrong: it demanded that a relationship which expired between the read and the commit be counted. The new one is stricter, because it asks the reference and not only the service's own record. Another judge still requires that nothing which matches is left |
| `sim`: every seed | One more client checks through a proxy | It has a random stream of its own, and the same judges. No fault, limit or seed changed, though a seed's interleaving has |
| `sim`: `-asking`, and the skeleton's seeds | `NoSubjects` is set in all of the first, and in one region of the second | Without it those runs would no longer fetch subjects' lists, which is what they are for. The other seeds have the default. The skeleton's seeds await two more paths |
| `sim`: ambushes | A step now names its kind of file | The same steps are struck, and the history's too |
| `chaos` | Three more faults. Every sixth seed goes through proxies | No judge changed. CI's seed is 1, which still checks directly, so only the simulation has faults behind a proxy in CI. With more faults to draw from, a seed without `--fault` has another schedule |
| `chaos`: the floods, `hoard` and `large-writes` | They wait 5 s, and for convergence, before they note who leads. The change followed a failed run of `write-flood` | The old test was wrong: it blamed the flood for a hand-over that the previous fault had set off. A better-placed voter that has restarted takes the lead back after 3 s, by design. Its author read that in the voters' logs, and the check confirmed only the constants. Any change of leader during the flood still fails |
| `e2e`: rolling upgrades | They start from 0d57b4c, at format 2, and no longer from 4706286 | The same orders, load and judges. A rolling upgrade now goes one release at a time, and the changelog says so |
| `e2e`: the first release's snapshots | Upgraded with everything stopped, and the second release's too | The same assertions, and the same kills in the first release's migration. The second's kills are not aimed, but `store` has a fault at every write of that migration |
| `e2e`: the releases' Go clients | Three releases for two, each upgraded while stopped | The same assertion on the client |
| `simulated`: a silent voter or region | A write may wait 1.5 s, down from 1.65 | Stricter |
| `simulated`: the skeleton through changes of schema | No refill where there were three | Stricter. "The skeleton was used" now also requires that there were no subproblems |
| `simulated`: rounds, copies and the random shapes | Several set `NoSubjects`, and there is one more shape | It keeps the paths that they test. Other shapes have the default |
| `simulated`: `TestTheSkeletonIsReadOnlyOnceEveryNodeCanSendIt` | It waits for every node to apply a new schema before it counts rounds. It had failed 5 runs in 150 | The old test raced: an owner that has not reached a schema costs a second round by design. No answer was wrong, and the assertions and the seed are the same |
| `sim`: `-history` (new) | Its first draft also had a node give up its past, so as to cut the power as old files are removed. That failed, and the step was taken out | The step was wrong: it shortened the history under clients that were promised it. The judge is untouched. Removal is now struck only by `store`'s test, at each of its writes, and never in a cluster |
| `store`: a fault at any write | Only a few disks are verified at a time, and then freed | Every write still gets each fault |
| `store`: the model | Joins of the history replace compactions of Pebble, a third of restarts have no room for the delta, and scans must be in order | Stricter |

## Other tests

| Test | Change | Judgement |
|---|---|---|
| `segment`: a cold list costs one read | It now allows 5% more reads, on the benchmark's documents | Weaker, because the design is: lists are no longer stored, and rows can cross a block. The bytes allowed for a relationship fell from 54 to 33 |
| `segment`: damage | Blocks of lists are not damaged any more | No segment's are read. A new test checks that older formats are still written with the right ones |
| `skeleton`: objects that are gone | Five may be left, and not four | The fifth is the subject, which the skeleton now holds |
| `skeleton`: slow imports, schemas and floods | They expect the skeleton to be extended, and not read afresh | The same answers are required, and more of them from the skeleton |
| `eval`: the bound on rounds | Multiplied by the number of relations | It only detects a loop, and there can be a subproblem for each relation of an object |
| `fetch`: links and patience | Deleted with their types | `dispatcher_test.go` has the cold peer, the full frame and the median wait. The race in `Flush` has no mechanism left |
| `front` and `mesh`: lingering | Deleted | Nothing lingers. The loop's ticks have their own tests |
| `front`: only a flood is refused | The threshold follows the connection's limit on open calls | The four old cases stand, and there are two more for the wider limit |
| `front`: a flood over many connections (new) | Another key may wait 70 ms. Its draft had 40 | Without turns it would wait 250 ms, by its author's count, so the test still tells the two apart |
| `auth`: a name that is listed twice | It is an error only if the access differs | That is how a secret is now rotated |
| `proxy`: a watch that is passed on (new) | It counts updates until the deadline | A quiet watch now sends empty messages. Exactly one update is still required |
| `proxy`: each call has its caller's key (new) | One node, where it had two | It hides nothing: with two it passed 5 runs of 5 |
| `checkstream`: the fuzzer (new) | The round trip at the size limit moved to a test of its own | The same sizes and more |
| `front`: raw requests | They now send `:scheme` | They were malformed, which the port now refuses |
| `feed`: a subscriber without a region; `mesh`: a peer that does not pack | Deleted | Both stood for the first release |
| `pace`, `replica`'s gentle rate, `store`'s resting flushes | Deleted | One governor replaces them, with tests of shares and of a link's rate |
| `audit`, `cli`: undo by period | They apply by token | `--apply` refuses a period, and a new case tests that |
| `token`: another cluster | Its name differs in the last byte, and not the first | The epoch now shares the name's first bytes. Every changed character is still refused |
| `meter`, `config`, `api`'s reason for too many checks | Other expected values | Each follows a deliberate change, and is as exact as before |
