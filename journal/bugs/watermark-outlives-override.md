# A folder that an override had replaced resumed, and lost a write

State: fixed for a process that stays stopped, which was never released, and [for one that stays paused or frozen](../lapses.md). It is open for one that runs during the override, and `TestAnOverrideLosesNothingThoughTheReplacedVoterLivesOn` is expected to fail.

**Found by** an independent tester (a model), on real processes, minutes after [watermarks](../watermark.md) were built.

**How it showed.** Zone A is cut off. B's folder is copied to a larger volume, B starts there, and the operator overrides its wait. Eve is revoked on B and C. C dies, A returns, and B starts on its first folder. B and A go on, and allow Eve.

**Cause.** A resumed run is refused by whoever knows of a later claim to its name, and any majority normally has such a voter. An override lets a run in with a bare majority, which includes that run itself. The search had stale watermarks and overrides, but never both.
A replaced process that is only paused does the same harm. But one that was stopped used to be harmless.

**Tried first.** A and the old B see just what they would after an honest crash. So two rules narrowed it:

- The watermark is named after the voter and its address, and not its folder. So any later run on that machine ends the proof.
- A watermark lapses once its process has been gone for two minutes. A restart takes seconds, and an override takes a person. That also covers voters that `--accept-loss` has given up.

A second tester lost the same write twice more on one machine, through a run in between that left the file alone:

- A run as another user. A later change to another user's file then ended the proof, until the fix made that needless.
- A run of version 6. No disk is now called whole until the log has format 6.

The loss remained if the old process started again within two minutes, on another machine than its replacement.

**Fix.** A watermark lapses after 15 s, and the override waits that out before it tells any voter. A process that was paused for that long cannot renew it. Voters refuse the command of version 6, which does not wait.
[What remains](../watermark.md#the-two-losses-that-it-left) needs the old process to run while the command does.

**Cost.** An override takes 16 s longer. A voter that is down for over 15 s, while another dies, needs one.

**Tests.** `TestAFolderThatAnOverrideHasJustReplacedWaits`, `TestAWatermarkLapsesUnlessItIsRenewed` and `TestTheOverrideOfAnEarlierReleaseIsRefused` failed before the fix. See also `TestAReplacedVoterHarmsAnOverrideOnlyIfItRunsMeanwhile` and `TestNoVoterResumesWhileAnEarlierReleaseCouldRun`.
