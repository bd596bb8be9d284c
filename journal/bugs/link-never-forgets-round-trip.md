# A link crawled for good once its route had grown longer

State: fixed.

Found by a reader (a model), in a review of the design.

**How it showed.** In a unit test the round trip went from 40 to 55 ms, and the rate of a copy fell from 307 to 2 MB/s. It was still there a day later.

**Cause.** A link kept the shortest round trip that it had ever seen, so every later echo looked queued.

**Fix.** It keeps the shortest of the last 10 to 20 s.

**Cost.** A queue that others keep full for that long is taken for the route.

**Test.** `TestALinkRecoversOnceItsRouteHasGrownLonger` fails without it.
