# Behind a proxy, a JSON stream whose node died looked whole

State: open, and `TestAStreamThatIsCutBetweenLinesIsNoShorterStream` is expected to fail. It had been closed as: fixed as far as a reader can tell. The rest is [part of the format](../../docs/api.md#http).

**Found by** an independent tester (a model), working on the clients.

**How it showed.** HAProxy, ending TLS and HTTP/2, ended the response cleanly. An export gave 200 of 150,000 rows, in whole lines and with no error.

**Cause.** In SpiceDB's form of a stream, only the transport marks success.

**Fix.** The last two bytes of a line are sent only with what follows, so a stream that ends between two writes ends in a line that is not JSON. A proxy that drops a part of a write can still cut between lines.

**What has no fix.** Two rows that are cut after the first line are, byte for byte, the whole answer from a cluster that has only the first row, and the proxy ends both alike. The status and headers are sent before the node dies, and a length among them would need the whole stream in memory first.
So only a mark at the end tells them apart, and only to a client that looks for it. SpiceDB's clients look for none, and a closing line would break them.

**Cost.** The latest line of a lookup or a read is complete only when the next one, or the end, comes.

**Test.** `TestAStreamIsWholeJSONOnlyOnceItHasEnded` fails without the fix. `TestAStreamThatIsCutBetweenLinesIsNoShorterStream` shows the rest. The script passed its 15 kills.
