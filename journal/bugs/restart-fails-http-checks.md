# A graceful restart failed checks on kept HTTP/1.1 connections

State: fixed. The HTTP half of X110.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Behind the balancer, 21 checks in six restarts had their connection closed with no response.

**Cause.** Connections were kept through the notice, and then closed under the next request.

**Fix.** From the notice on, each response asks the client to close.

**Test.** `TestANodeThatIsStoppingKeepsNoConnection` fails without the fix. The script passes.
