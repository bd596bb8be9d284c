# Both voters of two were rebooted, and the log still waited

State: open. It came with [seats](two-voters-at-one-address.md), and is a part of their cost.

**Found by** an independent tester (a model), working on the log.

**How it shows.** Both voters of two are rebooted, and one process restarts about a second after they have started. In 5 runs of 18 the log then waited for `pemba voter override`, as status said. It always does if one of the two still runs de224f49. Nothing is lost.

**Cause.** Two strangers go on together only if both disks say that both are strangers. One voter had joined the other's first run, which ended before it said that it had joined too. Its second run is a stranger alone. A voter of de224f49 keeps no seats, so it cannot say it.

**Tried.** The first voter was made to accept any later run in the same seat. That ends the wait, and the search then split the log in eight moves:
the second voter joins a clone of the first in between, commits there, and comes back with an old or empty disk. To the first voter, that is the same as a restart.

**Test.** `TestTwoStrangersGoOnThoughOneRestartsAsTheOtherJoinsIt` is expected to fail. `TestAVoterThatHasJoinedAStrangerTrustsNoSeatOfItsUntilItIsTold` fails with the attempt.
