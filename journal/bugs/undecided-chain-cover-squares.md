# A cover took the square of a long chain whose answers are undecided

State: fixed, but for a delay of about 5 s that [lookups](conditional-chain-lookup-squares.md) share. No answer was wrong.

**Found by** independent testers (models), as two leads.

**How it showed.** A cover took seconds or minutes over a cycle of folders through an exclusion, or a chain below a grant that lacked its context. A chain of `parent.all(...)` proved to have the same fault.

**Cause.** A folder that the walk cannot decide gets a check, which climbed the whole chain.

**Fix.** A cover's checks end at the outcomes of its earlier ones, as a lookup's do (`cover/settle.go`). A cover does not say why a check is undecided, so unlike a lookup it also keeps a set that depends on its own negation.

- A check that has outcomes cannot be decided in a batch. So a cover keeps none until one is undecided, or its walk has needed checks 64 times.
- All folders of a cycle come to be checked together. After 16 checks of which one is undecided, the rest go in a random order, in chunks that double. Taken in order, each could still go nearly all the way round.

These are single runs on a real node of a busy machine.

| Folders | Before | After |
|---|---|---|
| A cycle of 300, 1,000 and 3,000 through an exclusion | 3.6 s, 9.1 s, over 20 s | 0.1 s, 0.2 s, 0.3 s |
| A chain of 3,000 and 30,000 under `.all` | 2.6 s, not run | 0.1 s, 0.4 s |
| A chain of 3,000 and 30,000 below a grant that lacks context | 2.0 s, over 20 s | 0.9 s, 5.8 s |

**Not chosen.** To stop checking after many undecided checks would have made exact covers inexact.

**What is left.** In the last row, a search of the skeleton passes the outcomes by, until the skeleton leaves the cover's snapshot after about 4 s.

**Cost.** Over 16 checks at once take one more round, and such a cover holds up to 8 MiB more. A set whose check passes the limit on work is undecided for later checks too, which can only widen the cover.

**Tests.** `TestTheChecksOfACoverEndAtTheFoldersThatItHasChecked` fails in all three shapes without the fix. It replaces an expected failure that counted checks, of which there are as many as before. `TestCoversThatEndAtEarlierOutcomesAgreeWithWholeChecks` holds the answers and the exactness. `TestASearchEndsAtTheFoldersThatACoverHasChecked` shows what is left, and is expected to fail.
