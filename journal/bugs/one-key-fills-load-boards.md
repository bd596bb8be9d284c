# One key's offers could refuse every other key's shared loads

State: fixed before any release had it.

**Found by** a reviewer (a model), reading the loads that are sorted once.

**How it showed.** A key that kept 8 MiB of offers waiting had every other post refused, even the repeated ones of loads that were already waiting.

**Cause.** The nodes had one bound for all posts, and counted a repeated offer as a new one.

**Fix.** A key's posts may take no more than they leave free, as with the memory for requests. A post that adds nothing is never refused.

**Cost.** One key has 4 MiB at most, which is seven loads of 30 billion rows at once.

**Test.** `TestOneKeysOffersLeaveRoomForOthersAndForItsOwnThatWait` fails without the fix.
