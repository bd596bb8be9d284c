# A swap whose copy of the audit trail stalls loses the rest of it

State: fixed. It is what [three](outage-in-swap-drops-trail.md) [earlier](healthz-before-first-trail-page.md) [fixes](voter-swaps-drop-audit-trail.md) left.

**Found by** an independent tester (a model), trying to break the copying of the trail.

**How it showed.** The new voter was paused for 35 s during a lone voter's swap. Below format 3, a restart of the old one for 2 s was enough. Each was run once, before the fix for outages, which was not made for either.

**Cause.** A copy that makes no progress for 15 s no longer holds up the swap, so that it cannot do so for good. Below format 3 any failure is taken for a voter that does not know the call.

**Fix.** A copy ends only with a try that meets no error, or at `pemba voter skip-copy` (`voter/copier.go`). After 5 s of failures, status gives the cause and that command. The same mistake was in four more places, each of which lost data in a test:

- A new voter that was short of space took its copy for complete.
- A voter that had not yet listed its own copied pages, or could not, answered that it had none.
- A voter that had been silent for 2 s could be removed though no other had the trail. The trail now has the keys' rule: some other voter must have finished its copy.
- Idempotency keys that only a silent voter had were given up after 15 s, and a repeated write was then committed again.

**Not chosen.** Waiting also when the new voter's share, a tenth of its space, is full. A busy log's trail is always at that bound, so nearly every swap would need the command, and operators would learn to give it blindly.
Nor is the command kept on disk: a restarted voter asks again, which loses nothing.

**Cost.** If the only voter with all the keys is lost, writes that have a key fail until the operator acts. If no voter that is up has the whole trail while another is down, one that is refilled fails `/healthz` until that one returns, is removed or is given up.

**Tests.** `TestASwapWhoseCopyStallsStillHandsOnTheTrail`, `TestASwapWaitsForANewVoterThatIsShortOfSpace`, `TestAVoterThatCannotReadItsTrailDoesNotSayThatItHasNone`, `TestTheOnlyVoterWithTheTrailDoesNotLeaveWhileItIsDown` and `TestKeysAreNotGivenUpHoweverLongAVoterIsSilent` failed before the fix.
`TestTheOperatorCanGiveUpTheTrail` and `TestTheOperatorCanGiveUpKeys` cover the command.
