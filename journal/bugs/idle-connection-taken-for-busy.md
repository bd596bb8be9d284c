# A node at its limit of connections refused one although another was idle

State: fixed.

**Found by** a test that failed now and then.

**How it showed.** `TestOnlyIdleConnectionsMakeRoom` failed about once in a thousand runs on busy cores: a newcomer was told that every connection was busy.

**Cause.** By the code, an idle connection was passed over if its writer held its lock for a moment, or if it was read again between the two rounds of the search.

**Fix.** Whether a connection has calls is known without its lock, and the second round spares none. A call that begins just then is served.

**Test.** `TestAnIdleConnectionMakesRoomWhileItsLockIsHeld` fails without the fix. On busy cores the first test then passed about 2,700 runs of 2,700.
