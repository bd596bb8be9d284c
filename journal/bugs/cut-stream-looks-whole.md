# Behind a proxy, a JSON stream whose node died looked whole

State: partly fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** HAProxy, ending TLS and HTTP/2, ended the response cleanly. An export gave 200 of 150,000 rows, in whole lines and with no error.

**Cause.** In SpiceDB's form of a stream, only the transport marks success.

**Fix.** The last two bytes of a line are sent only with what follows, so a stream that ends between two writes ends in a line that is not JSON. A proxy that drops a part of a write can still cut between lines. A closing line would cure that, but would break SpiceDB's clients.

**Cost.** The latest line of a lookup or a read is complete only when the next one, or the end, comes.

**Test.** `TestAStreamIsWholeJSONOnlyOnceItHasEnded` fails without the fix. `TestNoPartOfAStreamLooksWhole` is marked as expected to fail. The script passed its 15 kills.
