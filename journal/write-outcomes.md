# When a client may say that a write is not saved

## The problem

Testers had three clients report a saved write as refused ([Go](bugs/go-client-denies-reset-write.md), [Node.js](bugs/node-client-denies-saved-write.md), [the commands](bugs/schema-write-denies-saved-write.md)). Each had its own list of codes that mean doubt, and took any other code for a node's refusal.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Add `RESOURCE_EXHAUSTED` and `PERMISSION_DENIED` to the lists, or match gRPC's messages | Rejected. Real refusals would be in doubt, or the next code would escape. A balancer's 401, 403 and 404 become codes too |
| Believe any status that came in real trailers | Rejected. A balancer that speaks gRPC writes trailers of its own |
| Have nodes mark their refusals with a new header | Rejected. Nodes of version 7 do not, so during an upgrade every failed precondition would be in doubt |
| Require the echo of `x-request-id` | Chosen. Nodes and proxies already repeat it in every answer, refusals at the port included |

The echo need only be there, and need not be equal, since some balancers replace the id on its way in.

## What it does not catch

A balancer that puts that header on its own errors, and fails a call after passing it on, still passes for a node. So does one that retries a write by itself, and reports only the last refusal.

## A wrong guess

The proxy at first let any 200 over HTTP pass. The shared table showed that a balancer's gRPC error is a 200 too.
