# Commands without TLS said only "EOF" to a node that has it

State: fixed.

Found by an independent tester (a model), with `pemba status`. The commands that use gRPC did the same.

**Cause.** Commands use plaintext on loopback, and a node with TLS hangs up on it.

**Fix.** After such a hang-up, the error names `--tls` and `--tls-ca`.

**Test.** `TestACommandWithoutTLSNamesTheFlagsIfItsNodeHangsUp`.
