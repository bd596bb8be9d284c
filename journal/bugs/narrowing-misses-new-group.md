# A narrowed list could lose a group that had just been numbered

State: fixed. No release had it.

**Found by** reading, while batches were being taught to narrow lists. No run had shown it.

**How it could show.** A resource is shared with, or bans, many groups. The subject is directly in one of them, which has no nesting and so no number, and the skeleton has no subjects.
If the log nests that group while the check runs, the check misses it. That is a wrong denial, or for a ban a wrong allow.

**Cause.** The climb from the subject left out its groups that had no number. Narrowing then looked them up again, and added those that still had none.

**Fix.** Narrowing adds each of the subject's groups that the climb lacks, whether or not it has a number by now.

**Test.** `TestNarrowingKeepsAGroupThatIsNumberedAfterTheClimb` fails without the fix.
