# An import that Node.js cancelled was committed half done

State: fixed. X71, and the same over JSON and HTTP/2, which was found in the work on the fourth version.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** `stream.cancel()` in the official Node client reported CANCELLED, and the rows sent so far were committed: a grant without its ban.

**Cause.** Node.js ends an HTTP/2 stream before it resets it, and the end of an import is the order to commit.

**Fix.** At the end of an import or of a staged part, over gRPC or JSON, the port pings the client, waits 25 ms, and pings again. Node has sent its reset before it can answer both, however busy it is. A client that does not answer within 30 s gets UNAVAILABLE. Other calls that change something have one message, so a cancelled one is whole or absent.

**Cost.** Each import stream takes two more round trips to its client, and 25 ms. A proxy that ends HTTP/2 answers the pings itself, and then only the 25 ms protect.

**Test.** `TestAnImportThatIsEndedAndThenResetCommitsNothing` fails without the fix. The script passes.
