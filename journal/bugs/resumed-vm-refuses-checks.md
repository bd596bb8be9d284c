# A single node on a resumed virtual machine refuses checks

State: open. No fix is possible that does not bring back [a wrong answer](lone-voter-clock-ahead.md).

**Found by** a reading of that bug's fix.

**How it shows.** The virtual machine of `pemba serve`, or of a lone voter, is paused and resumed, and its clock is then put right. If the schema lets anything expire, checks are refused until `pemba accept-clock` is run. No answer is wrong.

**Test.** `TestALoneVoterWhoseMachineWasPausedResumesByItself` is expected to fail.

## Why no fix is possible

In one history the machine is paused for an hour, and its wall clock is then corrected. In another it is never paused, and its wall clock is set an hour ahead by mistake. The voter reads the same from every clock, and the test above makes the same calls as the test of the second.
A ban with half an hour left is over in the first, and holds in the second. So only a refusal is right in both.

| Design | How it fails |
|---|---|
| Count the pause by `CLOCK_BOOTTIME` | Built, and it covers a machine that sleeps. A guest that is paused from outside is usually not told |
| Follow a step that the hardware clock made too | A guest's hardware clock is its host's. If that is set wrongly and the guest takes its time from the host, both jump just as after a pause |
| Follow a step once the kernel says that the clock is synchronized | A wrong time server makes it say so too, and is a usual cause of a wrong step |
| Refuse only the checks that meet a row which expires between the two times | Not built. It would narrow the refusal, but every path that reads a row would need both times, and each check would have to be decided at every moment between them |
