# Callers without a key can take CPU, and delay others' handshakes

State: partly fixed. X19.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A node with one thread and TLS met three floods, from the address of a caller with a key. That caller connected anew for each call, which took 4 ms on a quiet node. Each figure is from one run of 6 s, in which a delayed caller made only 3 to 6 calls.

| Flood | The caller with a key | The node's CPU |
|---|---|---|
| 900 a second that send a TLS hello and close | Every call failed | 0.3 cores |
| 600 at a time that wait for the answer to their hello | 2.4 s for each call | 0.4 cores |
| 14,000 a second that connect and close | 4 ms, and 5 of 71 calls failed | 0.6 cores |

**Cause.** Until its handshake ends and it has sent a request, a connection with a key looks like any other from its address. Handshakes from one address share one queue, and accepting is not paced. A handshake that waits for its peer holds no place in the queue.

**Fix.** On Linux, a connection whose peer has closed by its turn gets no handshake, and takes none from others. Under the first flood, all of 112 calls succeeded, in 3 ms at the median, and the node used 0.15 cores. The other two floods are as they were.

**Tried, or ruled out.**

- Serving the newest and the oldest handshake by turns. It passed the test below, but under the second flood the caller's median went from 2.4 s to over its timeout of 3 s. An order only moves the wait among connections that look alike. It was taken out.
- Pausing the accept loop once 5,000 connections a second had ended without a key. The node's CPU fell from 0.61 to 0.25 cores, but the kernel's backlog filled. The caller's median went from 8 ms to 1.8 s, and one call of four timed out. Probes connect anew too, so such a flood could have healthy nodes restarted. It was taken out.
- Telling callers apart behind a proxy needs the proxy to name its client, which would be a new feature.

## Why no fix is possible

A key arrives inside TLS, so the node must pay for a handshake before it can know of one. In one history the 201st connection from a proxy's address has a key, and in another the first has, or none. Until their handshakes end, the node has seen the same bytes in all three.
With a bound on handshakes a second, any order makes the caller wait in one of them. Without a bound, the flood takes the CPU of the callers who are connected already.
A session ticket could mark a caller that has shown a key before, but not a new process, which is the caller that needs a new connection. The proxy in front knows its clients apart, so the limit belongs there.

**Cost.** One system call for each handshake.

**Test.** `TestAPeerThatHasGoneTakesNoHandshakeFromOthers` fails without the fix. `TestAHandshakeDoesNotWaitForOthersBehindItsProxy` shows the delay that remains, and is marked as expected to fail. No test shows the use of CPU.
