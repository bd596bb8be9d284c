# With two votes, a restart straight after `pemba voter move` stopped the log

State: fixed. It came with [the rule on addresses](../even-votes.md), and was in no release.

**Found by** an independent tester (a model), who saw it once. A test then tried each voter's restart at several moments after the command.

**How it showed.** One voter of two moved, and the other ran on with its old config file. That one restarted within about half a second of the command, and waited for an override.

**Cause.** The command has each voter note the addresses that were left behind, but for those in its own config file, which may have been reused. The old file still had the old address, so it was not noted.
The log had not yet recorded the new one, so after the restart the voter doubted it.

**Fix.** An address counts as in use only if a listed voter is still known to be there.

**Test.** `TestARestartStraightAfterOneOfTwoHasMovedNeedsNoOverride` failed in three of its eight cases. `TestARestartStraightAfterAMoveOfTwoVotesNeedsNoOverride` covers the moves in which every voter restarts first, which had no fault.
