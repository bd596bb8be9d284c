# `--can-stop` counted on a full voter of the fifth version

State: fixed.

**Found by** the fix of [can-stop-ignores-full-voter](can-stop-ignores-full-voter.md), which left it as a known issue.

**How it showed.** During a rolling upgrade, one voter of de224f49 was short of space. Status was clean, and allowed the stop of another. Every write was then refused.

**Cause.** Status took each voter's [own word](can-stop-ignores-full-voter.md) on its room, and took that version's silence for "enough". Its status has no such field, and its metrics are only of nodes' disks.

**Fix.** That version does tell the other voters, in its answer to each ping, and an upgraded one already passed that on. Status treated it as an opinion, which needed half of the voters that would stay. It now takes any upgraded voter's word, and names the full one.
If none is in touch with an old voter, its room is unknown: `--can-stop` says so and counts on it for nothing, and the metric is left out.

**Cost.** If a node is upgraded before any voter, its `--can-stop` refuses the first voter's restart, and the operator must look at the disks. The changelog has that step. A clean status, which the rolling restart waits for, is not affected.
A node could find out by proposing a write to each old voter. That was not built, since a look at the status should not write to the log.

**Test.** `TestOnlyAnUpgradedVoterKnowsWhetherOneOfTheFifthReleaseIsFull` fails without the fix. With three real voters of de224f49, one on a filled tmpfs, the stop was allowed and six of six writes were then refused. It is now refused as unknown, and with one voter upgraded, status names the full one.

**Later.** de224f49 can no longer be a member, so the fix and its test [were removed](../old-programs.md).
