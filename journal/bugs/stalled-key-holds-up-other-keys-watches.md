# One key's stalled watchers held up another key's for minutes

State: fixed. It came with [an earlier fix](prompt-watchers-ended.md), and was never released.

**Found by** an independent tester (a model), working on the fourth version's fixes to Watch.

**How it showed.** On the smallest node, one key had 10 watchers that read nothing and another had 20 prompt ones. After a write of 8 MB the prompt ones got through at one every 30 s.

**Cause.** All keys' watches share one overdraft, and had it turn for turn. A stalled watcher's turn took 30 s, and a prompt one's a few milliseconds.

**Fix.** Keys share it by time. A key that repays it while others wait may not overdraw again until each of them could have had as long, for a minute at most. With this change alone, the tester's 20 watchers were all through after one stall of 30 s.

**Rejected.** Putting the key at the back of the line for that time leaves no overdraft idle. But a prompt key's line is empty between two of its changes, and a stalled watcher would get in at each such moment.

**Cost.** The overdraft may be idle while a key rests. A stall and its rest make a minute, so that key's other watchers are then ended, prompt ones too, unless their line moves within their own account.
If it does, or if they resume, another key's large change may again wait for one stall.

**Tests.** `TestStalledKeysHoldUpAnotherForOneStallEach` fails without the fix. `TestAKeyThatHasRestedOverdrawsAgain` checks that a rest ends. The tester's script passes.
