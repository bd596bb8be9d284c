# A hot document with 500,000 expiring shares failed checks while it changed

State: eased. It is a second trigger of [a hot list that changes](hot-list-copied-for-each-check.md).

Found by an independent tester (a model), working on hot objects.

**How it showed.** One document had 500,000 shares with an expiry, 10,000 checks a second and 50 changes a second, on two threads. 37% of its checks failed, and no other document's. With plain shares none failed.

**Cause.** Each change that a check meets has the list copied with its edits. A run with payloads was copied an entry at a time, where a plain one is copied in stretches.

**Fix.** Payloads are copied in stretches too, and their offsets are moved in one loop. Then 6% of the document's checks failed. Each figure is of one run on crowded cores, where 2 to 4% failed with no change to the document.

**A second attempt.** In a profile, a third of the time went to clearing each new copy in the cache and giving it huge pages, and a seventh to clearing the edited list. Both are now made in memory that is not cleared. A read of an outdated copy no longer calls `Store.StoredBytes`, which walks the list's unmerged edits, and pays for the size that its edits give.

On two crowded cores, one run each failed 2.8% of the document's checks before, and none after. These are three runs each, in turn, on 32 quiet cores.

| | Before | After |
|---|---|---|
| The document's checks that failed, on two threads | 9.2%, 0, 0 | 0, 0, 0 |
| On one thread | 21%, 0, 0 | 0, 0, 0 |
| CPU seconds of the node and the script, on two threads | 39, 29, 28 | 28, 28, 29 |
| The main job at 400,000 checks a second, with 5 million relationships: µs a check on the nodes | 6.95, 6.36, 6.08 | 6.61, 6.20, 6.73 |

The first run came just after the machine's start, so the failures may be that. **These runs show no gain.** Pages that are not cleared are faulted in by the copy instead.

**What is left.** Each change still costs two copies of the list. Applying edits as a check reads the list would end that, but both evaluators and the peers take a list as one run of bytes. Letting the cache keep the edited list itself would end one copy, but its chunks cannot refer to other memory. Neither was built.

**Test.** `TestOneChangeOfALongListCostsLittleMemory` is expected to fail. The random tests of `list.Apply` cover the copying.
