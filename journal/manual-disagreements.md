# Where the manual disagreed with itself

A model read version 7's manual against version 6's and against the project's requirements. It listed 59 places where they disagree, and 18 groups of statements that had been dropped without a word.
This entry records what the program does in each case, and what became of the text.

## The method

For each item we found out what the program does. If it kept the stronger statement, that statement went on the page where a reader would look, and the other pages link to it.
If it did not, the item stays a bug in the known issues, and the promise was left as strong as it was.

We could have made every page agree by adding each exception to each promise. That would have made the manual longer and the promises weaker, so we did not.

The last column says how the fact was checked. *Run* means `pemba serve`, a proxy and the commands as real processes. *Test* means an existing test that was run again. *Code* means reading only, and *text* that two pages were compared and nothing was run.

## Disagreements

| Item | The doubt | Outcome | Checked by |
|---|---|---|---|
| CTC1, CC18, OC17 | A write is saved "only when acknowledged", yet a failed write may be saved | A reply can always be lost after the commit. The note under P1 says so, now for imports too | Text |
| CTC2, OC15 | 10 ms at p99 on 200 million relationships | **Open.** The target is missed, as the README says | Text |
| CTC3 | A frozen node with no hardware clock is over 5 s stale | **Open**, in the known issues. The promises already state the assumption | Text |
| CTC4 | Results are cached and shared, or "no answer is cached" | Both are true: subproblems are used only where the skeleton does not fit. The page on checks now opens with that | Text |
| CTC5 | "Only expiry depends on wall clocks" | True of the six promises. The sentence now also names `Pemba-Not-After` and selections by time | Text |
| CTC6 | When a doubt about the clocks ends | The log's page now has the case of a time that is ahead | Text |
| CTC7, CTC22, CC1, CC2 | Limits on late writes while clocks are in doubt | Settled by the work on late writes. The four pages agree | Text |
| CTC8, OC6 | Who must be back after a power cut | All the voters that have a vote. Recovery has the rule and the wait for joining or removed voters, and the promises link to it | Test |
| CTC9 | An empty voter ends the wait on "any machine" | With three zones it also needs the operator's word. Recovery says that once | Text |
| CTC10 | Which restarts wait | Those without a watermark. The log's page no longer says "after every start" | Text |
| CTC11, OC7 | A replaced voter, and one that is put back with its memory | Settled by [lapses](lapses.md). The log's page now names the override as an exception | Text |
| CTC12 | Which limits can change | Those that follow a setting, the memory or the open files | Text |
| CTC13 | Room for a token | 1,024 characters for a node's token, and 4,096 for a joined one | Text |
| CTC14, CC9 | Whether watched checks may assume relationships | They may, and the list of calls now has them | Run |
| CTC15 | What a cover reads | All that its subject reaches, but not the documents in those folders. **A downward arrow is open**, and is linked | Text |
| CTC16 | Checks beside exports | **Open** on nodes with one thread. The page on pacing links to the measurements, in place of its own figure | Text |
| CTC17 | A flood of exports delayed other regions | **Open** in the known issues. The promise stands | Text |
| CTC18 | A copy never goes below 2 MiB/s | That is the floor of the sender's pacing. **An overloaded node still slows a copy.** [Healing](healing.md) ended the skeleton that was never read | Text |
| CTC19 | A node lets no work queue | The page on checks now links to the limits, which say how long checks can queue | Text |
| CTC20 | 2 s and 3.5 s under a slow leader | The first is the replacement, and the second a write. **The cases that miss them are open**, and are linked | Text |
| CTC21 | Runs of four minutes, or two | They lasted four, of which two were judged. The README's row needs those words | Text |
| CC3 | A timeout in Node.js | The package turns every unknown outcome into `UNAVAILABLE`, and its page says so | Code |
| CC4 | When a failed Go write may be saved | Only if its message says "may or may not be saved". The API's page is about a single try, and links to the clients' rules | Test |
| CC5 | The proxy's health beside a cluster that it refuses | It passes until a call with a key has met the refusal, and then fails | Run |
| CC6, CC19, OC8 | Which clusters a client refuses | A new client now refuses an unpromoted restore. **It still takes an unrelated cluster, and a running client can follow a copy.** The client's page has both. Moving one voter at a time needs no promotion | Run, code |
| CC7 | A key with types learns no other names | Unless it has `read-schema` or `write-schema`, which the page on keys now says | Text |
| CC8 | A team "may always" add a name | Not if another's arrow would match it. The column's heading is mended | Code |
| CC10 | Which errors end a stream of watched checks | `UNAVAILABLE`, `DEADLINE_EXCEEDED` and `CANCELLED` are not sent, and end it after 5 s | Code |
| CC11 | Whether watched checks have a marked end | They have none | Run |
| CC12 | The decision log "always" shows gaps | It shows every decision that it dropped. Files that `keep` removes with no bucket, and calls that have no line, are named beside that | Text |
| CC13 | The code for a bad key | The page on keys now names AuthZEN and expired tokens | Run for a wrong secret, text for the rest |
| CC14 | Who can crowd one node | **Open** for any key that may check. The proxy's page now links to that | Text |
| CC15 | `serve-testing` | The read-only port is named, and SpiceDB's flags are "accepted" | Text |
| CC16 | Official libraries "work unchanged" | They do, but retry nothing. The README needs a link | Text |
| CC17 | New refusals that the changelog lacks | Neither is new. `ci/*` was a mistake in version 6 too. **The manual was wrong** about OpenFGA: `validate` accepts a file that ends in a tuple, and only `import` refuses it | Run |
| OC1 | What `erase --confirm` proves | The relationships are off the disks, and the fault on a voter is fixed. The page no longer says that of the id | Text |
| OC2 | Access ends "at once" | With the token, and otherwise within 5 s | Text |
| OC3 | An import's name lasts for good | **Open** for data of version 5 or earlier, which is now linked | Text |
| OC4 | When a warming node is healthy | The page on operating has the rule, and the probes and the runbook link to it. **A deep mesh after a start is open** | Text |
| OC5 | How many voters must vouch | One fewer beside a demoted voter. The command's help now says so | Text |
| OC9 | A restore has "all" relationships | All that have not expired | Text |
| OC10 | Which version restores | The newest, unless you are going back | Text |
| OC11 | Copying a backup with any tool | The page on buckets links to the order for a running backup | Text |
| OC12 | `--can-stop`, or a clean status | Before a voter, `--can-stop` is enough | Code |
| OC13 | A scaled-in node joins again | The chart passes `--rejoin` | Code |
| OC14 | One machine for 30 billion | That column has never run, and the page now says so | Text |
| OC16 | Assumptions that the requirements lack | Unchanged. Each is an open bug or has [no fix](faults-without-a-fix.md) | Text |
| OC18 | A restore, a rollback and an accepted loss undo revocations | They go back by design. "Where they end" now names all three | Text |

## Dropped statements

All of these still hold and are back, except where the row says otherwise.

| Item | The statements | Checked by |
|---|---|---|
| WKC19 | Which consistency suits a cursor, and that any other is refused | Test |
| WKC20, CW14 | The order of bulk answers; `"k"` and empty keys; 400 for trailing text or no body | Run |
| WKC20, CW14 | `holder & role->read`; a line's end comes with what follows | Test |
| WKC20 | Watch's delays and its 256 KiB | Code |
| WKC20 | `ALREADY_EXISTS` is true of the newest state; a token costs nothing straight after its write | Text: the log's page and the held acknowledgement say the same |
| CW10 | The queue of 50 ms, one hedge in eight, 300 ms for a silent node and a second for a slow one. The 30 s of a try were back already | Code, test |
| CW11 | `Cover` asks again; a stopping node is used until its port closes | Test |
| CW12 | The proxy and newer services, unknown methods, broken responses, a frozen node behind a balancer, and keys that move together | Test, code |
| CW13 | A routing key makes no token; `pemba local` takes `PEMBA_ROUTING_KEY` | Code |
| CW16 | AuthZEN's rule for a misplaced token | Test |
| CW17 | `schema plan` and assumed memberships. **The manual was wrong**: it said 2 where the command exits with 3 | Test |
| CW18 | A zero byte; `FAILED_PRECONDITION`; what errors hide; staged parts and a key's types | Run, test |
| CW19 | The steps of a page, as a link to covers; quotas; a stalled server's row | Code |
| CW20 | The test holds Pemba to the list of differences | Code. It was not run, since it needs SpiceDB |
| OW19 | The endings that need no newline. A table may also end wherever no longer row could begin, so version 6's stricter rule is not back | Run, test |
| OW20 | The undo's skips, `--apply` with a period, and `--resume`'s refusals, more briefly than in version 6 | Code |
| OW21 | Line ends, comments, rounded integers, psql's count, 30 minutes, the codes for too few regions, whom a machine waits for, and the minute | Run, code |
| OW22 | Following through a proxy, new bases, health during a restore, and old tokens | Run, test |
| OW23 | Dropped relations, a selection that does not fit, and a voter that hands on the trail. A future `--until` is refused only in a period of fixed times: beside an age it counts as an open end | Run, test |
| OW24 | p99 to a fifth, the red page, the 10 s, the alert's thresholds, and no stop while a voter is added | Code, test |

Of the promises that version 7 had weakened, lapses won back most of WKC1 and WKC2, which the page of promises shows. The refusals of WKC5 to WKC7 [remain](faults-without-a-fix.md#refusals-that-version-6-did-not-make), and Recovery has them.

## What it cost

We aimed to end no longer than we began, and missed that: the manual grew by about 700 words, or 1%. A search for sentences that share most of their words found few true repeats, and those are now links.
None of the items turned out to be a new bug in the program.
