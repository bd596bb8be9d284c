# Callers without a key can take CPU, and delay others' handshakes

State: open. X19.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** It was read in the code: connecting and closing is not paced, and handshakes from one address share one queue.

**Cause.** Until its handshake ends and it has sent a request, a connection with a key looks like any other from its address.

**Fix.** None was tried. Pacing what is accepted would delay the callers with keys as well. Telling them apart behind a proxy needs the proxy to name its client, which would be a new feature.

**Test.** `TestAHandshakeDoesNotWaitForOthersBehindItsProxy` shows the delay, and is marked as expected to fail. No test shows the use of CPU.
