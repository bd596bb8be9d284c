# `--accept-loss` that did not reach the survivor ran the log as if nothing was lost

State: fixed. A gap in the fix of [accepted-loss-token-allows](accepted-loss-token-allows.md).

**Found by** an independent tester (a model), working on that fix.

**How it showed.** The operator's machine reached the two empty voters, but not the one with data. They elected it. The token of a lost revocation allowed, and nodes disagreed for good.

**Cause.** Only the command told a voter of the loss, and only the survivor could lead.

**Fix.** A voter that has been overridden votes only for one that reports having accepted the loss too. The command also refuses, before it changes anything, if a voter that the others hear does not answer it.

**Cost.** The election may wait a quarter of a second for that report. A survivor of an earlier release reports nothing, and is taken on trust.

**Test.** `TestASurvivorThatWasNotToldOfALossIsNotElected` fails without the fix, for both parts.
The tester's script now meets the refusal, and exits with 2, since it expects the log to run.
