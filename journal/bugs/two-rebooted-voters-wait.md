# Both voters of two were rebooted, and the log still waited

State: fixed. What stayed needed a voter of de224f49, which can no longer be a peer. It came with [seats](two-voters-at-one-address.md).

**Found by** an independent tester (a model), working on the log.

**How it showed.** Both voters of two were rebooted, and one process restarted about a second after they had started. In 5 runs of 18 the log then waited for `pemba voter override`, as status said. Nothing was lost.

**Cause.** Two strangers go on together only if both disks say that both are strangers. One voter had joined the other's first run, which ended before it said that it had joined too. Its second run was a stranger alone.

**What failed.** The first voter was made to accept any later run in the same seat. That ends the wait, and the search then split the log in eight moves:
the second voter joins a clone of the first in between, commits there, and comes back with an old or empty disk. To the first voter, that is the same as a restart.

**Fix.** Joining takes two steps. Each stranger first *pledges* itself, on its disk, to the other's seat, and then joins no other. It goes on once the other says that it has pledged too.
A restart keeps the pledge, so the run that follows it is as good as the first. This replaces the rule that trusted no seat of a stranger until it was told.

**A wrong guess.** The search first passed with 52 states where it should have had thousands. It takes a ping for a move only if that changes something, and did not count a pledge. It does now.

**Cost.** One more sync and round trip after a power cut, and 40 bytes in the note meanwhile.

**What stays.** A voter of de224f49 keeps no seats, so it cannot say that it was rebooted, and the other is a stranger alone. To go on without the other's pledge was tried in the search, which then split the log in ten moves.
An expected failure showed that, and was deleted once no such voter could connect.

**Tests.** `TestTwoStrangersGoOnThoughOneRestartsAsTheOtherJoinsIt` was expected to fail, and `TestTwoVotersResumeThoughOneCrashesAsTheyMeetAfterAPowerCut` fails without the fix. `TestAStrangerTellsOfNoPledgeThatIsNotOnItsDisk` fails if a pledge is told before it is synced.
