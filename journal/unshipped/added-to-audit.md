# Additions to journal/audit.md


## Five ways in which an undo gave access back

All five were found by trying to misuse it, and each reported "skipped 0".

| What happened | Why | Now |
|---|---|---|
| A mistaken offboarding was made again on purpose | "The same filter from the same key" was meant for the rounds of a partial deletion, and covered this too | A round must remove something that the round before left, within five minutes and with the same metadata |
| `--object` with `--since` missed a later deletion by subject | The deletion was selected, so it superseded nothing, and it had no row on that object, so it was not shown | What lies outside the selection's filter counts as a later decision. The leader also keeps deletions' filters, so one that finds nothing conflicts with an undo in flight |
| An overwriting import named a ban again | An import showed only as a change of state, and this changed none | The undo reads each later import's rows, for the lists that it touches |
| A document was moved twice | Rows were judged one by one, but a parent is one value in two rows | Any later change to a relation that an arrow follows is about that whole list |
| `--since --apply` took in a revocation made after the preview | The period was read again | Only tokens can be applied, and the preview prints them |

We considered exempting no round at all, which is simplest. But an application's key makes all its writes, so a range of tokens cannot select just one deletion's rounds, and they could then never be undone.
The record does not say whether a deletion was partial. A flag would have needed a new format, and would still not cover the records of the last day.
A partial deletion that is abandoned and then made again on purpose within five minutes, with the same metadata, still cannot be told from its own next round.

## A deletion's count

The count included rows that expired between the read and the commit. Making the proposal conflict with the earliest expiry is one line, but a filter whose matches expire ten times a second would then never commit, and a failed revocation is worse than a wrong count.
So the count is taken afterwards, from the record and the snapshot before it, and only if some row had an expiry. The simulation's judge had compared the count with the record's length, which is the fault itself, and failed on its first seed once that was mended.
