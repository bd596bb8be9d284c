# A skeleton that is extended while it serves

## The problem

At 0d57b4c a skeleton was filled once, off line, and any need that it could not meet dropped it. Adding an empty type with a `parent`, and then the arrow
`parent->view`, made every node drop it at once: on `mesh` 63% of checks failed for 29 s. Imports that came fast did the same.

## Options

| Option | Verdict |
|---|---|
| Fill a second graph beside the first, and change over | Twice the memory, and it reads everything for one empty table. Kept only as the remedy for what cannot be mended in place: no lane left, garbage, imports that cannot be read |
| Read the missing kinds as edits | Ten words a link until they are folded, against one |
| Read them into the records, and skip the rows that the log has touched since | Needs a set of all those rows, and the new links are exact only from the end of the read. Not built |
| **Read them into the records, beneath the log's edits, and fold nothing later meanwhile** | The edits that are there anyway do the work. Exact from the read's own revision |

So each direction of each kind is a *track*. The first fill, a change of schema, a slow import and subjects are now all reads of some tracks, and there is one path for
them (352b273). The layout is computed over the tracks that are whole, so a set that needs another is walked, and all others are searched as before.

Two things were easy to miss. A removal of a link whose objects have no numbers used to be skipped, but the read may yet bring that link. And an import's row must
beat an *earlier* edit that has not been folded, so a read drops those.

With the two changes of schema and a third that undoes them, `mesh` at 20 million and 40,000 checks/s on three cores had a p99 of 5.5 ms, with none failed.

## Imports: the reading was never the cost

With the graph no longer dropped, `onboarding` on `mesh` still collapsed at its import of 5 million. Single runs on three cores of a busy machine, at 30,000 to 40,000 checks/s:

| What we believed | What we did | What happened |
|---|---|---|
| Reading an import by names is too slow | Owners send IDs, as for a fill | Still collapsed. Reading was 3 s of CPU in 116, but took up to 3.8 s for each part, since it gave way to checks |
| So it must not give way | It takes half of the cores | Each part in 0.4 to 1.3 s, and a *worse* collapse: 20,000 failed a second |
| The labels | New groups get theirs together, from the same algorithm as a relabelling, and only the edges that join them to old ones are flooded | No check failed through the import, in one run at 3 million. That did not hold at a larger size: see below |

An imported hierarchy's edges came in no order, so each one raised labels below it, and while any flood is unfinished *every* search does without labels. That overloaded
the node, and the flood, which gave way to checks, never finished.

The same loop showed three more times on a node that was asked straight after it had been loaded, where each hierarchy is spread over eight imports:

| Change | Seconds until checks stopped failing |
|---|---|
| None | 19 |
| Folding and relabelling do not give way once an eighth of the graph needs them | 4 |
| A cluttering import's edits are folded at once, not after 4 s | Over 7: a sweep of memory, which still gave way, stood in front of the relabelling |
| Sweeping has its own goroutine | 2 |

The rule that we took from it: work whose absence makes checks costly must not give way to checks, and must not queue behind work that does.

## Partly cured: an import of millions of nested groups

On a quiet machine (81a0357, four cores, `mesh` at 20 million, 60,000 checks/s, 40 s of `onboarding`), the imports of 50,000 and the change of schema held a p99 of 3 to 10 ms in every second.
The import of 5 million did not. In five seconds, as its parts committed, 36 to 66% of checks were refused, and 6% of the whole run. None was wrong, the skeleton was never dropped, and the node recovered by itself within a second of each burst.

At 10 million on three busy cores it was the same. Checks with and without tokens failed alike, so the node was overloaded, and not waiting for the import. Disk reads did not rise. The profile of those seconds has searches,
edits being sorted, relabelling and the dictionary's growth, none above 7%. Reading on a quarter of the cores, not half, did not help (49,000 refused against 64,000).

The profile hid the cause, since a search without labels runs the same functions. Printing the skeleton's state and the checks' paths four times a second showed three causes. Two are mended.

### Floods (mended, 283bf64)

A large import commits in parts, each with some edges of every hierarchy. The first part's groups are new, and were labelled together. Later parts join groups that have labels, so their
edges were flooded: 0.9 to 1.3 million labels raised for each part, in about a second. For just that second every search did without labels, and the node took 8,000 to 15,000 checks/s of 40,000.

| Option | Verdict |
|---|---|
| Doubt only the hierarchies that a flood touches | A test in every search, and the flood still takes its second. Not built |
| Flood a copy of the labels | As slow, and it leaves the labels blurred, so that the whole graph is relabelled next. Not built |
| Relabel the whole graph | Its cost follows the graph, and not the import. Not built |
| **Relabel the connected parts that the import touches, and replace their labels in one step** | No reader can see the import's edges yet, so the old labels hold meanwhile. No label was worn, and no relabelling followed |

It gives up once those parts have 16 groups for each new edge. So an import that joins a far larger hierarchy is still flooded, as is one of 2,048 nesting edges or fewer.

### The queue for long passes (mended, ac9eaf2)

A check that had waited for the import then queued for a long pass, which gives way to other checks. 2,000 stood there for two seconds after the skeleton had caught up, and passed their deadlines. They now get a quick pass first.

`mesh` with `onboarding`, on three cores of a machine at a load of 35 to 50. Every run was verified, and no answer was wrong. Each figure is one run. In some runs the import was still committing at the end, so shares are not exactly comparable.

| Tuples, checks/s | Code | Failed | p99 | p99 with a fresh token |
|---|---|---|---|---|
| 10 million, 40,000 | Before | 4.8% | Failed | Failed |
| | New labels alone | None | 68 ms | 630 ms |
| | And the quick pass | None | 26 ms | 158 ms |
| 20 million, 45,000 | Before | 11.1% | Failed | Failed |
| | Both | 2.6%, 4.0% and 0.9% | Failed, failed and 350 ms | Failed, failed and 1,140 ms |

Two more runs at 20 million, one before and one after, held a p99 of 11 to 12 ms. The later one's trace shows that the import had not committed when the checks ended, and we suppose the same of the other. In the run at 10 million with both changes, writes had a p99 of 1 s, which no other run showed and which we did not explain.

### Subjects on disk (not mended)

At 20 million the labels stay in use, and checks are still refused, with and without tokens. After each part the skeleton does without subjects until it has read the import's, and that read gives way to checks.
The subjects' lists should be back in memory by then, but up to 80% of checks read a list from disk: 35,000 a second, for as long as a read of subjects waited. At 10 million it was under 10%.
When the next part's reading takes its half of the cores, the disk reads queue, the client's lane fills, and checks are refused that could have been answered before the import.

Giving a check a sixteenth of its quick pass while the skeleton is behind kept the port reading at the full rate, but the queue moved to the disk: 1.7% failed, against 0.9%. It was not kept.
Next to try: find why the lists are not back in memory after half a minute of staging, and have the read of an import's subjects not give way.

## What is still dropped whole

A gap in the log, since nothing is known then. And a graph that writes have taken past its budget even without subjects: three quarters of its bytes are objects, and
numbers are not reused, so only a new graph gives them back.

A check whose token is later than an import waits for the reading, or is refused if a thousand already do. Sending the links before the commit would end that, and [has since been built](import-ahead.md).

## What the port changed

The figures above are of 3be771b, whose separate commits were lost.

**Spared lists stay in memory.** 3be771b unloaded the lists that the skeleton has all of, and raced to load them again when it saw a large import being staged. A new schema gave no such warning.
Now they only come last, and leave when something else needs the room. An import's subjects are also read without giving way. In `TestNoCheckReadsTheDiskWhileTheSkeletonLacksAnImportsSubjects`,
32 checks read 839 lists from disk with the lists unloaded, and none now. The price is memory on a node that has it to spare: 27 to 28 B a relationship on `mesh`.

**That did not end the failures.** These are single runs of `mesh` at 45,000 checks/s, with the server on three cores of a machine at a load of 90 to 230. Answers were not verified. The data began at 20 million, and kept each import.

| Run | Failed | The generator's lateness, p99 |
|---|---|---|
| 35 s with no imports | None | 2 ms |
| 70 s of `onboarding`, with the generator and the importer on one core | 5.7% | 490 ms |
| The same on two cores, one of them the server's | 1.0%, all within about 4 s | 7 ms |

In the last run, checks with and without tokens failed alike, and samples taken every 2 s showed the skeleton with all its subjects. So subjects on disk were not the only cause, and the other was not found.
The burst came about when the first large import should have committed. Next to try: profile those seconds on a quiet machine, and send an import's links before its commit. The urgent read of subjects was not timed by itself.

**With four cores and half the data, the burst is slow but nothing fails.** This is one run of f950e19, built without its profile: `mesh` at 10 million, 45,000 checks/s, 45 s of `onboarding`, with the generator on three other cores.
The machine's load was 60 to 80, a CPU profile ran throughout, and answers were not verified. None of 2.0 million checks failed. The p99 was 80 ms, and 360 ms with a fresh token. Metrics were read twice a second.

| When | Cores busy, of 4 | Lists read from disk | Samples without all subjects |
|---|---|---|---|
| The 16 s before the burst | 3.7 | None | None |
| The burst, 6 s | 3.85 | 5,500 | 5 of 13 |
| 6 s near the end | 2.6 | None | None |

- In the burst, a second's p99 reached 1,060 ms with a fresh token and 120 ms with none. Goroutines rose from 190 to 1,418. A shorter burst came 8 s later.
- Subjects were missing for about a second at a time or less. Samples 2 s apart can miss that, so the run above does not show that the skeleton kept them.
- In about 4 s of profile from just before the burst and its start, `bulk.Importer.serveVerify` took 26% of the CPU, the import's handler 18%, reading edges for the skeleton 8%, and the loop that serves checks 27%.

Our guess is that verifying the import, staging it and reading its links together leave checks too little of three cores. That was not tested, and nothing was changed.
Next to try: the same run on three cores with the reason for each refusal, and one budget of cores for those three jobs.

**A node is starting until it has its subjects.** 3be771b reported SERVING once it had the inner links. In the last run above, subjects came 8 s after those. A cluster's only node still serves at once, since no other could.

## A cause of the refusals that needs no overload

Profiles of every 2 s of `onboarding`, on `mesh` at 20 million with three cores, showed that serving checks took *less* time during a commit than before it. So our guess about the cores did not fit that run, in which none failed.
Checks with a fresh token waited 0.5 to 0.9 s for each part's links, and at 45,000 checks/s that is 2,000 to 4,000 of them. A key's lane takes 1,024 waiting checks, and past that refuses unless one has ended within 100 ms.
That rule is for queues, where a longer one is only slower. It also refuses checks with no token that must wait for anything else, which fits their having failed too.

Checks that wait for the skeleton all go on together, so they no longer count, and only the budget bounds them. `TestOverAThousandChecksMayWaitForAnImport` fails without that.


## A second cause: walks that run out

Before it waited for the skeleton, each check with a fresh token made a quick pass over lists. In `mesh` that runs to its limit of 2,048 steps. In a profile of the burst those walks took nearly as long as all the batches, on the port's own threads.
Now each walk that runs out leaves others an eighth of the steps for 10 ms. We did not lower the limit outright, since a walk of `quillhouse` usually succeeds, and so spares its check the wait.

With two cores, 4 million tuples and 35,000 checks/s, 5,450 checks failed before, and none after. The worst second's p99 was then 330 ms. These are single unverified runs, and the large import was still committing when each ended.
**That did not cure it.** A later run of 80 s, which held a whole commit, failed 0.47% in one burst, and one at 20 million on a starved host 0.9%. In the first, labelling a part took 1.1 s, half of it for [regions](hubs.md#regions).
A large import now leaves those to a relabelling in the background. One run of 70 s then failed none, and its worst second had a p99 of 123 ms. Another passed our time limit and gave no report.

**A cell still failed checks, until imports were [read before their commits](import-ahead.md).** Each part of a large import left it without subjects for seconds, and every check then took a round. Making those links as edits, as for a small import, was worse in one run on three cores: subjects were missing for 10 s at a stretch.
