# A closed HTTP/1.1 watch kept its place in its key's quota

State: fixed.

**Found by** an independent tester (a model), working on memory and limits.

**How it showed.** Its client had sent an empty line after the request.

**Cause.** net/http stops looking for a hang-up once it has read one more byte.

**Fix.** The connection drops empty lines from that read. A client that sends the start of another request, and then closes, is still noticed only at the next reply.

**Cost.** None.

**Test.** `TestAHangUpIsSeenBehindAnEmptyLine` fails without the fix.
