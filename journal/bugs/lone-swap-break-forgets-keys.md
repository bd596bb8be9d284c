# A short break of the link during a lone voter's swap lost its idempotency keys

State: fixed. A gap in the fix of [lone-swap-forgets-keys](lone-swap-forgets-keys.md).

**Found by** an independent tester (a model), working on the log.

**How it showed.** The link broke for 4 s while the new voter copied the keys. The swap ended with the copy unfinished, and 20 retries granted revoked users again.

**Cause.** A removal waited for the copy only if the leaver was up, so that a dead one could be replaced. After 2 s of silence it was proposed, and it committed when the leaver came back.

**Fix.** Silence excuses the leaver only if a member that stays has all the keys.

**Cost.** If only a dead voter had them, its removal waits until the others have settled for what they have.

**Test.** `TestTheOnlyVoterWithTheKeysDoesNotLeaveWhileItIsSilent` fails without the fix. It makes a voter forget the leaver's report, which a break does only by chance. The tester's script passes.
