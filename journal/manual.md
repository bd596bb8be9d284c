# A manual that a newcomer can read

## The problem

At 179c1c54 the README had 3,474 words, and three quarters of them were known issues. A trial as a new user stopped there, and could not follow several sentences.
The README and `docs/` had 63,900 words, as `wc -w` counts them, and no tutorial. The aim was a README of 900 words, and a manual of towards 40,000, with no limit, reason or upgrade step lost.

## Options

| Way | Verdict |
|---|---|
| Shorten the sentences | Rejected. That is how the unreadable sentences arose |
| Leave `docs/internals` out of the manual | Rejected. The operator's pages link to it for their reasons, and it would only change the count |
| **Cut thresholds that are already named constants** | Chosen. We listed the constants of the packages concerned first. Nearly all had a comment, so the manual's copies could only go out of date |
| **Move exact rules of protocols and harnesses to a README in their package** | Chosen where the rules span several files. This moves words, and deletes none |
| Cut the tables of limits, differences and known issues | Rejected. A user meets each row |

## What each step changed

| Step | Words |
|---|---|
| Thresholds, in the pages on checks, storage, subproblems and pacing | −2,720 |
| The same in limits, status, lookups, traces and imports | −1,070 |
| The same in the log and the Go client | −1,030 |
| Rewording the operator's pages, the assumptions and the known issues | −370 |
| Rules that moved into five packages | −2,400 |
| A tutorial, a glossary, what Pemba does not provide, and what to do for each alert | +2,520 |
| New features and fixes, in the same period | About +3,300 |

The README then had 900 words, and the whole had 62,100. **That misses 40,000 by far.**

## A wrong guess

We expected most of the manual to be thresholds. They were about a twelfth of it. Rewording for a newcomer saved almost nothing, since naming a thing in place of "one" or "that" takes more words.
What remains is mostly reference that a user can meet: limits, errors, steps of recovery and the rules of undo. A much shorter manual needs a product with fewer cases, above all in recovery, imports and undo.

## What was checked

Every command of the tutorial was run, from the page's own text with other ports. The first run failed, because `pemba voter add` gives up if the new voter is not yet listening, so the page now waits for 3 s.
The guide's advice on TLS for Node failed with the trial certificate of the page on deploying, and the new advice was run. A test now follows every link and anchor.

## A trial by a new reader

An independent tester (a model), which had seen no code, journal or page of internals, used the README, the other pages and the program at 3ec95a71. It changed only ports, addresses, the data folder and the memory.

| Task | Result |
|---|---|
| The tutorial, from the page's own text | Worked at the first try, in 13 s |
| Three zones of a voter and two nodes, with TLS | Worked at the first try |
| Replacing a running voter, and refilling a killed voter | Both worked, after the guesses below |
| A continuous backup | Failed at the first try, for want of `--tls-ca`. The error named the flag |
| Killing the cluster, restoring into a new cluster, and promoting it | Worked. The last revocation was in the restored audit trail |

| Where the reader was misled or had to guess | What changed |
|---|---|
| No example outside Deploying has the `--tls-ca` that Deploying's cluster needs | Deploying says so, and Backup links there |
| Which key a restore needs. The backup's own key is refused | The step says read-write |
| Whether a restore may use the old config file | The step says when |
| Whether a new voter may be in the old voter's region, since the example changed regions and "a region has at most one" | The example stays in its zone, and the step says both ways |
| Which of two sections to follow for a dead voter, and where to run `pemba voter add` | Both are said |
| The example of `pemba join` had other names, addresses and folders than Deploying | It has the same |
| Two sections of Recovery were missing from its table | They are listed |
| The tutorial's audit of one user begins with the whole schema, and the page did not name its ports | Both are said |
| The audit shows a restore's schema with the key `-`, which the manual kept for very old changes | It is said |
| The `pemba promote` command that a restore prints has no `--tls-ca` | Not changed |

The reader then drew twenty of the 2,394 sentences and table cells that have eight words or more, with Python's `random.Random(70)`. It judged its own restatements, with each page at hand.

| Page | The reader's restatement | Verdict |
|---|---|---|
| Client | All rounds of a partial deletion may share one Go context, or perhaps one key | A guess |
| Known issues | A stopping node cuts a reply after 5 s | Clear at the second reading |
| Operating | If the missing voter cannot be started, be sure that the old process is dead for good | Clear |
| Operating | After a demotion a restart needs no operator, unless the machine reboots or moves | Clear |
| Compatibility | The case of a filter that names only a relation, which no type has | Clear |
| Limits | Some count of what a required permission depends on, in no stated unit | A guess |
| Client | The proxy batches, routes and fails over, but keeps no tokens | Clear only with the sentence before |
| Covers | Resources that are granted outside `through` are listed singly | Clear |
| Guide | Take the newest row, though the sentence before says the first | A guess |
| Operating | Restart singly, or one node in each two-cell region, perhaps all at once | A guess |
| Monitoring | Status says why a process is slow, and whom that affects | Clear |
| Import | Such a last line needs no newline and no flag | Clear only with the sentence before |
| Not provided | Isolate tests by a server each, or by ids | Clear |
| Audit | Audits scan, so short periods are faster | Clear |
| Promises | The table supposes five regions of two cells | Clear, but no sentence |
| Limits | A new connection is refused if all others are busy | Clear |
| Known issues | Every open fault is here | Clear |
| Modelling | A repeated relationship fails validation | Clear only with the sentence before |
| Operating | How many undemoted voters a full restart needs | Clear only with the row before |
| Backup | A restore forgets later revocations, unless the check has their token | Clear |

So it restated sixteen, and guessed at four. Those four, and the six that were awkward or leaned on their neighbours, were reworded or cut.
The same reader made those changes, so the new wording has had no independent trial.

## The promises and limits, against 179c1c54

The same tester compared both pages claim by claim with the release's, and the release's known issues with today's.

| What the rewording had lost, with no line in the changelog | Still true of the code |
|---|---|
| A minority of disks may lose what they have synced. The page had come to assume that none does | By design, since a voter treats every disk as possibly old. It was not run |
| A node allows for a slow clock, whether or not it has a hardware clock | The rule is still in `feed/fresh`. It was not run |
| A request within the limit fits when it is alone, and the largest message of an import fits any node | The rule is still in `budget`. It was not run |
| A watch waits for as long as its key's other watches get turns | The same |
| Figures: the floor of a tight budget, the share and the cost of connections, the bytes read without a key, the queue of small writes, the backlog of calls, the time for a slow reader, and the count of a pattern's ranges | Yes, by their constants |
| What counts towards an object's size, and the order in which a full disk refuses work | Not checked again |

All were put back. No known issue that is still true had been dropped. Of the eight that are gone, the changelog has the fixes of five, [one](bugs/rollback-taken-for-stray.md) went with its code, and two needed a voter of version 5 in a running cluster.

## A second cut

| Step | Words |
|---|---|
| Promises and limits that were put back | +240 |
| Internals that repeated their packages' comments, the scripts' headers or the commands' help | −4,740 |
| Rules of internals that no comment had, which moved to four packages' READMEs | −1,380 |
| The guide's second copy of each call, and rulings of undo, imports, traces and failover | −1,330 |
| Other repeats, less what the trial added | −480 |

The manual went from 65,100 words to 57,400, of which 10,100 are internals. **That still misses 40,000.** We found no further large repeats.
Recovery, known issues, limits and promises alone take 10,000 words, and a user can meet each line of them.

## A third cut

With the changelog and the pages of version 7's features, the manual had grown to 75,100 words, by `git grep -h '' HEAD -- README.md CHANGELOG.md 'docs/*.md' | wc -w`.

The test for each sentence was whether a reader must know it before acting. If the program explains a refusal when it arises, the page keeps one example, and the exact conditions go.

| Step | Words |
|---|---|
| The changelog gives each old version a few lines of gains, and only the steps that still need doing. The faults of version 6 remain only where a user has something to repair | −5,700 |
| Rulings of undo, imports, keys, paging, promotion, schema parts and the proxy, and the guide's repeats of other pages | −3,300 |
| Thresholds and lists of packages in the internals | −1,700 |
| Recovery became a page of its own, and it and Operating were reworded | −400 |

About 3,000 of those words were moved, and not deleted. They are in the entries of their designs, under the heading "Details that the manual leaves out".

That left 64,000 words, **which still misses 40,000.** A comparison of every pair of sentences found no further large repeat: nearly all close pairs were a glossary's definition, or a step that two procedures share.
We did not move the workloads' tables or the internals out of `docs/`, since that would only change the count.

Shortening the changelog had a cost. An independent tester (a model) then compared version 7 with version 6, and found eight upgrade steps to be missing or incomplete. Several had been stated only among the gains and the fixed faults, which had just been cut. So a change of behaviour must be written as a step.
