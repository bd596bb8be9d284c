# Behind a proxy, a JSON stream whose node died looked whole

State: fixed for a reader that looks for [the mark](../../docs/api.md#http). For one that does not, no fix is possible, and `TestAReaderThatIgnoresTheMarkNoticesACutBetweenLines` is expected to fail.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** HAProxy, ending TLS and HTTP/2, ended the response cleanly. An export gave 200 of 150,000 rows, in whole lines and with no error.

**Cause.** In SpiceDB's form of a stream, only the transport marks success.

**Fix.** The last two bytes of a line are sent only with what follows, so a stream that ends between two writes ends in a line that is not JSON. A proxy that drops a part of a write can still cut between lines.

So the last line of a stream that succeeded now has a space before those two withheld bytes, which no other line has. An empty stream has the header `Pemba-Empty`, which can be sent because nothing else has been.
No beginning of a response is then a whole response. Each line is the same JSON value as before.

| Other option | Why not |
|---|---|
| A closing line | SpiceDB's clients would take it for a result |
| A trailer | Most HTTP libraries hide trailers, and proxies drop them |
| A length, or a count of rows, in the header | It needs the whole stream in memory first |
| `"last":true` beside the last result | It is easier to look for, and was tried in de75d83e. But a reader may refuse unknown fields, as protojson does by default. The fifth version's own `pemba import` refused such a line |
| White space after the last brace | Readers that split lines strip it |

## Why no fix is possible

This is about a reader that takes each line's `result` until the response ends, and looks at nothing else. In one history the cluster has only the row A. In another it has A and B, the node dies, and a proxy passes on the first line and ends the response cleanly.
The reader must accept a first line that holds A before it has seen a second, or it could not read the second history when nothing fails. It then meets the same clean end in both. Whatever the node adds to tell them apart, this reader ignores.
Only withholding the whole answer would help, and an export can be larger than a node's memory.

**Cost.** The latest line of a lookup or a read is complete only when the next one, or the end, comes. A reader must look at the last line as text to see the mark.

**Tests.** `TestAStreamIsWholeJSONOnlyOnceItHasEnded` fails without the first fix, and `TestAStreamThatIsCutBetweenLinesIsNoShorterStream`, which cuts at every byte, without the mark. The script passed its 15 kills.
