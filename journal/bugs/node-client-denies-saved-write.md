# The package for Node.js reported a saved write as refused

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** A relay passed a write on, and then sent GOAWAY with `ENHANCE_YOUR_CALM`. The write failed with `RESOURCE_EXHAUSTED`.

**Cause.** As in [the Go client](go-client-denies-reset-write.md), a code alone was taken for a node's refusal.

**Fix.** The same rule: a refusal must repeat the write's `x-request-id`.

**Cost.** As for the Go client.

**Tests.** The package's tests run the shared table of cases.
