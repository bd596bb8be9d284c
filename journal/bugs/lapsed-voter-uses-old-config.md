# A voter that lapsed went by the config file with which it had started

State: fixed. [Lapses](../lapses.md) brought it, so no release has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** B is replaced at a new address, by the manual's steps, which restart no other voter. Later C dies and is demoted, and A is paused for 47 s. A then waited for an operator, since "the config file" had B elsewhere, and the whole cluster refused checks and writes. After a growth from three voters to five, A likewise waited for its two first peers. Nothing was lost.

**Cause.** A survey heeds the config file, which may tell of a change that an old disk lacks. That suits a start, when the file has just been read. A lapse surveys in the same way, with a list that may be months old.

**Fix.** A run keeps a copy of the list in step with each change of members that it applies, wherever the list agreed with the log before that change. A voter that has followed a leader takes that copy when it lapses. Only surveys use it, so no address from the log is called because of it.

| Option | Verdict |
|---|---|
| Read the file again at a lapse | Not built. The core would wait for a file that may be half edited, and a machine that is put back has its old file anyway |
| Take the log's members in place of the list | Rejected by reading. A file that is ahead of the log may be the voter's only word that a process has been given up |
| Amend the list from the start of the run | Rejected by reading. An old disk replays old changes, which would undo what a newer file says before the survey has ended |
| **Amend a copy, and use it after a lapse** | Chosen |

**What is left.** A voter that was started with a file that was out of date already, and has not seen the log change from it, still waits after a lapse, until it is restarted with the present file. And a lapse knows nothing of an edit that tells of a change during the pause itself, where a restart would.

**Cost.** Not measured. The list is compared only when the members change.

**Tests.** `TestALapseDoesNotGoByAConfigThatTheLogHasSinceChanged` fails without the fix, in each of its three cases. `TestALapseStillHeedsAConfigThatIsAheadOfTheLog` passes before and after.
The script passes in both of its forms, in which writes resumed after 1.8 and 1.6 s.
The search now tells states apart by these lists. Four further searches of a lapse and an old disk found no loss: with a copy and a new address among two voters, a removal, two changes of members, and a swap. They had 4.8 million states.
A fifth, of three voters with a demotion and a copy, did not end in 200 s. With instant news it finds a loss even without a lapse, but that mode skips the greeting in which a replaced voter is refused.
