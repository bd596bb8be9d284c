# A check could miss an import while the skeleton shed its subjects

State: fixed.

**Found by** an independent reading of the code that [reads imports ahead](../import-ahead.md), before any release had it.

**How it could show.** A large import bans a user, and a busy node holds its links as an overlay. The node then runs short of room, and sheds its subjects.
A check that runs at that moment sees the user's links without the import, so it allows. An imported grant is missed in the same way.

**Cause.** Shedding removed the overlays first, and only then raised the epoch by which readers learn that subjects have gone. In between it told the store of the freed memory, which takes locks.

**Fix.** The subjects are dropped, and so the epoch rises, before any overlay goes. An overlay is otherwise removed only once the records have its links.

**Test.** `TestReadersAreRightWhileSubjectsThatHaveOverlaysAreShed` checks from within the shedding, and fails without the fix.
